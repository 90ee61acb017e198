package io.viewq.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.viewq.dispatch.store.Table;
import io.viewq.group.NodeId;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fills a small file system of its own. It is skipped where a user may not mount one. */
class FullDiskTest {
  /** Fails by throwing. */
  static final class Child {
    private static final byte[] LARGE = new byte[8 << 20];

    private Child() {}

    public static void main(String[] args) throws Exception {
      new SplittableRandom(1).nextBytes(LARGE);
      Path ballast = Path.of(args[0], "ballast");
      try (RealNode node =
          new RealNode(Path.of(args[0], "data"), new Owner(args[1], new NodeId(1)))) {
        assertThatThrownBy(() -> Files.write(ballast, new byte[DISK_BYTES]))
            .isInstanceOf(IOException.class);
        node.storage
            .store(0)
            .write(
                RealNode.checkpointAt(1), changes -> changes.put(Table.ROWS, new byte[1], LARGE));
        CompletableFuture<Void> flushed = node.storage.flushStores();
        AtomicBoolean synced = new AtomicBoolean();
        node.journal(0).append(1, LARGE);
        node.journal(0).sync(() -> synced.set(true));
        node.runUntil(
            () -> synced.get() || node.storage.directory().log().oldestWaitMillis() > 2000);
        assertThat(synced).isFalse();
        assertThat(flushed).isNotDone();
        assertThat(node.storage.isDiskLow()).isTrue();

        Files.delete(ballast);
        node.runUntil(() -> synced.get() && flushed.isDone() && !node.storage.isDiskLow());
        flushed.join();
      }
    }
  }

  private static final int DISK_BYTES = 64 << 20;

  private final Owner owner = new Owner("test-" + UUID.randomUUID(), new NodeId(1));
  @TempDir Path mountPoint;
  @TempDir Path temporaryFiles;

  @AfterEach
  void deleteWitness() throws IOException {
    MappedWitness.delete(owner);
  }

  @Test
  void theLogAndTheStoreStallAndThenResume() throws Exception {
    assumeTrue(startWithSmallDisk(List.of("true")).waitFor() == 0, "cannot mount a file system");
    Process child =
        startWithSmallDisk(ChildJvm.command(temporaryFiles, Child.class, mountPoint, owner));
    try {
      assertThat(child.waitFor(2, TimeUnit.MINUTES)).as("the child has ended").isTrue();
      assertThat(child.exitValue()).as(Files.readString(output())).isZero();
    } finally {
      child.destroyForcibly();
    }
  }

  private Process startWithSmallDisk(List<String> command) throws IOException {
    String script = "mount -t tmpfs -o size=" + DISK_BYTES + " none \"$0\" && exec \"$@\"";
    List<String> words =
        new ArrayList<>(
            List.of(
                "env",
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-c",
                script,
                mountPoint.toString()));
    words.addAll(command);
    return new ProcessBuilder(words)
        .redirectErrorStream(true)
        .redirectOutput(output().toFile())
        .start();
  }

  private Path output() {
    return temporaryFiles.resolve("output");
  }
}
