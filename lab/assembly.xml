<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/ASSEMBLY/2.2.0 https://maven.apache.org/xsd/assembly-2.2.0.xsd">
  <id>lab</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <!-- It unpacks into the product's directory. -->
  <baseDirectory>viewq-${project.version}</baseDirectory>

  <fileSets>
    <fileSet>
      <directory>${lab.lib}</directory>
      <outputDirectory>lib/lab</outputDirectory>
      <includes>
        <include>viewq-lab-${project.version}.jar</include>
        <include>HdrHistogram-*.jar</include>
      </includes>
    </fileSet>
    <fileSet>
      <directory>../scripts</directory>
      <outputDirectory>scripts</outputDirectory>
      <includes>
        <include>machines</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
