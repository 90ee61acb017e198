package io.viewq.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A store that counts its calls, and fails the test if it is called during a restore's commit. */
public final class WatchedStore implements Store {
  public final MemoryStore contents = new MemoryStore();
  public int calls;

  /** Counts the rows that were looked up, or passed by a cursor. */
  public int visits;

  /** Commits finish when this does. */
  public CompletableFuture<Void> commitGate = CompletableFuture.completedFuture(null);

  /** Until this finishes, no rehearsal finds its rows in memory. */
  public CompletableFuture<Void> disk = CompletableFuture.completedFuture(null);

  public Executor background = Runnable::run;
  public boolean behind;
  public long finishingBytes;
  public Runnable onGet = () -> {};
  public Runnable onWrite = () -> {};

  private boolean committing;

  @Override
  public Checkpoint checkpoint() {
    return use().checkpoint();
  }

  @Override
  public byte[] get(Table table, byte[] key) {
    onGet.run();
    visits++;
    return use().get(table, key);
  }

  @Override
  public CompletableFuture<?> rehearse(Runnable lookUps) {
    if (!disk.isDone()) {
      return disk;
    }
    lookUps.run();
    return null;
  }

  @Override
  public void noteFinishingBytes(long bytes) {
    finishingBytes = bytes;
  }

  @Override
  public boolean isBehind() {
    return behind;
  }

  @Override
  public Cursor scan(Table table, byte[] from, byte[] to) {
    Cursor rows = use().scan(table, from, to);
    return new Cursor() {
      @Override
      public boolean next() {
        visits++;
        return rows.next();
      }

      @Override
      public byte[] key() {
        return rows.key();
      }

      @Override
      public byte[] value() {
        return rows.value();
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  @Override
  public void write(Checkpoint checkpoint, Consumer<Changes> writer) {
    onWrite.run();
    use().write(checkpoint, writer);
  }

  @Override
  public Snapshot snapshot() {
    return use().snapshot();
  }

  @Override
  public Restore restore(Checkpoint checkpoint) {
    Restore restore = use().restore(checkpoint);
    return new Restore() {
      @Override
      public CompletableFuture<Void> write(byte[] chunk) {
        return restore.write(chunk);
      }

      @Override
      public CompletableFuture<Void> commit() {
        committing = true;
        return commitGate.thenCompose(_ -> restore.commit()).thenRun(() -> committing = false);
      }

      @Override
      public void abandon() {
        restore.abandon();
      }
    };
  }

  private MemoryStore use() {
    assertThat(committing).as("a commit is running").isFalse();
    calls++;
    return contents;
  }
}
