package io.viewq.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.viewq.group.NodeId;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.rows.Changes;
import io.viewq.rows.DiskRoom;
import io.viewq.rows.Growth;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.rows.UndoLog;
import io.viewq.storage.disk.CopyRoom.Purpose;
import io.viewq.storage.disk.CopyRoom.Request;
import io.viewq.storage.disk.DiskFullException;
import io.viewq.storage.disk.RealDisk;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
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

  /** Goes through one node's life on a disk that its own rows fill. Fails by throwing. */
  static final class Outgrown {
    private static final int ROW_BYTES = 64 << 10;
    private static final SplittableRandom RANDOM = new SplittableRandom(1);

    private static long writes;

    private Outgrown() {}

    public static void main(String[] args) throws Exception {
      Path data = Path.of(args[0], "data");
      Owner owner = new Owner(args[1], new NodeId(1));
      try (RealNode node = new RealNode(data, owner)) {
        int rows = fillAsFarAsAllowed(node);
        failToTakeASnapshotBesideTheRows(node, data);
        deleteMostRows(node, rows);
        node.runUntil(() -> node.storage.freeBytes() > DISK_BYTES / 2 && !node.storage.isDiskLow());
      }
      assertThatThrownBy(() -> Files.write(Path.of(args[0], "ballast"), new byte[DISK_BYTES]))
          .isInstanceOf(IOException.class);
      try (RealNode node = new RealNode(data, owner)) {
        assertThat(node.standing()).isEqualTo(DiskCondition.PROVEN);
        assertThat(node.storage.store(0).get(Table.ROWS, key(0))).hasSize(ROW_BYTES);
      }
    }

    /** It writes far faster than free space is measured, and never waits for a flush. */
    private static int fillAsFarAsAllowed(RealNode node) throws InterruptedException {
      DiskRoom room = node.storage.space().roomOf(0, 0);
      int rows = 0;
      while (!node.storage.isDiskLow()) {
        while (room.admits(Growth.LASTING)) {
          byte[] key = key(rows++);
          byte[] value = new byte[ROW_BYTES];
          RANDOM.nextBytes(value);
          write(node, changes -> changes.put(Table.ROWS, key, value));
        }
        node.storage.flushStores().join();
        node.runUntil(() -> room.admits(Growth.LASTING) || node.storage.isDiskLow());
      }
      assertThat(rows * ROW_BYTES).isBetween(DISK_BYTES / 2, DISK_BYTES * 7 / 8);
      return rows;
    }

    private static void failToTakeASnapshotBesideTheRows(RealNode node, Path data)
        throws IOException {
      try (Snapshot snapshot = node.storage.store(0).snapshot()) {
        Restore restore = node.storage.store(0).restore(snapshot.checkpoint());
        assertThatThrownBy(
                () -> {
                  for (var chunk = snapshot.next().join();
                      chunk.isPresent();
                      chunk = snapshot.next().join()) {
                    restore.write(chunk.get()).join();
                  }
                })
            .hasRootCauseInstanceOf(DiskFullException.class);
        assertThat(Files.getFileStore(data).getUsableSpace()).isGreaterThan(DISK_BYTES / 32);
        assertThat(node.storage.isStateInTheWay(0)).isTrue();
        restore.abandon();
      }
    }

    /** One small file of deletions is too little for RocksDB to compact by itself. */
    private static void deleteMostRows(RealNode node, int rows) {
      write(
          node,
          changes ->
              IntStream.range(0, rows)
                  .filter(row -> row % 4 > 0)
                  .forEach(row -> changes.delete(Table.ROWS, key(row))));
      node.storage.flushStores().join();
    }

    private static void write(RealNode node, Consumer<Changes> changes) {
      node.storage.store(0).write(RealNode.checkpointAt(++writes), changes);
    }

    private static byte[] key(int row) {
      return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }
  }

  /** Has tasks that will need all of a nearly empty disk to finish. Fails by throwing. */
  static final class Promised {
    private Promised() {}

    public static void main(String[] args) throws Exception {
      try (RealNode node =
          new RealNode(Path.of(args[0], "data"), new Owner(args[1], new NodeId(1)))) {
        DiskRoom room = node.storage.space().roomOf(0, 0);
        node.storage.store(0).noteFinishingBytes(DISK_BYTES);
        node.runUntil(node.storage::isDiskLow);
        assertThat(room.admits(Growth.LASTING)).as("beside an earlier release's tasks").isTrue();
        assertThat(node.storage.space().isNearItsReserve()).as("copies must go on").isFalse();
        node.storage.store(0).notePromisedBytes(DISK_BYTES);
        node.runUntil(() -> !room.admits(Growth.LASTING));
        assertThat(room.admits(Growth.PAYLOADS)).isTrue();

        node.storage.store(0).notePromisedBytes(0);
        node.storage.store(0).noteFinishingBytes(0);
        node.runUntil(() -> !node.storage.isDiskLow());
        assertThat(room.admits(Growth.LASTING)).isTrue();
      }
    }
  }

  /** RocksDB would never resume here, so the node must not wait for it. Fails by throwing. */
  static final class Uncounted {
    private Uncounted() {}

    public static void main(String[] args) throws Exception {
      Path data = Path.of(args[0], "data");
      Owner owner = new Owner(args[1], new NodeId(1));
      Path other = Files.createDirectory(Path.of(args[0], "other"));
      try (RealNode node = new RealNode(data, owner)) {
        put(node, 1);
        node.storage.flushStores().join();
        put(node, 2);
        assertThatThrownBy(
                () -> {
                  for (int file = 0; file < INODES; file++) {
                    Files.createFile(other.resolve("file" + file));
                  }
                })
            .isInstanceOf(IOException.class);

        assertThat(node.storage.flushStores()).failsWithin(Duration.ofSeconds(20));
        assertThat(node.failures).first().isInstanceOf(DiskFullException.class);
      }

      try (RealDisk disk = new RealDisk(Path.of(args[0]))) {
        disk.delete("other");
      }
      try (RealNode node = new RealNode(data, owner)) {
        assertThat(node.storage.store(0).get(Table.ROWS, new byte[] {1})).isNotNull();
        put(node, 3);
        node.storage.flushStores().join();
      }
    }

    private static void put(RealNode node, int index) {
      byte[] row = {(byte) index};
      node.storage
          .store(0)
          .write(RealNode.checkpointAt(index), rows -> rows.put(Table.ROWS, row, row));
    }
  }

  /** Drops a group when no byte is free. Fails by throwing. */
  static final class Dropping {
    private Dropping() {}

    public static void main(String[] args) throws Exception {
      Path data = Path.of(args[0], "data");
      try (RealNode node = new RealNode(data, new Owner(args[1], new NodeId(1)))) {
        node.journal(0).append(1, new byte[1]);
        node.sync();
        node.storage
            .store(0)
            .write(
                RealNode.checkpointAt(1), rows -> rows.put(Table.ROWS, new byte[1], new byte[1]));
        node.storage.flushStores().join();
        File headroom = data.resolve("store/headroom").toFile();
        node.runUntil(() -> headroom.length() >= 2 << 20 && Restarted.segments(data) == 2);
        Path ballast = Path.of(args[0], "ballast");
        assertThatThrownBy(() -> Files.write(ballast, new byte[DISK_BYTES]))
            .isInstanceOf(IOException.class);

        CompletableFuture<Void> dropped = node.storage.drop(0);
        node.runUntil(dropped::isDone);
        dropped.join();

        Files.delete(ballast);
        node.runUntil(() -> headroom.length() >= 2 << 20);
      }
    }
  }

  /** Starts again and again, while another program takes all that is freed. Fails by throwing. */
  static final class Restarted {
    private Restarted() {}

    public static void main(String[] args) throws Exception {
      Path data = Path.of(args[0], "data");
      Owner owner = new Owner(args[1], new NodeId(1));
      Path headroom = data.resolve("store/headroom");
      try (RealNode node = new RealNode(data, owner)) {
        node.runUntil(() -> headroom.toFile().length() >= 2 << 20 && segments(data) == 2);
      }
      for (int start = 1; start <= 20; start++) {
        startOnFullDisk(data, owner, start);
      }
    }

    static int segments(Path data) {
      return data.resolve("log").toFile().list((_, name) -> name.endsWith(".segment")).length;
    }

    static void startOnFullDisk(Path data, Owner owner, int start) throws Exception {
      assertThatThrownBy(
              () -> Files.write(data.resolveSibling("ballast" + start), new byte[DISK_BYTES]))
          .isInstanceOf(IOException.class);
      MappedWitness.delete(owner); // A reboot makes the start write more.
      try (RealNode node = new RealNode(data, owner)) {
        assertThat(node.standing()).isEqualTo(DiskCondition.UNPROVEN);
        node.journal(0).append(start, new byte[1]);
        node.sync();
      }
    }
  }

  /** Starts without the files that release 0.1.0 did not keep. Fails by throwing. */
  static final class WithoutHeadroom {
    private WithoutHeadroom() {}

    public static void main(String[] args) throws Exception {
      Path data = Path.of(args[0], "data");
      Owner owner = new Owner(args[1], new NodeId(1));
      try (RealNode node = new RealNode(data, owner)) {
        node.runUntil(() -> Restarted.segments(data) == 2);
      }
      Files.deleteIfExists(data.resolve("store/headroom"));
      Files.delete(data.resolve("synced"));
      for (int start = 1; start <= 3; start++) {
        Restarted.startOnFullDisk(data, owner, start);
      }
    }
  }

  /** Runs and starts while another program has all the inodes. Fails by throwing. */
  static final class WithoutInodes {
    private WithoutInodes() {}

    public static void main(String[] args) throws Exception {
      Path data = Path.of(args[0], "data");
      Owner owner = new Owner(args[1], new NodeId(1));
      try (RealNode node = new RealNode(data, owner)) {
        node.runUntil(() -> data.resolve("store/headroom").toFile().length() > 0);
        takeAllInodes(data.getParent());
        node.runUntil(node.storage::isDiskLow);
      }
      for (int start = 1; start <= 3; start++) {
        takeAllInodes(data.getParent());
        MappedWitness.delete(owner);
        try (RealNode node = new RealNode(data, owner)) {
          assertThat(node.standing()).isEqualTo(DiskCondition.UNPROVEN);
        }
      }
    }

    private static void takeAllInodes(Path directory) {
      assertThatThrownBy(
              () -> {
                for (int file = 0; file < INODES; file++) {
                  Files.createTempFile(directory, "other", "");
                }
              })
          .isInstanceOf(IOException.class);
    }
  }

  /** Starts after another program has got the space that was freed for that. Fails by throwing. */
  static final class Robbed {
    private Robbed() {}

    public static void main(String[] args) throws Exception {
      Path data = Path.of(args[0], "data");
      Owner owner = new Owner(args[1], new NodeId(1));
      new RealNode(data, owner).close();
      Files.deleteIfExists(data.resolve("store/headroom"));
      Files.deleteIfExists(data.resolve("log/0000000000000002.segment"));
      assertThatThrownBy(() -> Restarted.startOnFullDisk(data, owner, 1))
          .isInstanceOf(DiskFullException.class);
    }
  }

  /**
   * Asks for room to finish a task after another program has filled the disk. Fails by throwing.
   */
  static final class WithoutReserve {
    private WithoutReserve() {}

    public static void main(String[] args) throws Exception {
      try (RealNode node =
          new RealNode(Path.of(args[0], "data"), new Owner(args[1], new NodeId(1)))) {
        assertThatThrownBy(() -> Files.write(Path.of(args[0], "ballast"), new byte[DISK_BYTES]))
            .isInstanceOf(IOException.class);
        node.runUntil(() -> node.storage.freeBytes() == 0);
        assertThat(node.storage.space().roomOf(0, 0).admits(Growth.PAYLOADS)).isFalse();
      }
    }
  }

  /** Resumes a group that was killed in a large entry, on a full disk. Fails by throwing. */
  static final class Spilled {
    private static final int ROWS = 1_500;
    private static final int UNDO_TAG = 99;

    private Spilled() {}

    public static void main(String[] args) throws Exception {
      Path ballast = Path.of(args[0], "ballast");
      try (RealNode node =
          new RealNode(Path.of(args[0], "data"), new Owner(args[1], new NodeId(1)))) {
        Store store = node.storage.store(0);
        for (int row : IntStream.range(0, ROWS).toArray()) {
          store.write(
              RealNode.checkpointAt(1), it -> it.put(Table.INDEXES, Outgrown.key(row), page(row)));
        }
        node.storage.compactRows();
        UndoLog.recover(store, UNDO_TAG)
            .writeAhead(
                it ->
                    IntStream.range(0, ROWS)
                        .forEach(row -> it.delete(Table.INDEXES, Outgrown.key(row))));
        node.storage.compactRows();
        assertThatThrownBy(() -> Files.write(ballast, new byte[DISK_BYTES]))
            .isInstanceOf(IOException.class);

        Thread resuming = Thread.ofPlatform().start(() -> UndoLog.recover(store, UNDO_TAG));
        boolean hasResumed = resuming.join(Duration.ofSeconds(3));
        Files.delete(ballast);
        resuming.join();

        assertThat(store.get(Table.INDEXES, Outgrown.key(0))).isEqualTo(page(0));
        assertThat(hasResumed).as("it has resumed before there was space").isFalse();
      }
    }

    /** It takes a quarter of its size on the disk. */
    private static byte[] page(int row) {
      byte[] noise = new byte[8 << 10];
      new SplittableRandom(row).nextBytes(noise);
      return Arrays.copyOf(noise, 4 * noise.length);
    }
  }

  /**
   * Writes what a replay would, after release 0.1.0 had kept more in memory than its disk had room
   * for. The ballast stands for that release's store and log. Fails by throwing.
   */
  static final class Upgraded {
    private static final int FREE_BYTES = DISK_BYTES / 10;
    private static final int REPLAYED_BYTES = 44 << 20;

    private Upgraded() {}

    public static void main(String[] args) throws Exception {
      Path ballast = Path.of(args[0], "ballast");
      try (RealNode node =
          new RealNode(Path.of(args[0], "data"), new Owner(args[1], new NodeId(1)))) {
        long usableBytes = Files.getFileStore(ballast.getParent()).getUsableSpace();
        Files.write(ballast, new byte[(int) usableBytes - FREE_BYTES]);

        Thread replaying = Thread.ofPlatform().start(() -> replay(node));
        boolean hasReplayed = replaying.join(Duration.ofSeconds(3));
        Files.delete(ballast);
        replaying.join();

        assertThat(hasReplayed).as("it has replayed before there was space").isFalse();
      }
    }

    private static void replay(RealNode node) {
      for (int row = 0; row < REPLAYED_BYTES / Outgrown.ROW_BYTES; row++) {
        byte[] key = Outgrown.key(row);
        byte[] payload = new byte[Outgrown.ROW_BYTES];
        Outgrown.RANDOM.nextBytes(payload);
        Outgrown.write(node, changes -> changes.put(Table.PAYLOADS, key, payload));
      }
    }
  }

  private static final int INODES = 1_000;

  /** Sets a group aside on a disk that is down to its reserve. Fails by throwing. */
  static final class Recovering {
    private Recovering() {}

    public static void main(String[] args) throws Exception {
      Path data = Path.of(args[0], "data");
      try (RealNode node = new RealNode(data, new Owner(args[1], new NodeId(1)))) {
        OutrankedCopies.Filler state =
            it ->
                it.write(
                    RealNode.checkpointAt(1),
                    rows -> rows.put(Table.ROWS, new byte[1], new byte[1]));
        leaveFree(node, Path.of(args[0], "ballast"), DISK_BYTES / 5);
        assertThatThrownBy(
                node.storage.setAside(0, new Request(Purpose.STANDBY, 0), state, List.of())::join)
            .hasRootCauseInstanceOf(DiskFullException.class);
        assertThat(
                Path.of(
                    node.storage
                        .setAside(0, new Request(Purpose.RECOVERY, 0), state, List.of())
                        .join()))
            .isNotEmptyDirectory();

        leaveFree(node, Path.of(args[0], "more"), DISK_BYTES / 128);
        assertThatThrownBy(
                node.storage.setAside(1, new Request(Purpose.RECOVERY, 1), state, List.of())::join)
            .hasRootCauseInstanceOf(DiskFullException.class);
      }
    }

    private static void leaveFree(RealNode node, Path ballast, int bytes) throws Exception {
      Files.write(
          ballast,
          new byte[(int) Files.getFileStore(ballast.getParent()).getUsableSpace() - bytes]);
      node.runUntil(() -> node.storage.freeBytes() <= bytes && node.storage.isDiskLow());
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
    runOnSmallDisk(Child.class);
  }

  @Test
  void writesAndSnapshotsStopInTimeDeletedRowsComeBackAndAFullDiskStarts() throws Exception {
    runOnSmallDisk(Outgrown.class);
  }

  @Test
  void theRoomForFinishingTasksIsKeptFromNewTasksAndLargeResults() throws Exception {
    runOnSmallDisk(Promised.class);
  }

  @Test
  void aReplicaIsSetAsideInTheReserveButNotInTheLastOfIt() throws Exception {
    runOnSmallDisk(Recovering.class);
  }

  @Test
  void aGroupIsDroppedFromAFullDisk() throws Exception {
    runOnSmallDisk(Dropping.class);
  }

  @Test
  void aNodeStartsAnyNumberOfTimesOnADiskThatStaysFull() throws Exception {
    runOnSmallDisk(Restarted.class);
  }

  @Test
  void aNodeThatHasKeptNoHeadroomStartsOnAFullDisk() throws Exception {
    runOnSmallDisk(WithoutHeadroom.class);
  }

  @Test
  void aDiskWithoutInodesIsLowAndANodeStartsOnIt() throws Exception {
    runOnSmallDisk(WithoutInodes.class);
  }

  @Test
  @KnownIssue("RocksDB must write new files to open, and freed space is anybody's")
  void aNodeCannotStartOnceItsHeadroomHasBeenTaken() throws Exception {
    runOnSmallDisk(Robbed.class);
  }

  @Test
  @KnownIssue("finishing a task takes space first, and the reserve is not set apart")
  void noTaskCanBeClaimedAfterAnotherProgramHasTakenTheReserve() throws Exception {
    runOnSmallDisk(WithoutReserve.class);
  }

  @Test
  @Tag("slow")
  @KnownIssue("the old rows are written back first, and only 32 MiB of writes may wait in memory")
  void aGroupThatWasKilledInALargeEntryWaitsOnAFullDisk() throws Exception {
    runOnSmallDisk(Spilled.class);
  }

  @Test
  @Tag("slow")
  @KnownIssue("a small disk has small memtables, and writes stop once those cannot be flushed")
  void anUpgradedNodeCannotReplayMoreThanItsDiskHasRoomFor() throws Exception {
    runOnSmallDisk(Upgraded.class);
  }

  @Test
  void aStoreThatIsRefusedAWriteOnAFileSystemWithoutASizeStopsTheNode() throws Exception {
    runOnDiskOf(0, Uncounted.class);
  }

  private void runOnSmallDisk(Class<?> main) throws Exception {
    runOnDiskOf(DISK_BYTES, main);
  }

  /** With 0 bytes, the file system reports no size. */
  private void runOnDiskOf(long bytes, Class<?> main) throws Exception {
    assumeTrue(startWithDisk(bytes, List.of("true")).waitFor() == 0, "cannot mount a file system");
    Process child = startWithDisk(bytes, ChildJvm.command(temporaryFiles, main, mountPoint, owner));
    try {
      assertThat(child.waitFor(2, TimeUnit.MINUTES)).as("the child has ended").isTrue();
      assertThat(child.exitValue()).as(Files.readString(output())).isZero();
    } finally {
      child.destroyForcibly();
    }
  }

  private Process startWithDisk(long bytes, List<String> command) throws IOException {
    String script =
        "mount -t tmpfs -o size=" + bytes + ",nr_inodes=" + INODES + " none \"$0\" && exec \"$@\"";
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
