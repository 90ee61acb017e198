package io.viewq.storage.log;

import io.viewq.storage.disk.Disk;
import java.io.IOException;
import java.util.random.RandomGenerator;

/**
 * All that the log uses of the world outside.
 *
 * @param random draws the segments' salts, which users must not be able to guess
 */
public record LogSetup(
    Disk disk, SyncListener listener, RandomGenerator random, LogLimits limits, LogHost host) {
  /** Told of each batch once it is durable, on the writer and before anything is acknowledged. */
  public interface SyncListener {
    void synced(long batch) throws IOException;
  }
}
