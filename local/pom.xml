<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.headwater</groupId>
    <artifactId>headwater-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>headwater-local</artifactId>
  <description>Local deployments and the link emulator.</description>

  <dependencies>
    <dependency><groupId>io.headwater</groupId><artifactId>headwater-server</artifactId></dependency>
    <dependency><groupId>io.headwater</groupId><artifactId>headwater-client</artifactId></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
  </dependencies>
</project>
