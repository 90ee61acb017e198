<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.viewq</groupId>
    <artifactId>viewq</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>viewq-node</artifactId>
  <description>One running node: its replicas, its links to others and its part in the directory.</description>

  <properties>
    <test.forks>2</test.forks>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-cluster</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-api</artifactId>
      <type>test-jar</type>
    </dependency>
  </dependencies>
</project>
