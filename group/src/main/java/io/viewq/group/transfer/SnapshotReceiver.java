package io.viewq.group.transfer;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.Restore;
import io.viewq.group.local.Local;
import io.viewq.group.local.Silence;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import io.viewq.group.member.Deliverer;
import io.viewq.group.message.Message.Chunk;
import io.viewq.group.message.Message.ChunkRequest;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies another replica's state when the log no longer reaches back far enough. Until the copy is
 * committed the replica keeps its own log and state, so one that merely lags never becomes blank.
 */
public final class SnapshotReceiver {
  private static final long RESEND_MILLIS = 300;
  private static final long GIVE_UP_MILLIS = 5_000;

  /**
   * A snapshot that the application could not store, as on a full disk, is unlikely to fit a moment
   * later. The next one waits this many times as long as the attempt took, within these limits.
   */
  private static final int REST_FACTOR = 4;

  private static final long SHORTEST_REST_MILLIS = 2_000;
  private static final long LONGEST_REST_MILLIS = 600_000;

  private enum Step {
    AWAITING_CHUNK,
    WRITING,
    AWAITING_APPLICATION,
    COMMITTING
  }

  private final class Transfer {
    final NodeId donor;
    final long logLength;
    final long id = local.environment().random().nextLong();
    final long startedAt = local.awake().now();
    Step step = Step.AWAITING_CHUNK;
    long snapshot;
    long chunk;
    long progressAt = startedAt;
    final Silence sinceRequest;
    final Silence sinceProgress;
    Checkpoint checkpoint = Checkpoint.ORIGIN;
    @Nullable Restore restore;

    /** The next chunk travels while this one is written, and may have to wait here. */
    @Nullable Chunk early;

    Transfer(NodeId donor, long logLength) {
      this.donor = donor;
      this.logLength = logLength;
      sinceRequest = new Silence(local, donor);
      sinceProgress = new Silence(local, donor);
    }

    /** The more has been copied, the longer it is worth waiting for the donor. */
    boolean hasStalled(long leastMillis) {
      long investedMillis = progressAt - startedAt;
      return sinceProgress.exceeds(
          Math.clamp(investedMillis, leastMillis, SnapshotDonor.IDLE_MILLIS));
    }
  }

  private final Local local;
  private final Application application;
  private final Deliverer deliverer;
  private final Consumer<Checkpoint> installed;

  private @Nullable Transfer transfer;
  private @Nullable NodeId lastDonor;
  private long restingUntil = Long.MIN_VALUE;

  public SnapshotReceiver(
      Local local, Application application, Deliverer deliverer, Consumer<Checkpoint> installed) {
    this.local = local;
    this.application = application;
    this.deliverer = deliverer;
    this.installed = installed;
  }

  public boolean isActive() {
    return transfer != null;
  }

  /** Whether the application's state is being replaced, after which the log will be. */
  public boolean isCommitting() {
    return transfer != null && transfer.step == Step.COMMITTING;
  }

  /**
   * Returns the place of the snapshot being received, or 0. Until its first chunk has come, which
   * can take long, that is about where the log ended when it was asked for.
   */
  public long snapshotIndex() {
    if (transfer == null) {
      return 0;
    }
    return transfer.checkpoint.index() > 0 ? transfer.checkpoint.index() : transfer.logLength;
  }

  /**
   * Starts a transfer, unless one is under way or the node has no slot free for it.
   *
   * @param logLength how far the group's log is known to go, which hints at the size of its state
   */
  public void start(List<NodeId> donors, long logLength) {
    List<NodeId> trusted =
        donors.stream()
            .filter(donor -> !donor.equals(local.self()))
            .filter(local.suspicions()::trusts)
            .toList();
    if (transfer == null
        && local.awake().now() >= restingUntil
        && !local.outranked().awaitsCopy()
        && !trusted.isEmpty()
        && local.environment().transferSlots().tryTake(logLength)) {
      // A donor that has just failed to help is asked again only if there is no other.
      lastDonor = trusted.get(trusted.size() > 1 && trusted.getFirst().equals(lastDonor) ? 1 : 0);
      transfer = new Transfer(lastDonor, logLength);
      ask(transfer, 0);
    }
  }

  public void onChunk(Chunk chunk) {
    Transfer current = transfer;
    if (current == null || chunk.transfer() != current.id) {
      return;
    }
    if (current.step == Step.AWAITING_CHUNK && chunk.chunk() == current.chunk) {
      take(current, chunk);
    } else if (current.step == Step.WRITING && chunk.chunk() == current.chunk + 1) {
      current.early = chunk;
    }
  }

