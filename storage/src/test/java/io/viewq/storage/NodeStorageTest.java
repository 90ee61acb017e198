package io.viewq.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.group.Seed;
import io.viewq.group.Snapshot;
import io.viewq.group.Split;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.storage.disk.CopyRoom.Purpose;
import io.viewq.storage.disk.CopyRoom.Request;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStorageTest {
  private static final byte[] KEY = {1};

  private final Owner owner = new Owner("test-" + UUID.randomUUID(), new NodeId(1));
  @TempDir Path root;

  @AfterEach
  void deleteWitness() throws IOException {
    MappedWitness.delete(owner);
  }

  @Test
  void aBackupThatWasSetAsideIsLoadedOnlyIfItPassesTheCheck() throws IOException {
    Checkpoint backup =
        Split.checkpointOfBackup(new Seed(1, 1, 1, 1, 1).checkpointFor(List.of(owner.node())));
    try (RealNode node = start()) {
      node.storage
          .setAside(
              0,
              new Request(Purpose.RECOVERY, 0),
              it -> it.write(backup, rows -> rows.put(Table.ROWS, KEY, KEY)),
              List.of())
          .join();

      Consumer<Store> refusal =
          copy -> {
            throw new IllegalStateException("unfit: " + copy.get(Table.ROWS, KEY).length);
          };
      assertThatThrownBy(node.storage.loadBackupSetAside(0, refusal)::join)
          .hasRootCauseMessage("unfit: 1");
      assertThat(node.storage.store(0).get(Table.ROWS, KEY)).isNull();

      node.storage.loadBackupSetAside(0, _ -> {}).join();
      assertThat(node.storage.store(0).get(Table.ROWS, KEY)).isEqualTo(KEY);
    }
  }

  private Path data() {
    return root.resolve("n1/data");
  }

  private RealNode start() throws IOException {
    return new RealNode(data(), owner);
  }

  private static byte[] randomBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  private static void save(RealNode node, byte[] value) {
    node.storage
        .store(0)
        .write(RealNode.checkpointAt(1), changes -> changes.put(Table.ROWS, KEY, value));
    node.storage.flushStores().join();
  }

  @Test
  void aDroppedGroupStaysGoneAndTheOthersStay() throws Exception {
    try (RealNode node = start()) {
      node.journal(0).append(1, KEY);
      node.journal(5).append(1, KEY);
      node.sync();
      node.storage.store(6).write(RealNode.checkpointAt(1), it -> it.put(Table.ROWS, KEY, KEY));
      save(node, KEY);
      node.runUntil(node.storage.drop(0)::isDone);
      assertThat(node.storage.store(0).checkpoint()).isEqualTo(Checkpoint.ORIGIN);
    }
    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.PROVEN);
      assertThat(node.storage.recoveredGroups()).containsExactly(5, 6);
      assertThat(node.storage.store(0).get(Table.ROWS, KEY)).isNull();
      assertThat(node.storage.store(6).get(Table.ROWS, KEY)).isEqualTo(KEY);
    }
  }

  @Test
  void entriesOfAnySizeAndRowsSurviveARestart() throws Exception {
    List<byte[]> entries =
        Stream.of(0, 200, 6 << 20, 9 << 20, 1).map(NodeStorageTest::randomBytes).toList();
    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.BLANK);
      assertThat(node.storage.freeBytes()).isPositive();
      for (byte[] entry : entries) {
        node.journal(5).append(node.journal(5).lastIndex() + 1, entry);
        node.sync();
      }
      save(node, KEY);
    }
    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.PROVEN);
      List<byte[]> read = new ArrayList<>();
      node.journal(5).read(1, 5, Integer.MAX_VALUE, read::addAll);
      node.runUntil(() -> !read.isEmpty());
      assertThat(Arrays.deepEquals(read.toArray(), entries.toArray())).isTrue();
      assertThat(node.storage.store(0).get(Table.ROWS, KEY)).isEqualTo(KEY);
    }
    MappedWitness.delete(owner);
    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.UNPROVEN);
      assertThat(node.journal(5).lastIndex()).isEqualTo(5);
    }
  }

  /** Each entry is written twice, so that a later segment discards entries of an earlier one. */
  private List<Path> fillSegments() throws Exception {
    try (RealNode node = start()) {
      for (int index = 1; segments().size() < 5; index++) {
        node.journal(5).append(index, randomBytes(300_000));
        node.sync();
        node.journal(5).append(index, randomBytes(index));
        node.journal(6).append(index, KEY);
        node.sync();
      }
    }
    return segments();
  }

  private List<Path> segments() throws IOException {
    try (Stream<Path> files = Files.list(data().resolve("log"))) {
      return files.filter(path -> path.toString().endsWith(".segment")).sorted().toList();
    }
  }

  @Test
  void segmentsThatAreReadAtOnceAreIndexedInOrder() throws Exception {
    fillSegments();

    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.PROVEN);
      List<byte[]> read = new ArrayList<>();
      node.journal(5).replay(1).forEachRemaining(read::add);
      assertThat(read).hasSize((int) node.journal(6).lastIndex()).hasSizeGreaterThan(20);
      for (int index = 1; index <= read.size(); index++) {
        assertThat(read.get(index - 1)).isEqualTo(randomBytes(index));
      }
    }
  }

  @Test
  void damageThatAnotherThreadFindsInAnOldSegmentMakesTheNodeBlank() throws Exception {
    Path second = fillSegments().get(1);
    byte[] file = Files.readAllBytes(second);
    file[100_000] ^= 1;
    Files.write(second, file);

    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.BLANK);
      assertThat(node.storage.directory().reason()).contains("damaged before batch");
    }
  }

  @Test
  void aMissingStoreMakesTheNodeBlank() throws IOException {
    start().close();
    Files.move(data().resolve("store"), root.resolve("elsewhere"));

    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.BLANK);
      assertThat(node.storage.directory().reason()).contains("the store is missing");
      assertThat(data().resolve("set-aside/1/log")).isNotEmptyDirectory();
      assertThat(node.storage.hasSetAside()).isTrue();
    }
  }

  @Test
  void aMissingTableFileMakesTheNodeBlank() throws IOException {
    try (RealNode node = start()) {
      save(node, randomBytes(100_000));
    }
    Files.delete(largestTableFile());

    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.BLANK);
    }
  }

  @Test
  void aFlippedBitInTheStoreIsNeverServedOrCopiedAndMakesTheNextStartBlank() throws IOException {
    try (RealNode node = start()) {
      save(node, randomBytes(100_000));
    }
    flipBit(largestTableFile());

    try (RealNode node = start();
        Snapshot snapshot = node.storage.store(0).snapshot()) {
      assertThatThrownBy(() -> node.storage.store(0).get(Table.ROWS, KEY))
          .hasCauseInstanceOf(DamageException.class);
      assertThatThrownBy(() -> snapshot.next().join())
          .hasStackTraceContaining("the store is damaged");
      assertThat(node.failures).isNotEmpty().hasOnlyElementsOfType(DamageException.class);
    }
    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.BLANK);
      assertThat(node.storage.store(0).checkpoint()).isEqualTo(Checkpoint.ORIGIN);
    }
  }

  @Test
  void corruptionThatASecondReadingDoesNotConfirmSetsNothingAside() throws IOException {
    byte[] value = randomBytes(100_000);
    try (RealNode node = start()) {
      save(node, value);
    }
    Path table = largestTableFile();
    flipBit(table);
    try (RealNode node = start()) {
      assertThatThrownBy(() -> node.storage.store(0).get(Table.ROWS, KEY))
          .hasCauseInstanceOf(DamageException.class);
    }
    flipBit(table);

    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.PROVEN);
      assertThat(node.storage.store(0).get(Table.ROWS, KEY)).isEqualTo(value);
    }
  }

  @Test
  void aFlippedBitInABlobMakesTheNextStartBlank() throws IOException {
    flipBit(saveBlob());
    try (RealNode node = start()) {
      assertThatThrownBy(() -> node.storage.store(0).get(Table.PAYLOADS, KEY))
          .hasCauseInstanceOf(DamageException.class);
    }

    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.BLANK);
    }
  }

  @Test
  void aFileThatCannotBeFoundIsDamageOnlyIfItIsStillMissingAtTheNextStart() throws IOException {
    Path blob = saveBlob();
    try (RealNode node = start()) {
      Files.move(blob, root.resolve("away"));
      assertThatThrownBy(() -> node.storage.store(0).get(Table.PAYLOADS, KEY))
          .hasMessageContaining(blob.getFileName().toString());
      Files.move(root.resolve("away"), blob);
    }
    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.PROVEN);
    }

    Files.delete(blob);
    try (RealNode node = start()) {
      assertThat(node.standing()).isEqualTo(DiskCondition.BLANK);
    }
  }

  @Test
  void aPathThatRocksDbWouldMisreadIsRefusedAndNothingIsMade() {
    assumeThat(System.getProperty("sun.jnu.encoding")).isEqualTo("UTF-8");

    assertThatThrownBy(() -> new RealNode(root.resolve("\uD83D\uDE80/data"), owner))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("emoji");
    assertThat(root).isEmptyDirectory();
  }

  private Path saveBlob() throws IOException {
    try (RealNode node = start()) {
      node.storage
          .store(0)
          .write(RealNode.checkpointAt(1), it -> it.put(Table.PAYLOADS, KEY, randomBytes(100_000)));
      node.storage.flushStores().join();
    }
    try (Stream<Path> files = Files.list(data().resolve("store"))) {
      return files.filter(path -> path.toString().endsWith(".blob")).findAny().orElseThrow();
    }
  }

  private static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[50_000] ^= 1;
    Files.write(file, bytes);
  }

  private Path largestTableFile() throws IOException {
    try (Stream<Path> files = Files.list(data().resolve("store"))) {
      return files
          .filter(path -> path.toString().endsWith(".sst"))
          .max(Comparator.comparingLong(path -> path.toFile().length()))
          .orElseThrow();
    }
  }

  @Test
  void aNodeThatIsRunningIsRefusedWhicheverDirectoryItIsGiven() throws IOException {
    try (RealNode _ = start()) {
      assertThatThrownBy(this::start)
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("in use");
      assertThatThrownBy(() -> new RealNode(root.resolve("other"), owner))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("already running");
    }
  }

  @Test
  void aDirectoryWithOtherFilesIsRefusedUntouched() throws IOException {
    Files.createDirectories(data().resolve("log"));
    Files.createDirectories(data().resolve("mail"));

    assertThatThrownBy(this::start)
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("'mail'");
    assertThat(data().toFile().list()).containsExactlyInAnyOrder("log", "mail");
  }
}
