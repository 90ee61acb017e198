package io.viewq.bench.systems;

import io.viewq.admin.Directories;
import io.viewq.admin.local.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Another system's processes, with all their files in one temporary directory. */
final class Servers implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  /** Worker threads for each server. Five share the machine, and more made them slower. */
  static final int THREADS = 6;

  private static final Duration START_LIMIT = Duration.ofSeconds(90);
  private static final Duration POLL = Duration.ofMillis(200);

  private final Path directory;
  private final Map<String, Child> children = new LinkedHashMap<>();

  Servers(Path parent) throws IOException {
    directory = Files.createTempDirectory(parent, "viewq-compare-");
  }

  Path file(String name) {
    return directory.resolve(name);
  }

  void start(String name, Map<String, String> environment, String... command) throws IOException {
    ProcessBuilder process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logOf(name).toFile());
    process.environment().putAll(environment);
    children.put(name, new Child(process));
  }

  /** Starts a JVM on this one's class path. */
  void startJava(String name, String... arguments) throws IOException {
    Stream<String> java =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+AlwaysPreTouch",
            "-XX:ActiveProcessorCount=" + THREADS,
            "-Djava.net.preferIPv4Stack=true",
            "-cp",
            System.getProperty("java.class.path"));
    start(name, Map.of(), Stream.concat(java, Stream.of(arguments)).toArray(String[]::new));
  }

  /** Waits until the process has logged that text. */
  void await(String name, String text) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(START_LIMIT);
    while (!Files.readString(logOf(name)).contains(text)) {
      if (Instant.now().isAfter(deadline) || !children.values().stream().allMatch(Child::isAlive)) {
        throw new IOException(name + " did not start:\n" + Files.readString(logOf(name)));
      }
      Thread.sleep(POLL);
    }
  }

  Duration cpu() throws IOException {
    Duration total = Duration.ZERO;
    for (Child child : children.values()) {
      total = total.plus(child.usage().cpu());
    }
    return total;
  }

  @Override
  public void close() throws IOException {
    children.values().forEach(Child::kill);
    Directories.delete(directory);
  }

  private Path logOf(String name) {
    return file(name + ".log");
  }
}
