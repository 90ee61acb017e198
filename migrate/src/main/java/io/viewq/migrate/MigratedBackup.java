package io.viewq.migrate;

import io.viewq.cluster.backup.BackupPoint;
import io.viewq.node.backup.BackupSource;
import io.viewq.state.levels.Program;
import io.viewq.storage.disk.RealDisk;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A backup whose groups are all at level 2 or higher. An older group passes through a child JVM, in
 * which 0.4.0 repairs its rows. A backup has no log, so nothing else of the old releases is needed.
 *
 * @param scratch each child makes a store there, which is gone again when it ends
 */
public record MigratedBackup(BackupSource original, long keepFinishedMillis, Path scratch)
    implements BackupSource {
  private static final String CHILD = "io.viewq.migrate.GroupMigration";
  private static final List<String> CHILD_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseSerialGC",
          "-XX:-UsePerfData",
          "-Xms32m",
          "-Xmx384m",
          // The chunks travel on standard output, where the JVM would put its own messages.
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "-Dviewq.log=error");

  /** They may name another collector, or an agent that would write among the chunks. */
  private static final List<String> HOST_OPTION_VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  @Override
  public Instant dateOf(int group) {
    return original.dateOf(group);
  }

  @Override
  public int tokenKey() {
    return original.tokenKey();
  }

  @Override
  public List<BackupPoint> groups() {
    return original.groups();
  }

  @Override
  public BackupPoint frozen(int group) {
    return original.frozen(group);
  }

  @Override
  public void read(int group, Consumer<byte[]> chunks) throws IOException {
    BackupPoint point = original.frozen(group);
    if (point.level() >= Program.CURRENT.lowestLevel()) {
      original.read(group, chunks);
      return;
    }
    Path work = Files.createTempDirectory(scratch, "migration");
    Path errors = work.resolve("errors");
    Process child = childFor(point, work.resolve("store")).redirectError(errors.toFile()).start();
    try {
      send(group, child);
      receive(child, chunks);
    } catch (BrokenPipe e) {
      child.destroyForcibly().onExit().join();
      throw new IOException(
          "viewq 0.4.0 could not bring group %d to level 2: %s"
              .formatted(
                  group, Files.readAllLines(errors).stream().reduce("it died", (_, it) -> it)),
          e);
    } finally {
      child.destroyForcibly().onExit().join();
      try (RealDisk disk = new RealDisk(scratch)) {
        disk.delete(work.getFileName().toString());
      }
    }
  }

  /** Tells the child's failure from one of the backup or of the store that is being filled. */
  private static final class BrokenPipe extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    BrokenPipe(IOException cause) {
      super(cause);
    }
  }

  private ProcessBuilder childFor(BackupPoint point, Path store) throws IOException {
    List<String> arguments =
        Stream.of(
                store,
                keepFinishedMillis,
                point.index(),
                point.position(),
                point.timeMillis(),
                point.digest())
            .map(String::valueOf)
            .toList();
    ProcessBuilder child =
        new ProcessBuilder(
            FrozenRelease.find().command(CHILD_OPTIONS, ownCode(), CHILD, arguments));
    child.environment().keySet().removeAll(HOST_OPTION_VARIABLES);
    return child;
  }

  /** In both directions, each chunk follows its length, and an empty one ends them. */
  private void send(int group, Process child) throws IOException {
    DataOutputStream out = new DataOutputStream(child.getOutputStream());
    Consumer<byte[]> write =
        chunk -> {
          try {
            out.writeInt(chunk.length);
            out.write(chunk);
            out.flush();
          } catch (IOException e) {
            throw new BrokenPipe(e);
          }
        };
    original.read(group, write);
    write.accept(new byte[0]);
  }

  private static void receive(Process child, Consumer<byte[]> chunks) {
    try (DataInputStream in = new DataInputStream(child.getInputStream())) {
      for (int length = in.readInt(); length != 0; length = in.readInt()) {
        byte[] chunk = new byte[length];
        in.readFully(chunk);
        chunks.accept(chunk);
      }
    } catch (IOException e) {
      throw new BrokenPipe(e);
    }
  }

  private static String ownCode() throws IOException {
    try {
      return Path.of(
              MigratedBackup.class.getProtectionDomain().getCodeSource().getLocation().toURI())
          .toString();
    } catch (URISyntaxException e) {
      throw new IOException("the installation is damaged: " + e, e);
    }
  }
}
