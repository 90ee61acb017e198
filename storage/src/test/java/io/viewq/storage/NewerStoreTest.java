package io.viewq.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.NodeId;
import io.viewq.rows.Table;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A store that this version cannot read is not for that reason damaged. */
class NewerStoreTest {
  private static final byte[] KEY = {1};
  private static final int VERSION_FROM_END = 12;

  private final Owner owner = new Owner("test-" + UUID.randomUUID(), new NodeId(1));
  @TempDir Path data;

  @BeforeEach
  void writeAStore() throws IOException {
    try (RealNode node = new RealNode(data, owner)) {
      node.storage.store(0).write(RealNode.checkpointAt(1), it -> it.put(Table.ROWS, KEY, KEY));
      node.storage.flushStores().join();
    }
  }

  @AfterEach
  void deleteWitness() throws IOException {
    MappedWitness.delete(owner);
  }

  @Test
  void eachTableIsInFormatSevenAndIsRefusedInALaterOne() throws IOException {
    assertThat(storeFiles(".sst")).hasSizeGreaterThan(1);
    for (Path table : storeFiles(".sst")) {
      byte[] bytes = Files.readAllBytes(table);
      assertThat(bytes[bytes.length - VERSION_FROM_END]++).isEqualTo((byte) 7);
      Files.write(table, bytes);

      assertRefusedUntouched("format 8");

      bytes[bytes.length - VERSION_FROM_END]--;
      Files.write(table, bytes);
    }
    try (RealNode node = new RealNode(data, owner)) {
      assertThat(node.standing()).isEqualTo(DiskCondition.PROVEN);
      assertThat(node.storage.store(0).get(Table.ROWS, KEY)).isEqualTo(KEY);
    }
  }

  @Test
  void aManifestWithARecordOfAnUnknownKindIsRefused() throws IOException {
    // A record is a masked checksum, a length, the type "whole", and here just an unknown tag.
    byte[] typeAndTag = {1, 99};
    CRC32C crc = new CRC32C();
    crc.update(typeAndTag);
    ByteBuffer record = ByteBuffer.allocate(8).order(LITTLE_ENDIAN);
    record.putInt(Integer.rotateRight((int) crc.getValue(), 15) + 0xa282ead8);
    record.putShort((short) 1).put(typeAndTag);
    Files.write(storeFiles("MANIFEST").getLast(), record.array(), StandardOpenOption.APPEND);

    assertRefusedUntouched("unknown tag");
  }

  @Test
  void aLaterLayoutWithOtherColumnFamiliesIsRefused() throws IOException, RocksDBException {
    String store = data.resolve("store").toString();
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (Options options = new Options();
        RocksDB rocks =
            RocksDB.open(
                store,
                RocksDB.listColumnFamilies(options, store).stream()
                    .map(ColumnFamilyDescriptor::new)
                    .toList(),
                families)) {
      rocks.put(new byte[] {'F'}, new byte[] {0, 0, 0, 99});
      rocks.dropColumnFamily(families.getLast());
    }

    assertRefusedUntouched("format 99");
  }

  @Test
  void aStoreOnADiskThatIsNotMountedIsRefused(@TempDir Path elsewhere) throws IOException {
    Files.move(data.resolve("store"), elsewhere.resolve("store"));
    Files.createSymbolicLink(data.resolve("store"), elsewhere.resolve("unmounted"));

    assertRefusedUntouched("mounted");
  }

  private void assertRefusedUntouched(String cause) throws IOException {
    Map<Path, Integer> before = contents();
    assertThatThrownBy(() -> new RealNode(data, owner).close())
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(cause);
    assertThat(contents()).isEqualTo(before);
  }

  private List<Path> storeFiles(String part) throws IOException {
    return contents().keySet().stream()
        .filter(file -> file.getFileName().toString().contains(part))
        .toList();
  }

  private Map<Path, Integer> contents() throws IOException {
    Map<Path, Integer> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(data)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }
}
