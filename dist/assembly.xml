<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/ASSEMBLY/2.2.0 https://maven.apache.org/xsd/assembly-2.2.0.xsd">
  <id>linux</id>
  <formats>
    <format>tar.gz</format>
  </formats>

  <fileSets>
    <fileSet>
      <directory>bin</directory>
      <fileMode>0755</fileMode>
    </fileSet>
    <fileSet>
      <directory>systemd</directory>
    </fileSet>
    <fileSet>
      <directory>../scripts</directory>
      <outputDirectory>libexec</outputDirectory>
      <includes>
        <include>find-jdk.sh</include>
        <include>launch.sh</include>
      </includes>
    </fileSet>
    <fileSet>
      <directory>..</directory>
      <outputDirectory/>
      <includes>
        <include>CHANGELOG.md</include>
        <include>LICENSE</include>
        <include>README.md</include>
        <include>docs/**</include>
        <include>examples/**</include>
        <include>group/src/test/java/io/viewq/group/example/CounterHost.java</include>
        <include>group/src/test/java/io/viewq/group/example/ReplicatedCounter.java</include>
        <include>journal/**</include>
        <include>monitoring/alerts.yml</include>
        <include>protocol/src/main/protobuf/viewq.proto</include>
        <include>python/pyproject.toml</include>
        <include>python/viewq/*.py</include>
        <include>python/viewq/py.typed</include>
        <include>scripts/machines</include>
        <include>server/src/main/resources/web/openapi.yaml</include>
      </includes>
    </fileSet>
  </fileSets>

  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
    </dependencySet>
  </dependencySets>
</assembly>
