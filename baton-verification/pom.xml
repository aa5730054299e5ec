<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.batondb</groupId>
    <artifactId>baton-parent</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>baton-verification</artifactId>
  <description>The simulator, the history checker and tests on real processes.</description>
  <properties>
    <!-- These tests need chromium and chromedriver or minio on PATH, or BATON_DRIVERS. Run them with -DexcludedGroups=none. -->
    <excludedGroups>browser,drivers,s3</excludedGroups>
    <!-- DeploymentParallelism runs the tests in parallel, in one JVM. -->
    <forkCount>1</forkCount>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.batondb</groupId>
      <artifactId>baton-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.cassandra</groupId>
      <artifactId>java-driver-core</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Starts api and commands first, whose long classes run their methods sequentially. -->
          <runOrder>alphabetical</runOrder>
          <systemPropertyVariables>
            <!-- The simulator runs thousands of servers, whose role changes would fill the output. -->
            <org.slf4j.simpleLogger.log.io.batondb.core>error</org.slf4j.simpleLogger.log.io.batondb.core>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
