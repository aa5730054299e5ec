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
    <!-- The simulator needs the optimizing compiler, but has no hot spot that would repay deep inlining. See journal/test-cycle.md. -->
    <test.jvmOptions>-XX:FreqInlineSize=120 -XX:InlineSmallCode=1000 -XX:MaxInlineLevel=8</test.jvmOptions>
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
  <profiles>
    <profile>
      <id>short-run</id>
      <activation>
        <property>
          <name>!test</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <executions>
              <execution>
                <!-- No test of this execution starts servers, so it needs no limit of DeploymentParallelism. -->
                <id>default-test</id>
                <configuration>
                  <argLine>--enable-native-access=ALL-UNNAMED -XX:+UseParallelGC -XX:+UseCompactObjectHeaders -XX:NewSize=600m ${test.jvmOptions}</argLine>
                  <systemPropertyVariables>
                    <junit.jupiter.execution.parallel.config.strategy>dynamic</junit.jupiter.execution.parallel.config.strategy>
                  </systemPropertyVariables>
                </configuration>
              </execution>
              <execution>
                <id>short-run-processes</id>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <groups>short-run</groups>
                  <argLine>--enable-native-access=ALL-UNNAMED -XX:TieredStopAtLevel=1</argLine>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
