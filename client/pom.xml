<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.viewq</groupId>
    <artifactId>viewq</artifactId>
    <version>0.3.0</version>
  </parent>

  <artifactId>viewq-client</artifactId>
  <description>The Java client.</description>

  <properties>
    <maven.compiler.release>11</maven.compiler.release>
    <internal>false</internal>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>com.guardsquare</groupId>
      <artifactId>proguard-base</artifactId>
      <version>7.8.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
