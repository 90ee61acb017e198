package io.viewq.rows;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewq.group.Checkpoint;
import io.viewq.group.Invariant;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store on the heap, for simulations and tests. Its futures are complete when returned. Like the
 * real one on a slow disk, it keeps its last writes pending.
 */
public final class MemoryStore implements Store {
  /** Few, so that even a small state takes many chunks to transfer. */
  private static final int ROWS_PER_CHUNK = 8;

  private static final int MOST_PENDING = 8;

  private final PendingWrites pending = new PendingWrites();

  /** Each key starts with its table's prefix. */
  private NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  private Checkpoint checkpoint = Checkpoint.ORIGIN;
  private final List<Fork> forks = new ArrayList<>();

  private record Fork(long position, Runnable make) {}

  /** Returns an independent store with the same contents, as a crash could leave this one. */
  public MemoryStore copy() {
    MemoryStore copy = new MemoryStore();
    copy.rows = new TreeMap<>(settledRows());
    copy.checkpoint = checkpoint;
    return copy;
  }

  /**
   * Has the next write at the position of {@code first} also make a copy, which has that checkpoint
   * and the differences that are added during this call.
   */
  public void forkAt(Checkpoint first, Consumer<Changes> differences, Consumer<MemoryStore> made) {
    MemoryStore child = new MemoryStore();
    PendingWrite batch = new PendingWrite();
    differences.accept(batch);
    forks.add(
        new Fork(
            first.position(),
            () -> {
              child.rows = new TreeMap<>(settledRows());
              child.checkpoint = first;
              child.pending.add(batch);
              made.accept(child);
            }));
  }

  /** Returns how many rows a table has. */
  public int size(Table table) {
    return (int) settledRows().keySet().stream().filter(key -> key[0] == prefix(table)).count();
  }

  @Override
  public Checkpoint checkpoint() {
    return checkpoint;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    Changes.Row row = pending.get(table, Key.wrap(key));
    return row != null ? row.value() : rows.get(qualified(table, key));
  }

  @Override
  public Cursor scan(Table table, byte[] from, byte[] to) {
    return pending.scan(
        table, from, to, () -> new RangeCursor(range(table, from, to).entrySet().iterator()));
  }

  @Override
  public void write(Checkpoint checkpoint, Consumer<Changes> writer) {
    PendingWrite write = new PendingWrite();
    writer.accept(write);
    pending.add(write);
    settleAllBut(MOST_PENDING);
    this.checkpoint = checkpoint;
    while (!forks.isEmpty() && forks.getFirst().position == checkpoint.position()) {
      forks.removeFirst().make.run();
    }
  }

  @Override
  public Snapshot snapshot() {
    MemoryStore frozen = copy();
    return new Frozen(checkpoint, frozen, frozen.rows.entrySet().iterator());
  }

  @Override
  public Restore restore(Checkpoint checkpoint) {
    return new Incoming(checkpoint);
  }

  private NavigableMap<byte[], byte[]> settledRows() {
    settleAllBut(0);
    return rows;
  }

  private void settleAllBut(int writes) {
    while (pending.count() > writes) {
      pending.removeOldest().repeatOn(new InPlace());
    }
  }

  private Map<byte[], byte[]> range(Table table, byte[] from, byte[] to) {
    return Arrays.compareUnsigned(from, to) < 0
        ? rows.subMap(qualified(table, from), qualified(table, to))
        : new TreeMap<>(rows.comparator());
  }

  private static byte[] qualified(Table table, byte[] key) {
    return ByteBuffer.allocate(1 + key.length).put(prefix(table)).put(key).array();
  }

  private static byte prefix(Table table) {
    return switch (table) {
      case ROWS -> 0;
      case INDEXES -> 1;
      case FINISHED -> 2;
      case RESULTS -> 3;
      case RUNS -> 4;
      case HASHES -> 5;
      case ARCHIVE -> 6;
      case PAYLOADS -> 7;
    };
  }

  private final class InPlace implements Changes {

    @Override
    public void put(Table table, byte[] key, byte[] value) {
      rows.put(qualified(table, key), value);
    }

    @Override
    public void delete(Table table, byte[] key) {
      rows.remove(qualified(table, key));
    }

    @Override
    public void deleteRange(Table table, byte[] from, byte[] to) {
      range(table, from, to).clear();
    }
  }

  private static final class RangeCursor implements Cursor {
    private final Iterator<Map.Entry<byte[], byte[]>> rest;
    private Map.@Nullable Entry<byte[], byte[]> row;

    RangeCursor(Iterator<Map.Entry<byte[], byte[]>> rest) {
      this.rest = rest;
    }

    @Override
    public boolean next() {
      row = rest.hasNext() ? rest.next() : null;
      return row != null;
    }

    @Override
    public byte[] key() {
      byte[] key = Objects.requireNonNull(row).getKey();
      return Arrays.copyOfRange(key, 1, key.length);
    }

    @Override
    public byte[] value() {
      return Objects.requireNonNull(row).getValue();
    }

    @Override
    public void close() {
      row = null;
    }
  }

  /** A chunk is a run of keys and values, each after its four-byte length. */
  private record Frozen(
      Checkpoint checkpoint, Store store, Iterator<Map.Entry<byte[], byte[]>> rest)
      implements ReadableSnapshot {
    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return store.get(table, key);
    }

    @Override
    public Cursor scan(Table table, byte[] from, byte[] to) {
      return store.scan(table, from, to);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> next() {
      List<byte[]> parts = new ArrayList<>();
      for (int i = 0; i < ROWS_PER_CHUNK && rest.hasNext(); i++) {
        Map.Entry<byte[], byte[]> row = rest.next();
        parts.add(row.getKey());
        parts.add(row.getValue());
      }
      ByteBuffer chunk =
          ByteBuffer.allocate(parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum());
      parts.forEach(part -> chunk.putInt(part.length).put(part));
      return completedFuture(parts.isEmpty() ? Optional.empty() : Optional.of(chunk.array()));
    }

    @Override
    public void close() {}
  }

  private final class Incoming implements Restore {
    private final NavigableMap<byte[], byte[]> received = new TreeMap<>(Arrays::compareUnsigned);
    private final Checkpoint target;
    private boolean ended;

    Incoming(Checkpoint target) {
      this.target = target;
    }

    @Override
    public CompletableFuture<Void> write(byte[] chunk) {
      Invariant.check(!ended, "a chunk arrived after its restore had ended");
      ByteBuffer bytes = ByteBuffer.wrap(chunk);
      while (bytes.hasRemaining()) {
        received.put(nextPart(bytes), nextPart(bytes));
      }
      return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> commit() {
      Invariant.check(!ended, "a restore was committed after it had ended");
      ended = true;
      settleAllBut(0);
      rows = received;
      checkpoint = target;
      return completedFuture(null);
    }

    @Override
    public void abandon() {
      ended = true;
    }

    private static byte[] nextPart(ByteBuffer bytes) {
      byte[] part = new byte[bytes.getInt()];
      bytes.get(part);
      return part;
    }
  }
}
