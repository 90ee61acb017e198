package io.viewq.storage.store;

import io.viewq.group.Checkpoint;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * The store's own rows: its format, each group's generation and checkpoint, and the generations
 * that are being received. They are written in the same batches as the rows that they describe.
 */
final class Catalog {
  private static final int VERSION = 3;

  /** That of release 0.1.0, which only lacks tables. */
  private static final int FORMER_VERSION = 1;

  private static final byte FORMAT = 'F';
  private static final byte GROUP = 'G';
  private static final byte RESTORING = 'R';
  private static final byte[] NOTHING = new byte[0];

  /** Where a group's rows are, and how far they go. */
  record Head(KeySpace space, Checkpoint checkpoint) {}

  private final Map<Integer, Head> heads = new HashMap<>();
  private final List<KeySpace> unfinished = new ArrayList<>();
  private int version;

  private Catalog() {}

  /** Reads the catalog as it stands at start-up. */
  static Catalog read(RocksDB rocks) throws IOException {
    Catalog catalog = new Catalog();
    try (RocksIterator rows = rocks.newIterator()) {
      for (rows.seekToFirst(); rows.isValid(); rows.next()) {
        catalog.add(ByteBuffer.wrap(rows.key()), rows.value());
      }
      rows.status();
    } catch (RocksDBException e) {
      throw RocksErrors.translate(e);
    }
    if (catalog.version == 0) {
      throw new DamageException("the store has lost its catalog");
    }
    return catalog;
  }

  /** The format's row sorts first, so no row of an unknown format is looked at. */
  private void add(ByteBuffer key, byte[] value) throws IOException {
    byte kind = key.get();
    switch (kind) {
      case FORMAT -> {
        version = ByteBuffer.wrap(value).getInt();
        if (version != VERSION && version != FORMER_VERSION) {
          throw RefusedException.unknownFormat("the store", version, VERSION);
        }
      }
      case GROUP -> {
        KeySpace space = KeySpace.fromPrefix(ByteBuffer.wrap(value));
        byte[] checkpoint = Arrays.copyOfRange(value, KeySpace.PREFIX_BYTES, value.length);
        heads.put(space.group(), new Head(space, Checkpoint.decode(checkpoint)));
      }
      case RESTORING -> unfinished.add(KeySpace.fromPrefix(key));
      default ->
          throw RefusedException.newerFormat("the store's catalog has a row of kind " + kind);
    }
  }

  boolean isCurrent() {
    return version == VERSION;
  }

  Head head(int group) {
    return heads.getOrDefault(group, new Head(new KeySpace(group, 0), Checkpoint.ORIGIN));
  }

  Set<Integer> groups() {
    return heads.keySet();
  }

  /** Returns the generations that were being received when the last run ended. */
  List<KeySpace> unfinished() {
    return unfinished;
  }

  static void putFormat(AtomicWrite batch) {
    batch.putInCatalog(key(FORMAT, NOTHING), bytesOf(VERSION));
  }

  static void putHead(AtomicWrite batch, Head head) {
    batch.putInCatalog(
        key(GROUP, bytesOf(head.space().group())),
        head.space().qualify(head.checkpoint().encode()));
  }

  static void deleteHead(AtomicWrite batch, int group) {
    batch.deleteFromCatalog(key(GROUP, bytesOf(group)));
  }

  static void putRestoring(AtomicWrite batch, KeySpace space) {
    batch.putInCatalog(key(RESTORING, space.prefix()), NOTHING);
  }

  static void deleteRestoring(AtomicWrite batch, KeySpace space) {
    batch.deleteFromCatalog(key(RESTORING, space.prefix()));
  }

  private static byte[] key(byte kind, byte[] rest) {
    return ByteBuffer.allocate(1 + rest.length).put(kind).put(rest).array();
  }

  private static byte[] bytesOf(int value) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
  }
}
