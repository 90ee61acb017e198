package io.viewq.storage;

import io.viewq.storage.identity.Owner;
import java.nio.file.Path;
import java.util.List;

/** Builds the command that runs a test's class in a process of its own. */
final class ChildJvm {
  private ChildJvm() {}

  static List<String> command(Path temporaryFiles, Class<?> main, Path data, Owner owner) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED",
        "-Djava.io.tmpdir=" + temporaryFiles,
        "-cp",
        System.getProperty("java.class.path"),
        main.getName(),
        data.toString(),
        owner.clusterId());
  }
}
