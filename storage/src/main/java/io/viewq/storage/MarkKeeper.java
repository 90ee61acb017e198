package io.viewq.storage;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Milestone;
import io.viewq.group.detector.PeerMilestones;
import io.viewq.storage.disk.RealDisk;
import io.viewq.storage.identity.DiskHistory;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.PeerMarks;
import io.viewq.storage.identity.SyncMark;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the {@link SyncMark} durable soon after each write, and copies it to the {@link
 * DiskHistory}, beside which it saves the {@link PeerMarks}. Each job has a thread, so no answer
 * waits for either, and neither waits for the other's disk.
 */
final class MarkKeeper implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(MarkKeeper.class);

  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** The node's directory is often on a system disk that is not meant for many writes. */
  private static final Duration COPY_INTERVAL = Duration.ofSeconds(1);

  private final Owner owner;
  private final SyncMark mark;
  private final Admissions admissions;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final PeerMilestones peers;
  private Map<NodeId, Milestone> savedPeers = Map.of();
  private boolean hasCopyFailed;

  MarkKeeper(SyncMark mark, Admissions admissions, PeerMilestones peers, Owner owner) {
    this.peers = peers;
    this.owner = owner;
    this.mark = mark;
    this.admissions = admissions;
  }

  /** It is only further evidence, so a node whose directory is unusable goes without. */
  static DiskHistory readHistory(Path home, Owner owner) {
    try (RealDisk disk = new RealDisk(home)) {
      return DiskHistory.read(disk, owner);
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", home.resolve(SyncMark.FILE), e.toString());
      return DiskHistory.EMPTY;
    }
  }

  static Map<NodeId, Milestone> readPeers(Path home) {
    try (RealDisk disk = new RealDisk(home)) {
      return PeerMarks.read(disk);
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", home.resolve(PeerMarks.FILE), e.toString());
      return Map.of();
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

  /** Likewise. Starts on empty directories may be many, and must not crowd out the real disk. */
  void keepCopied(Path home) {
    repeat(
        COPY_INTERVAL,
        () -> mark.latest().filter(_ -> admissions.hasAny()).ifPresent(note -> copy(note, home)));
  }

  private void copy(SyncMark.Note note, Path home) {
    try (RealDisk disk = new RealDisk(home)) {
      DiskHistory stored = DiskHistory.read(disk, owner);
      DiskHistory next = stored.with(note, admissions.completeGroups());
      if (!next.equals(stored)) {
        next.write(disk, owner);
      }
      Map<NodeId, Milestone> seen = peers.snapshot();
      if (!seen.equals(savedPeers)) {
        PeerMarks.write(disk, seen);
        savedPeers = seen;
      }
      hasCopyFailed = false;
    } catch (IOException e) {
      if (!hasCopyFailed) {
        LOG.warn(
            "cannot write {} or {}, so after a reboot an old data directory may pass for a current one: {}",
            home.resolve(SyncMark.FILE),
            PeerMarks.FILE,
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
