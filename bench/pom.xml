<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.headwater</groupId>
    <artifactId>headwater-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>headwater-bench</artifactId>
  <description>The benchmark of the main job, and the demo.</description>

  <dependencies>
    <dependency><groupId>io.headwater</groupId><artifactId>headwater-local</artifactId></dependency>
    <dependency><groupId>io.headwater</groupId><artifactId>headwater-workload</artifactId></dependency>
  </dependencies>
</project>
