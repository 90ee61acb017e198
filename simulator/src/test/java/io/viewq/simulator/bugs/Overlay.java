package io.viewq.simulator.bugs;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/** Builds the few classes that a bug changes, to go in front of the real ones on a class path. */
final class Overlay {
  static final String REAL_CLASSES = System.getProperty("java.class.path");

  private Overlay() {}

  /**
   * Returns a new directory under {@code scratch} that holds the classes.
   *
   * @throws IllegalArgumentException if the bug does not apply or does not compile
   */
  static Path compile(Bug bug, Path root, Path scratch) throws IOException {
    Path directory = Files.createDirectory(scratch.resolve(bug.name()));
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", REAL_CLASSES, "-d", directory.toString()));
    for (Map.Entry<Path, String> source : bug.plant(root).entrySet()) {
      Path copy = directory.resolve(source.getKey().getFileName());
      arguments.add(Files.writeString(copy, source.getValue()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    String[] command = arguments.toArray(String[]::new);
    if (ToolProvider.getSystemJavaCompiler().run(null, errors, errors, command) != 0) {
      throw new IllegalArgumentException(
          bug + " does not compile: " + errors.toString(StandardCharsets.UTF_8));
    }
    return directory;
  }
}
