<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.headwater</groupId>
    <artifactId>headwater-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>headwater-workload</artifactId>
  <description>Seeded workload generators.</description>

  <dependencies>

  </dependencies>
</project>
