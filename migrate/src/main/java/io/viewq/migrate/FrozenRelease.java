package io.viewq.migrate;

import static java.lang.foreign.ValueLayout.ADDRESS;

import io.viewq.node.peer.CLibrary;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The copy of release 0.4.0 that is shipped with this one, and the ways to run it. */
public final class FrozenRelease {
  /** The launcher sets it to the folder with the jars. */
  private static final String LIB_VARIABLE = "VIEWQ_FROZEN_LIB";

  private static final int STANDARD_ERROR = 2;
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;

  private final Path lib;

  private FrozenRelease(Path lib) {
    this.lib = lib;
  }

  public static FrozenRelease find() throws IOException {
    String lib = System.getenv(LIB_VARIABLE);
    if (lib == null || Files.notExists(Path.of(lib, "viewq-cli-0.4.0.jar"))) {
      throw new IOException(
          "this data needs the copy of viewq 0.4.0 that comes with this release, but %s. Install viewq again, and start it with its own script"
              .formatted(lib == null ? LIB_VARIABLE + " is not set" : lib + " lacks it"));
    }
    return new FrozenRelease(Path.of(lib).toAbsolutePath());
  }

  /**
   * Turns this process into 0.4.0's {@code viewq}, with the JVM's present options. It keeps its
   * process id and its output, so whatever supervises it sees no difference.
   *
   * @return the failure to throw, since it returns only after one
   */
  public IOException replaceThisProcess(List<String> arguments) throws IOException {
    Stream<String> options =
        Stream.of(Files.readString(Path.of("/proc/self/cmdline")).split("\0"))
            .skip(1)
            .takeWhile(word -> !word.equals("-cp"))
            .filter(word -> !word.startsWith("-XX:AOTCache=")); // It has this release's classes.
    List<String> command = command(options.toList(), "", "io.viewq.cli.Viewq", arguments);
    closeFilesOnExec();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocate(ADDRESS, command.size() + 1);
      for (int i = 0; i < command.size(); i++) {
        words.setAtIndex(ADDRESS, i, arena.allocateFrom(command.get(i)));
      }
      CLibrary.call("execv", words.get(ADDRESS, 0).address(), words.address());
    }
    return new IOException("cannot execute " + command.getFirst());
  }

  /** The JVM leaves its own open, and the next one could then not listen for JMX or a debugger. */
  private static void closeFilesOnExec() throws IOException {
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      open.mapToInt(it -> Integer.parseInt(it.getFileName().toString()))
          .filter(descriptor -> descriptor > STANDARD_ERROR)
          .forEach(descriptor -> CLibrary.call("fcntl", descriptor, F_SETFD, FD_CLOEXEC));
    }
  }

  /**
   * Returns the command that runs a class among those of 0.4.0.
   *
   * @param extraPath is added to the class path
   */
  List<String> command(
      List<String> options, String extraPath, String mainClass, List<String> arguments) {
    return Stream.of(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()),
            options,
            List.of("-Djava.library.path=" + lib.resolve("native")),
            List.of("-cp", lib + "/*" + (extraPath.isEmpty() ? "" : ":" + extraPath), mainClass),
            arguments)
        .flatMap(List::stream)
        .toList();
  }
}
