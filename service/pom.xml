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

  <artifactId>viewq-service</artifactId>
  <description>One replica's calls: it admits them, gets them ordered and answers them.</description>

  <properties>
    <test.forks>2</test.forks>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-state</artifactId>
    </dependency>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-rows</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-state</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-protocol</artifactId>
      <type>test-jar</type>
    </dependency>
  </dependencies>
</project>
