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

  <artifactId>viewq-migrate</artifactId>
  <description>Hands data from before level 2 to the frozen release 0.4.0.</description>

  <properties>
    <frozen.lib>${project.basedir}/../frozen/target/lib</frozen.lib>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-frozen</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.viewq</groupId>
      <artifactId>viewq-node</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <!-- This code runs among the classes of 0.4.0, so it is compiled against those. -->
          <execution>
            <id>frozen</id>
            <phase>compile</phase>
            <goals>
              <goal>compile</goal>
            </goals>
            <configuration>
              <compileSourceRoots>
                <compileSourceRoot>${project.basedir}/src/main/frozen</compileSourceRoot>
              </compileSourceRoots>
              <proc>none</proc>
              <compilerArgs combine.self="override">
                <arg>-classpath</arg>
                <arg>${frozen.lib}/viewq-group-0.4.0.jar:${frozen.lib}/viewq-dispatch-0.4.0.jar:${frozen.lib}/viewq-storage-0.4.0.jar:${frozen.lib}/jspecify-1.0.1.jar</arg>
              </compilerArgs>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
