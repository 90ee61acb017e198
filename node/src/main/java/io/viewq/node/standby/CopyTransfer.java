package io.viewq.node.standby;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Restore;
import io.viewq.group.copy.Copy;
import io.viewq.group.copy.CopySource.Goal;
import io.viewq.node.standby.StandbyMessage.Chunks;
import io.viewq.storage.disk.CopyRoom.Reservation;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One snapshot on its way to a copy, which keeps what it has until all is there. After a cut of any
 * length it goes on from the next chunk, if its source still has the snapshot.
 */
final class CopyTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(CopyTransfer.class);

  private static final int RETRY_MILLIS = 1_000;

  /** How a transfer stands. */
  enum Stage {
    PULLING,
    /** The copy has more than the snapshot, and is being set aside first. */
    SETTING_ASIDE,
    /** All chunks have come. */
    WHOLE,
    INSTALLING,
    INSTALLED,
    /** The source would not give it, or not any more. */
    REFUSED,
    /** This node could not store it. */
    FAILED
  }

  private final KeptCopy kept;
  private final Copy copy;
  private final CopyLink link;
  private final CopyLink.Source source;
  private final Reservation room;
  private final Clock clock;
  private final Executor ordering;
  private final long id;
  private final long begunAtMillis;

  private Stage stage = Stage.PULLING;
  private @Nullable Checkpoint snapshot;
  private Optional<Goal> goal = Optional.empty();
  private @Nullable CompletableFuture<Restore> written;
  private int unwrittenAnswers;
  private long nextChunk;
  private long receivedBytes;
  private boolean hasStoredAny;
  private long progressAtMillis;
  private long retryAtMillis = Long.MIN_VALUE;
  private boolean isSilent;
  private boolean isOnLastTry;
  private String failure = "";

  CopyTransfer(
      KeptCopy kept,
      CopyLink link,
      CopyLink.Source source,
      Reservation room,
      Clock clock,
      Executor ordering,
      long id) {
    this.kept = kept;
    this.copy = kept.copy();
    this.link = link;
    this.source = source;
    this.room = room;
    this.clock = clock;
    this.ordering = ordering;
    this.id = id;
    this.begunAtMillis = clock.monotonicMillis();
    this.progressAtMillis = begunAtMillis;
  }

  Stage stage() {
    return stage;
  }

  CopyLink.Source source() {
    return source;
  }

  /** Whether it is past whatever must be set aside, and has begun to store the snapshot. */
  boolean hasStoredAny() {
    return hasStoredAny;
  }

  /** Says why it has {@link Stage#FAILED}. */
  String failure() {
    return failure;
  }

  /** Returns the index after which the copy will need entries, or 0 until that is known. */
  long index() {
    return snapshot == null ? 0 : snapshot.index();
  }

  /**
   * Whether its source has been silent for longer than it would take to copy as much from another,
   * and for at least that long.
   */
  boolean isOverdue(long leastMillis) {
    return isSilent
        && stage == Stage.PULLING
        && clock.monotonicMillis() - progressAtMillis
            > Math.max(leastMillis, progressAtMillis - begunAtMillis);
  }

  /** Says that another source is in reach, so that it ends unless this one answers next time. */
  void giveLastTry() {
    isOnLastTry = true;
  }

  /** Asks for more chunks, or installs them, if it is time to. */
  void step() {
    if (stage == Stage.PULLING
        && unwrittenAnswers <= 1
        && clock.monotonicMillis() >= retryAtMillis) {
      var _ =
          link.tryToAsk(
              source,
              /* isSnapshot= */ true,
              bytes -> new StandbyMessage.PullChunks(kept.group(), id, nextChunk, bytes),
              this::take);
    } else if (stage == Stage.WHOLE && unwrittenAnswers == 0 && copy.hasAppliedAll()) {
      stage = Stage.INSTALLING;
      room.close();
      copy.install(requireNonNull(written).join(), requireNonNull(snapshot), this::installed);
    }
  }

  private void installed() {
    stage = Stage.INSTALLED;
    goal.ifPresent(it -> copy.expect(it, begunAtMillis));
    LOG.info("the standby has copied group {} from {}", kept.group(), source.node());
  }

  private void take(StandbyMessage answer) {
    isSilent = answer instanceof StandbyMessage.Unanswered;
    if (stage != Stage.PULLING) {
      return;
    }
    if (isSilent && !isOnLastTry) {
      retryAtMillis = clock.monotonicMillis() + RETRY_MILLIS;
    } else if (!room.allowsMoreAfter(receivedBytes)) {
      fail("its node's disk is nearly full");
    } else if (answer instanceof Chunks chunks && (snapshot != null || begin(chunks))) {
      progressAtMillis = clock.monotonicMillis();
      isOnLastTry = false;
      nextChunk += chunks.chunks().size();
      write(chunks);
    } else {
      end(Stage.REFUSED);
    }
  }

  private boolean begin(Chunks first) {
    Checkpoint offered = first.snapshot().filter(copy::isSupersededBy).orElse(null);
    if (offered == null) {
      return false;
    }
    snapshot = offered;
    goal = first.goal();
    CompletableFuture<Void> cleared = completedFuture(null);
    if (copy.mayHoldMoreThan(offered)) {
      stage = Stage.SETTING_ASIDE;
      cleared =
          kept.setAside(
              copy.isFaulty()
                  ? "its digests differ from a replica's. Check this node's hardware, and report a bug"
                  : "the group was recovered without operations that it holds. They may have been acknowledged, and be nowhere else");
    }
    written = cleared.thenComposeAsync(_ -> restore(offered), ordering);
    return true;
  }

  private CompletableFuture<Restore> restore(Checkpoint checkpoint) {
    if (isOver()) {
      return failedFuture(new CancellationException());
    }
    return copy.restore(checkpoint);
  }

  private void write(Chunks answer) {
    CompletableFuture<Restore> next = requireNonNull(written);
    for (byte[] chunk : answer.chunks()) {
      receivedBytes += chunk.length;
      next =
          next.thenCompose(restore -> restore.write(chunk).handle((_, it) -> after(restore, it)));
    }
    written = next;
    unwrittenAnswers++;
    stage = answer.isLast() ? Stage.WHOLE : stage;
    var _ = next.whenCompleteAsync((_, thrown) -> wrote(thrown), ordering);
  }

  /** For any thread. No later step gets the restore once a write has failed. */
  private static Restore after(Restore restore, @Nullable Throwable thrown) {
    if (thrown != null) {
      restore.abandon();
      throw new CompletionException(Objects.requireNonNullElse(thrown.getCause(), thrown));
    }
    return restore;
  }

  private void wrote(@Nullable Throwable thrown) {
    unwrittenAnswers--;
    hasStoredAny |= thrown == null;
    if (thrown != null) {
      fail(String.valueOf(Objects.requireNonNullElse(thrown.getCause(), thrown).getMessage()));
    } else if (stage == Stage.SETTING_ASIDE) {
      stage = Stage.PULLING;
    }
  }

  boolean isOver() {
    return stage == Stage.INSTALLED || stage == Stage.REFUSED || stage == Stage.FAILED;
  }

  /** Drops what has been written, unless it is being installed. */
  void abandon() {
    if (!isOver() && stage != Stage.INSTALLING) {
      end(Stage.REFUSED);
    }
  }

  /** Like {@link #abandon}, since this node cannot go on. */
  void fail(String why) {
    if (!isOver() && stage != Stage.INSTALLING) {
      failure = why;
      end(Stage.FAILED);
    }
  }

  private void end(Stage last) {
    stage = last;
    room.close();
    if (written != null) {
      var _ = written.thenAccept(Restore::abandon);
    }
  }
}
