<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.headwater</groupId>
    <artifactId>headwater-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>headwater-checker</artifactId>
  <description>The promise check over recorded client histories.</description>

  <dependencies>
    <dependency><groupId>io.headwater</groupId><artifactId>headwater-local</artifactId></dependency>
  </dependencies>
</project>
