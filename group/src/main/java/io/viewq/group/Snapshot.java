package io.viewq.group;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An application's whole state at one checkpoint. Any thread may call it. */
public interface Snapshot extends AutoCloseable {
  Checkpoint checkpoint();

  /**
   * Reads the next chunk, of about a mebibyte at most, or nothing at the end. It is not called
   * again before the last call has finished.
   */
  CompletableFuture<Optional<byte[]>> next();

  /** Writes all chunks to a restore and commits it, or abandons it and throws. It blocks. */
  default void copyTo(Restore copy) {
    try {
      for (Optional<byte[]> chunk = next().join(); chunk.isPresent(); chunk = next().join()) {
        copy.write(chunk.get()).join();
      }
    } catch (RuntimeException e) {
      copy.abandon();
      throw e;
    }
    copy.commit().join();
  }

  /** Frees the snapshot, possibly while a read is under way. */
  @Override
  void close();
}
