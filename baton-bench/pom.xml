<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.batondb</groupId>
    <artifactId>baton-parent</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>baton-bench</artifactId>
  <description>The load generator and the demo.</description>
  <dependencies>
    <dependency>
      <groupId>io.batondb</groupId>
      <artifactId>baton-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <!-- Only "baton ycsb" has YCSB and its old libraries on the class path. -->
      <groupId>site.ycsb</groupId>
      <artifactId>core</artifactId>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
