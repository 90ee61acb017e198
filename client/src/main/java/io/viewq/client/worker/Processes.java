package io.viewq.client.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.Paths;

/** Asks Linux which boot this is, and whether a process of it has ended. */
final class Processes {
  static final Processes OF_THIS_SYSTEM = new Processes(Paths.get("/proc"));

  private static final String BOOT_ID = "sys/kernel/random/boot_id";

  // Among the fields of a process's stat file that follow its name.
  private static final int STATE = 0;
  private static final int START_TIME = 19;

  private final Path proc;

  Processes(Path proc) {
    this.proc = proc;
  }

  String boot() throws IOException {
    return read(BOOT_ID);
  }

  /** LXC and systemd-nspawn mount an id of their own over it, for each start of a container. */
  boolean isBootTheKernels() {
    try {
      return Files.getAttribute(proc.resolve(BOOT_ID), "unix:dev")
          .equals(Files.getAttribute(proc.resolve(BOOT_ID).resolveSibling(""), "unix:dev"));
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    }
  }

  /** Returns this process's namespace, id and start, which no other of this boot shares. */
  String self() throws IOException {
    String stat = read("self/stat");
    return namespace() + " " + stat.split(" ", 2)[0] + " " + field(stat, START_TIME);
  }

  /** Takes a result of {@link #self}. A process in another container cannot be seen to end. */
  boolean hasEnded(String process) {
    String[] parts = process.split(" ", -1);
    try {
      return parts.length == 3 && parts[0].equals(namespace()) && hasEnded(parts[1], parts[2]);
    } catch (IOException e) {
      return false;
    }
  }

  private boolean hasEnded(String id, String startTime) throws IOException {
    try {
      String stat = read(id + "/stat");
      return !field(stat, START_TIME).equals(startTime) || field(stat, STATE).equals("Z");
    } catch (NoSuchFileException e) {
      return true;
    }
  }

  private String namespace() throws IOException {
    return Files.readSymbolicLink(proc.resolve("self/ns/pid")).toString();
  }

  private String read(String file) throws IOException {
    return new String(Files.readAllBytes(proc.resolve(file)), ISO_8859_1).trim();
  }

  private static String field(String stat, int number) throws IOException {
    String[] fields = stat.substring(stat.lastIndexOf(')') + 1).trim().split(" ", -1);
    if (fields.length <= number) {
      throw new IOException("a process's stat file is cut short");
    }
    return fields[number];
  }
}
