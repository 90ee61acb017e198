package io.viewq.storage.store;

import io.viewq.rows.Table;
import io.viewq.storage.disk.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One piece of a snapshot, as it travels. It names its snapshot and its place there, so that a
 * chunk that is lost, repeated or from another snapshot is noticed.
 *
 * @param number counts the snapshot's chunks from 0
 */
record Chunk(
    long checkpointIndex, long checkpointDigest, long number, boolean last, List<Row> rows) {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES + 1 + 3 * Long.BYTES + 1;

  /** A table's place here is its number on the wire. */
  static final List<Table> TABLES =
      List.of(
          Table.ROWS,
          Table.INDEXES,
          Table.FINISHED,
          Table.RESULTS,
          Table.RUNS,
          Table.HASHES,
          Table.ARCHIVE,
          Table.PAYLOADS);

  record Row(Table table, byte[] key, byte[] value) {
    int sizeBytes() {
      return 1 + 2 * Integer.BYTES + key.length + value.length;
    }
  }

  byte[] encode() {
    ByteBuffer bytes =
        ByteBuffer.allocate(HEADER_BYTES + rows.stream().mapToInt(Row::sizeBytes).sum());
    bytes
        .putInt(0)
        .put(VERSION)
        .putLong(checkpointIndex)
        .putLong(checkpointDigest)
        .putLong(number)
        .put((byte) (last ? 1 : 0));
    for (Row row : rows) {
      bytes.put((byte) TABLES.indexOf(row.table()));
      bytes.putInt(row.key().length).put(row.key()).putInt(row.value().length).put(row.value());
    }
    return bytes.putInt(0, Checksums.crc(bytes.array(), Integer.BYTES, bytes.limit())).array();
  }

  /**
   * Reverses {@link #encode}.
   *
   * @throws IllegalArgumentException if the chunk is damaged or in an unknown format
   */
  static Chunk decode(byte[] chunk) {
    ByteBuffer bytes = ByteBuffer.wrap(chunk);
    if (chunk.length < HEADER_BYTES
        || bytes.getInt() != Checksums.crc(chunk, Integer.BYTES, chunk.length)) {
      throw new IllegalArgumentException("a snapshot's chunk is damaged");
    }
    byte version = bytes.get();
    if (version != VERSION) {
      throw new IllegalArgumentException("a snapshot's chunk is in unknown format " + version);
    }
    return new Chunk(
        bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.get() == 1, decodeRows(bytes));
  }

  private static List<Row> decodeRows(ByteBuffer bytes) {
    List<Row> rows = new ArrayList<>();
    while (bytes.hasRemaining()) {
      byte table = bytes.get();
      if (table < 0 || table >= TABLES.size()) {
        throw new IllegalArgumentException("a snapshot's row is of the unknown table " + table);
      }
      rows.add(new Row(TABLES.get(table), decodeBytes(bytes), decodeBytes(bytes)));
    }
    return rows;
  }

  private static byte[] decodeBytes(ByteBuffer bytes) {
    int length = bytes.remaining() < Integer.BYTES ? -1 : bytes.getInt();
    if (length < 0 || length > bytes.remaining()) {
      throw new IllegalArgumentException("a row overruns its snapshot's chunk");
    }
    byte[] field = new byte[length];
    bytes.get(field);
    return field;
  }
}