  private void take(Transfer current, Chunk chunk) {
    if (current.chunk > 0 && chunk.snapshot() != current.snapshot) {
      abandon();
      return;
    }
    current.snapshot = chunk.snapshot();
    byte[] bytes = chunk.bytes();
    if (bytes == null) {
      current.step = Step.AWAITING_APPLICATION;
      return;
    }
    current.step = Step.WRITING;
    ask(current, current.chunk + 1);
    if (current.restore != null) {
      local.await(current.restore.write(bytes), _ -> written(current), _ -> failed(current));
    } else {
      current.checkpoint = Checkpoint.decode(bytes);
      local.await(
          application.restore(current.checkpoint),
          restore -> begun(current, restore),
          _ -> failed(current));
    }
  }

  private void begun(Transfer current, Restore restore) {
    if (current == transfer) {
      current.restore = restore;
      written(current);
    } else {
      restore.abandon();
    }
  }

  private void written(Transfer current) {
    if (current == transfer) {
      current.step = Step.AWAITING_CHUNK;
      current.chunk++;
      current.progressAt = local.awake().now();
      current.sinceProgress.restart();
      current.sinceRequest.restart();
      Chunk early = current.early;
      current.early = null;
      if (early != null) {
        take(current, early);
      }
    }
  }

  private void failed(Transfer current) {
    if (current == transfer) {
      long restMillis = REST_FACTOR * local.awake().since(current.startedAt);
      restingUntil =
          local.awake().now() + Math.clamp(restMillis, SHORTEST_REST_MILLIS, LONGEST_REST_MILLIS);
      abandon();
    }
  }

  /** Ends the transfer under way as one that did not fit, unless it is too late for that. */
  public void postpone() {
    if (transfer != null && !isCommitting()) {
      failed(transfer);
    }
  }

  private void ask(Transfer current, long chunk) {
    current.sinceRequest.restart();
    local.send(current.donor, new ChunkRequest(current.id, chunk));
  }

  public void step() {
    Transfer current = transfer;
    if (current == null || current.step == Step.COMMITTING) {
      return;
    }
    if (current.restore != null
        && !(isAhead(current.checkpoint) && local.outranked().mayInstall(current.checkpoint))) {
      abandon();
    } else if (current.step == Step.AWAITING_APPLICATION
        && hasDeliveredOwnPartOf(current.checkpoint)
        && deliverer.pause()) {
      commit(current);
    } else if (current.step == Step.AWAITING_CHUNK) {
      if (current.hasStalled(GIVE_UP_MILLIS)) {
        abandon();
      } else if (current.sinceRequest.exceeds(RESEND_MILLIS)) {
        ask(current, current.chunk);
      }
    } else if (current.step == Step.WRITING
        && current.sinceRequest.exceeds(SnapshotDonor.IDLE_MILLIS / 3)) {
      // The donor has gone on to the next chunk, and takes this only as a sign of life.
      ask(current, current.chunk);
    }
  }

  /** Moves on to another donor sooner than the timeout would, if the detector has lost this one. */
  public void tick() {
    if (transfer != null
        && transfer.step == Step.AWAITING_CHUNK
        && !local.suspicions().trusts(transfer.donor)
        && transfer.hasStalled(2 * RESEND_MILLIS)) {
      abandon();
    }
  }

  /**
   * Installing discards the log. That loses nothing if the log lacks the snapshot's last entry:
   * then it is either shorter, or goes on with entries that contradict a stable one.
   */
  private boolean isAhead(Checkpoint checkpoint) {
    LogOutline log = local.log().outline();
    Mark mark = Mark.of(checkpoint);
    return mark.isAfter(log.markAt(log.stable())) && !log.holds(mark);
  }

  /**
   * Delivering an entry may make what no snapshot has: this node's copy of a {@linkplain
   * io.viewq.group.Split child}. The child is on a majority of disks only if all that hold the
   * entry deliver it.
   */
  private boolean hasDeliveredOwnPartOf(Checkpoint snapshot) {
    long shared = local.log().outline().commonPrefix(LogOutline.of(snapshot));
    local.log().stabilize(shared);
    return deliverer.delivered().index() >= local.log().stable();
  }

  /** A commit mostly waits for a flush, which many can share, so the next copy begins meanwhile. */
  private void commit(Transfer current) {
    current.step = Step.COMMITTING;
    local.environment().transferSlots().giveBack(current.logLength);
    local.await(
        Invariant.present(current.restore).commit(),
        _ -> {
          finish();
          installed.accept(current.checkpoint);
        },
        failure -> {
          throw new IllegalStateException("a snapshot could not be installed", failure);
        });
  }

  /** Drops the transfer under way, if any. It must not be committing. */
  public void abandon() {
    Invariant.check(!isCommitting(), "a commit cannot be abandoned");
    if (transfer != null) {
      if (transfer.restore != null) {
        transfer.restore.abandon();
      }
      local.environment().transferSlots().giveBack(transfer.logLength);
      finish();
    }
  }

  private void finish() {
    transfer = null;
    deliverer.resume();
  }
}
