package io.viewq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.rows.Table;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a power cut can do to RocksDB's last append to its manifest, and what only damage can. */
class TornManifestTest {
  private static final int SECTOR_BYTES = 512;
  private static final byte[] KEY = {1};

  private final Owner owner = new Owner("test-" + UUID.randomUUID(), new NodeId(1));
  @TempDir Path root;
  private int copies;

  /** The manifest's size before the last flush. */
  private int syncedBytes;

  @AfterEach
  void deleteWitness() throws IOException {
    MappedWitness.delete(owner);
  }

  private Path original() {
    return root.resolve("original");
  }

  /** The manifest repeats the keys, so long ones make one append span several sectors or blocks. */
  private void flushTwice(int keyBytes) throws Exception {
    try (RealNode node = new RealNode(original(), owner)) {
      for (int index = 1; index <= 2; index++) {
        syncedBytes = (int) Files.size(manifestOf(original()));
        node.journal(0).append(index, KEY);
        node.sync();
        byte[] key = new byte[keyBytes];
        new SplittableRandom(index).nextBytes(key);
        node.storage
            .store(0)
            .write(
                RealNode.checkpointAt(index),
                changes ->
                    Stream.of(Table.ROWS, Table.INDEXES, Table.PAYLOADS)
                        .forEach(table -> changes.put(table, key, key)));
        node.storage.flushStores().join();
      }
    }
  }

  @Test
  void whicheverSectorsOfTheLastAppendLandedTheStoreIsAsOfTheFlushBefore() throws Exception {
    flushTwice(200);
    byte[] whole = Files.readAllBytes(manifestOf(original()));
    int first = syncedBytes / SECTOR_BYTES;
    int sectors = Math.ceilDiv(whole.length, SECTOR_BYTES) - first;
    assertThat(sectors).isGreaterThan(2);
    for (int lost = 1; lost < 1 << sectors; lost++) {
      byte[] torn = whole.clone();
      for (int sector = 0; sector < sectors; sector++) {
        if ((lost >> sector & 1) == 1) {
          loseSector(torn, first + sector);
        }
      }
      if (!Arrays.equals(torn, whole)) {
        assertFallsBack(torn);
      }
    }
  }

  @Test
  void anAppendThatSpansBlocksMayLoseAnyOfThem() throws Exception {
    flushTwice(20_000);
    byte[] whole = Files.readAllBytes(manifestOf(original()));
    for (int offset = syncedBytes; offset < whole.length; offset += 16 << 10) {
      byte[] torn = whole.clone();
      loseSector(torn, offset / SECTOR_BYTES);
      assertFallsBack(torn);
    }
  }

  private void loseSector(byte[] manifest, int sector) {
    int from = Math.max(syncedBytes, sector * SECTOR_BYTES);
    Arrays.fill(manifest, from, Math.min(manifest.length, (sector + 1) * SECTOR_BYTES), (byte) 0);
  }

  private void assertFallsBack(byte[] manifest) throws IOException {
    try (RealNode node = new RealNode(copyWith(manifest), owner)) {
      assertThat(node.standing())
          .as(node.storage.directory().reason())
          .isEqualTo(DiskCondition.UNPROVEN);
      assertThat(node.storage.store(0).checkpoint().index()).isOne();
      assertThat(node.journal(0).lastIndex()).isEqualTo(2);
    }
  }

  @Test
  void aFlippedBitBeforeTheLastAppendIsDamage() throws Exception {
    flushTwice(200);
    byte[] whole = Files.readAllBytes(manifestOf(original()));
    for (int offset = 5; offset < syncedBytes; offset += 211) {
      byte[] damaged = whole.clone();
      damaged[offset] ^= 0x10;
      assertSetAsideUntouched(copyWith(damaged), damaged);
    }
  }

  @Test
  void aLostSectorIsDamageIfTheEarlierFilesHaveBeenCompacted() throws Exception {
    Path data = original();
    try (RealNode node = new RealNode(data, owner)) {
      for (int index = 1; index <= 2; index++) {
        syncedBytes = (int) Files.size(manifestOf(data));
        node.storage
            .store(0)
            .write(
                RealNode.checkpointAt(index),
                it -> {
                  it.put(Table.ROWS, KEY, KEY);
                  it.put(Table.ROWS, new byte[] {2}, KEY);
                });
        node.storage.flushStores().join();
      }
      node.storage.compactRows();
    }
    byte[] damaged = Files.readAllBytes(manifestOf(data));
    loseSector(damaged, syncedBytes / SECTOR_BYTES);
    Files.write(manifestOf(data), damaged);

    assertSetAsideUntouched(data, damaged);
  }

  @Test
  void aLostSectorIsDamageIfTheLogDoesNotReachBackAndTheStoreIsKeptAsItWas() throws Exception {
    flushTwice(200);
    Path data = root.resolve("trimmed");
    RealNode.copyTree(original(), data);
    try (RealNode node = new RealNode(data, owner)) {
      node.journal(0).restartAt(3);
      node.sync();
    }
    // That start has replaced the manifest.
    Files.move(data.resolve("store"), root.resolve("later-store"));
    RealNode.copyTree(original().resolve("store"), data.resolve("store"));
    byte[] damaged = Files.readAllBytes(manifestOf(data));
    loseSector(damaged, syncedBytes / SECTOR_BYTES);
    Files.write(manifestOf(data), damaged);

    assertSetAsideUntouched(data, damaged);
    assertThat(data.resolve("set-aside/1/store").toFile().list())
        .contains(original().resolve("store").toFile().list((_, name) -> name.endsWith(".sst")));
  }

  @Test
  void damageAtTheEndOfARestoredStoresManifestDropsNoRow() throws Exception {
    Staging.create(
        new StorageConfig(original(), owner),
        Clock.following(() -> 0),
        stores ->
            stores.apply(0).write(RealNode.checkpointAt(1), it -> it.put(Table.ROWS, KEY, KEY)));
    byte[] damaged = Files.readAllBytes(manifestOf(original()));
    damaged[damaged.length - 1] ^= 1;

    try (RealNode node = new RealNode(copyWith(damaged), owner)) {
      if (node.standing() != DiskCondition.BLANK) {
        assertThat(node.storage.store(0).get(Table.ROWS, KEY)).isEqualTo(KEY);
      }
    }
  }

  private void assertSetAsideUntouched(Path data, byte[] manifest) throws IOException {
    try (RealNode node = new RealNode(data, owner)) {
      assertThat(node.standing()).isEqualTo(DiskCondition.BLANK);
    }
    assertThat(manifestOf(data.resolve("set-aside/1"))).hasBinaryContent(manifest);
  }

  /** Returns a copy of the data directory, as found after a reboot. */
  private Path copyWith(byte[] manifest) throws IOException {
    MappedWitness.delete(owner);
    Path copy = root.resolve("copy" + ++copies);
    RealNode.copyTree(original(), copy);
    Files.write(manifestOf(copy), manifest);
    return copy;
  }

  private static Path manifestOf(Path data) throws IOException {
    return data.resolve("store").resolve(Files.readString(data.resolve("store/CURRENT")).strip());
  }
}
