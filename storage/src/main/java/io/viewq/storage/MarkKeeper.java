package io.viewq.storage;

import io.viewq.storage.disk.RealDisk;
import io.viewq.storage.identity.SyncMark;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the {@link SyncMark} durable soon after each write, and keeps a copy in the node's own
 * directory, which stays as it is when the data directory is replaced by an old one. Each job has a
 * thread, so no answer waits for either, and neither waits for the other's disk.
 */
final class MarkKeeper implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(MarkKeeper.class);

  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** The node's directory is often on a system disk that is not meant for many writes. */
  private static final Duration COPY_INTERVAL = Duration.ofSeconds(1);

  private final SyncMark mark;
  private final CountDownLatch closed = new CountDownLatch(1);
  private boolean hasCopyFailed;

  MarkKeeper(SyncMark mark) {
    this.mark = mark;
  }

  /** The copy is only further evidence, so a node whose directory is unusable goes without. */
  static Optional<SyncMark.Note> readCopy(Path home) {
    try (RealDisk disk = new RealDisk(home)) {
      return new SyncMark(disk).read();
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", home.resolve(SyncMark.FILE), e.toString());
      return Optional.empty();
    }
  }

  /** Runs until it is closed, and then once more. */
  void keepSynced() {
    repeat(
        INTERVAL,
        () -> {
          try {
            mark.sync();
          } catch (IOException e) {
            throw new UncheckedIOException("cannot sync the file " + SyncMark.FILE, e);
          }
        });
  }

  /** Likewise. */
  void keepCopied(Path home) {
    repeat(COPY_INTERVAL, () -> mark.latest().ifPresent(note -> copy(note, home)));
  }

  private void copy(SyncMark.Note note, Path home) {
    try (RealDisk disk = new RealDisk(home)) {
      SyncMark copy = new SyncMark(disk);
      if (!copy.read().equals(Optional.of(note))) {
        copy.write(note);
        copy.sync();
      }
      hasCopyFailed = false;
    } catch (IOException e) {
      if (!hasCopyFailed) {
        LOG.warn(
            "cannot write {}, so after a reboot an old data directory may pass for a current one: {}",
            home.resolve(SyncMark.FILE),
            e.toString());
      }
      hasCopyFailed = true;
    }
  }

  private void repeat(Duration interval, Runnable job) {
    try {
      do {
        job.run();
      } while (!closed.await(interval.toNanos(), TimeUnit.NANOSECONDS));
    } catch (InterruptedException e) {
      throw new IllegalStateException("threads that do I/O are never interrupted", e);
    }
    job.run();
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
