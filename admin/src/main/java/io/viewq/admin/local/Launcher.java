package io.viewq.admin.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The command line that starts {@code viewq} in a new process, which must be the JVM's own. */
public record Launcher(List<String> command, Map<String, String> environment) {
  private static final String JAVA_OPTIONS = "JDK_JAVA_OPTIONS";

  /** Returns the script that started this process, or else this JVM with its class path. */
  public static Launcher current() {
    String script = System.getProperty("viewq.launcher");
    if (script != null) {
      return new Launcher(List.of(script), Map.of());
    }
    return new Launcher(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            System.getProperty("java.class.path"),
            "io.viewq.cli.Viewq"),
        Map.of());
  }

  /**
   * Returns the launcher of another build.
   *
   * @throws ConfigException if that is no program
   */
  public static Launcher of(Path script) {
    if (!(Files.isRegularFile(script) && Files.isExecutable(script))) {
      throw new ConfigException(
          script + " is not a program; give --launcher another build's viewq");
    }
    return new Launcher(List.of(script.toAbsolutePath().toString()), Map.of());
  }

  /**
   * Returns a launcher for nodes that live for seconds. It turns off the optimising compiler, which
   * would take most of a small machine for longer than that. And it starts the heap small, because
   * ZGC zeroes all of the initial heap before any code runs.
   */
  public Launcher shortLived() {
    return withJavaOptions("-XX:TieredStopAtLevel=1 -Xms128m");
  }

  /** Returns a launcher of this process's own build, with this one's options. */
  public Launcher forCurrentBuild() {
    return new Launcher(current().command(), environment);
  }

  /** Returns a launcher that also gives the JVM these options. */
  public Launcher withJavaOptions(String options) {
    Map<String, String> changed = new HashMap<>(environment);
    String earlier =
        changed.getOrDefault(JAVA_OPTIONS, System.getenv().getOrDefault(JAVA_OPTIONS, ""));
    changed.put(JAVA_OPTIONS, (earlier + " " + options).strip());
    return new Launcher(command, changed);
  }

  /** The same for one option, which may have spaces and quotation marks. */
  public Launcher withJavaOption(String option) {
    return withJavaOptions("'" + option.replace("'", "'\"'\"'") + "'");
  }

  /** Has this build write a cluster like that one, under an id of its own. */
  void init(Path directory, ClusterConfig like) throws IOException {
    Process init =
        viewq(
                "init",
                directory.toString(),
                "--nodes=" + like.nodes().stream().map(Address::toString).collect(joining(",")),
                "--groups=" + like.groups(),
                "--replicas=" + like.replicas(),
                "--retry-window=" + Durations.format(like.retryWindow()),
                "--keep-finished=" + Durations.format(like.keepFinished()),
                "--secure=" + like.isSecure())
            .start();
    String said = new String(init.getInputStream().readAllBytes(), UTF_8);
    if (init.onExit().join().exitValue() != 0) {
      throw new IOException("%s cannot make a cluster: %s".formatted(command.getFirst(), said));
    }
  }

  public ProcessBuilder viewq(String... arguments) {
    ProcessBuilder process =
        new ProcessBuilder(Stream.concat(command.stream(), Stream.of(arguments)).toList())
            .redirectErrorStream(true);
    process.environment().putAll(environment);
    return process;
  }
}
