<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.kavra.search</groupId>
    <artifactId>kavra-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>kavra-cluster</artifactId>
  <description>Shard state machine, moves, rollover, controller, planner and coordinators.</description>

  <dependencies>
    <dependency>
      <groupId>com.kavra.search</groupId>
      <artifactId>kavra-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>com.kavra.search</groupId>
      <artifactId>kavra-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>s3</artifactId>
      <exclusions>
        <exclusion>
          <groupId>software.amazon.awssdk</groupId>
          <artifactId>apache-client</artifactId>
        </exclusion>
        <exclusion>
          <groupId>software.amazon.awssdk</groupId>
          <artifactId>netty-nio-client</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>apache5-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.kavra.search</groupId>
      <artifactId>kavra-replication</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.kavra.search</groupId>
      <artifactId>kavra-testing</artifactId>
    </dependency>
  </dependencies>
</project>
