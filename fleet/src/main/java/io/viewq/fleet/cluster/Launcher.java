package io.viewq.fleet.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The command line that starts {@code viewq} in a new process, which must be the JVM's own. */
public record Launcher(List<String> command) {
  /** Returns the script that started this process, or else this JVM with its class path. */
  public static Launcher current() {
    String script = System.getProperty("viewq.launcher");
    if (script != null) {
      return new Launcher(List.of(script));
    }
    return new Launcher(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            System.getProperty("java.class.path"),
            "io.viewq.cli.Viewq"));
  }

  ProcessBuilder viewq(String... arguments) {
    return new ProcessBuilder(Stream.concat(command.stream(), Stream.of(arguments)).toList())
        .redirectErrorStream(true);
  }
}
