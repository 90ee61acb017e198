package io.viewq.rows;

import io.viewq.group.Checkpoint;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A store in memory that counts how it is used. */
public final class CountingStore implements Store {
  public long gets;
  public long unannouncedGets;
  public long prefetches;
  public long scans;
  public long puts;
  public long deletes;
  public long rangeDeletes;
  public long bytesPut;
  public long bytesGot;
  public long finishingBytes;
  public long promisedBytes;
  public long payloadBytes;

  /** The part of {@link #bytesPut} whose keys begin with each tag. */
  public long[] bytesPutByTag = new long[256];

  public Runnable beforeGet = () -> {};
  public Runnable afterWrite = () -> {};

  private MemoryStore rows = new MemoryStore();
  private final Set<Key> prefetched = new HashSet<>();

  public void resetCounts() {
    bytesPutByTag = new long[256];
    gets =
        unannouncedGets =
            prefetches = scans = puts = deletes = rangeDeletes = bytesPut = bytesGot = 0;
  }

  /** Returns what a crash would leave now. */
  public MemoryStore image() {
    return rows.copy();
  }

  public void putBack(MemoryStore image) {
    rows = image.copy();
  }

  /** Returns a table's rows in order, as hexadecimal {@code key=value}. */
  public List<String> contents(Table table) {
    List<String> lines = new ArrayList<>();
    try (Cursor cursor = rows.scan(table, new byte[0], new byte[] {-1, -1})) {
      while (cursor.next()) {
        lines.add(Key.wrap(cursor.key()) + "=" + HexFormat.of().formatHex(cursor.value()));
      }
    }
    return lines;
  }

  @Override
  public Checkpoint checkpoint() {
    return rows.checkpoint();
  }

  @Override
  public byte[] get(Table table, byte[] key) {
    beforeGet.run();
    gets++;
    unannouncedGets += prefetched.contains(Key.wrap(key)) ? 0 : 1;
    byte[] value = rows.get(table, key);
    bytesGot += value == null ? 0 : value.length;
    return value;
  }

  @Override
  public void noteFinishingBytes(long bytes) {
    finishingBytes = bytes;
  }

  @Override
  public void notePromisedBytes(long bytes) {
    promisedBytes = bytes;
  }

  @Override
  public void notePayloadBytes(long bytes) {
    payloadBytes = bytes;
  }

  @Override
  public void prefetch(Table table, List<Key> keys) {
    prefetches += keys.size();
    prefetched.addAll(keys);
  }

  @Override
  public Cursor scan(Table table, byte[] from, byte[] to) {
    scans++;
    return rows.scan(table, from, to);
  }

  @Override
  public void write(Checkpoint checkpoint, Consumer<Changes> writer) {
    rows.write(checkpoint, changes -> writer.accept(counting(changes)));
    afterWrite.run();
  }

  @Override
  public Snapshot snapshot() {
    return rows.snapshot();
  }

  @Override
  public Restore restore(Checkpoint checkpoint) {
    return rows.restore(checkpoint);
  }

  private Changes counting(Changes changes) {
    return new Changes() {
      @Override
      public void put(Table table, byte[] key, byte[] value) {
        puts++;
        bytesPut += key.length + value.length;
        bytesPutByTag[key[0] & 0xFF] += key.length + value.length;
        changes.put(table, key, value);
      }

      @Override
      public void delete(Table table, byte[] key) {
        deletes++;
        changes.delete(table, key);
      }

      @Override
      public void deleteRange(Table table, byte[] from, byte[] to) {
        rangeDeletes++;
        changes.deleteRange(table, from, to);
      }
    };
  }
}
