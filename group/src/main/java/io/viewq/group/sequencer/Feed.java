package io.viewq.group.sequencer;

import io.viewq.group.Epoch;
import io.viewq.group.local.Local;
import io.viewq.group.log.Entry;
import io.viewq.group.log.GroupLog;
import io.viewq.group.log.LogOutline;
import io.viewq.group.message.Message;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** Streams the sequencer's log to one other replica, a window at a time, from memory or disk. */
final class Feed {
  /** The state is smaller than the whole log that led to it, and quicker to copy than to redo. */
  private static final long LONGEST_REPLAY_ENTRIES = 5_000;

  /**
   * Redoing a log passes through every state that the group has had, and some may not fit. It also
   * costs several times what copying does, and a wiped node would do it for all groups at once.
   */
  private static final long LONGEST_REPLAY_BYTES = 1 << 20;

  private record Batch(long lastIndex, int bytes) {}

  private final Local local;
  private final GroupLog log;
  private final Epoch epoch;
  private final ReplicaProgress replica;
  private final ReplayPace pace;
  private final Deque<Batch> unacknowledged = new ArrayDeque<>();

  // Made ahead: the first run of a lambda would cost the sequencer its compiled code.
  private final Consumer<List<Entry>> onRead = this::onRead;

  private long resumedAfter;
  private long next;
  private long unacknowledgedBytes;
  private List<Entry> readAhead = List.of();
  private boolean reading;
  private long readingFrom;
  private boolean needsSnapshot;
  private long snapshotIndex;

  /** Mismatches from before this round are about appends that a rewind has already replaced. */
  private long rewoundInRound;

  private long sentStable;
  private long awaitedIndex;
  private long sparedIndex;
  private boolean owesNews = true;

  Feed(Local local, Epoch epoch, ReplicaProgress replica, long common) {
    this.local = local;
    this.log = local.log();
    this.epoch = epoch;
    this.replica = replica;
    pace = new ReplayPace(log.last());
    // From the log's end, the replica's mismatch leads to a snapshot.
    resumedAfter = common == 0 && isTooLongToRedo() ? log.last() : common;
    next = resumedAfter + 1;
  }

  ReplicaProgress replica() {
    return replica;
  }

  /** Returns the index after which this replica still needs the log. */
  long wantedIndex() {
    if (!replica.hasAnswered()) {
      return 0; // It may be in the middle of a snapshot from an earlier epoch.
    }
    if (needsSnapshot) {
      return snapshotIndex != 0 ? snapshotIndex : log.stable();
    }
    return unacknowledged.isEmpty() ? next - 1 : Math.max(replica.match(), resumedAfter);
  }

  /** Has the next {@link #send} send something, even if there are no entries for it. */
  void poke() {
    owesNews = true;
  }

  /** Notes that the replica waits for this entry, and must hear at once when it is stable. */
  void awaits(long index) {
    awaitedIndex = Math.max(awaitedIndex, index);
  }

  /** Sets what the next appends say of {@link Quorums#sparedIndex}. */
  void spare(long index) {
    sparedIndex = index;
  }

  /** Runs the timers. {@code isShort} says that the replicas in step are no majority. */
  void tick(boolean isShort) {
    pace.tick(log.last(), log.isInMemory(next) ? 0 : log.last() - next + 1, isShort);
    // News of stability that was not urgent, and found no entries to travel with.
    owesNews |= sentStable < Math.min(log.stable(), next - 1);
  }

  void acknowledged() {
    needsSnapshot &= replica.match() < next - 1;
    while (!unacknowledged.isEmpty() && unacknowledged.element().lastIndex <= replica.match()) {
      unacknowledgedBytes -= unacknowledged.remove().bytes;
    }
  }

  /** Goes back to where the replica's log leaves this one, and returns false if that is gone. */
  boolean rewind(Message.Mismatch mismatch, Rounds rounds) {
    snapshotIndex = mismatch.snapshotIndex();
    if (mismatch.ack().round() >= rewoundInRound || needsSnapshot) {
      long common = log.outline().resumePoint(mismatch.log());
      needsSnapshot = common == LogOutline.UNKNOWN || (common == 0 && isTooLongToRedo());
      next = needsSnapshot ? log.last() + 1 : common + 1;
      resumedAfter = next - 1;
      unacknowledged.clear();
      unacknowledgedBytes = 0;
      readAhead = List.of();
      rewoundInRound = rounds.advance();
      owesNews |= !needsSnapshot;
    }
    return !needsSnapshot;
  }

  private boolean isTooLongToRedo() {
    return log.stable() > LONGEST_REPLAY_ENTRIES
        || local.environment().journal().sizeBytes() > LONGEST_REPLAY_BYTES;
  }

  void send(long round, long wantedIndex) {
    if (next - 1 < log.outline().floor()) {
      // The log was trimmed under this feed. The replica's mismatch will say what it needs.
      next = log.last() + 1;
      readAhead = List.of();
    }
    for (List<Entry> batch = nextBatch(); !batch.isEmpty(); batch = nextBatch()) {
      append(batch, round, wantedIndex);
    }
    if (owesNews || sentStable < Math.min(log.stable(), Math.min(awaitedIndex, next - 1))) {
      append(List.of(), round, wantedIndex);
    }
  }

  private List<Entry> nextBatch() {
    if (next > log.last() || needsSnapshot || unacknowledgedBytes >= local.tuning().windowBytes()) {
      return List.of();
    }
    if (!readAhead.isEmpty()) {
      // The link had room when the read began. Were all feeds to keep a batch until it has room
      // again, they would fill the heap.
      return readAhead;
    }
    boolean hasRoom = local.environment().transport().hasRoom(replica.node());
    if (log.isInMemory(next)) {
      boolean isLittle =
          unacknowledgedBytes + log.bytesAfter(next - 1) <= local.tuning().trickleBytes();
      return hasRoom || isLittle ? log.batchFrom(next) : List.of();
    }
    if (hasRoom && !reading && pace.allowsRead()) {
      readingFrom = next;
      reading = log.tryToRead(next, local.memory().peerReads(), onRead);
    }
    return List.of();
  }

  private void onRead(List<Entry> entries) {
    reading = false;
    pace.read(entries.size());
    readAhead = readingFrom == next ? entries : List.of();
  }

  private void append(List<Entry> entries, long round, long wantedIndex) {
    local.send(
        replica.node(),
        new Message.Append(
            epoch,
            round,
            log.outline().markAt(next - 1),
            entries,
            log.stable(),
            wantedIndex,
            sparedIndex,
            local.groupClock().times()));
    sentStable = log.stable();
    owesNews = false;
    if (!entries.isEmpty()) {
      int bytes = GroupLog.sizeOf(entries);
      next += entries.size();
      readAhead = List.of();
      unacknowledged.add(new Batch(next - 1, bytes));
      unacknowledgedBytes += bytes;
    }
  }
}
