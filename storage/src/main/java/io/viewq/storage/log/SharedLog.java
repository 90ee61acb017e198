package io.viewq.storage.log;

import io.viewq.group.Journal;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.DiskFullException;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The node's log. One batch at a time is written and synced, while the next gathers all that the
 * groups write meanwhile: an idle disk syncs at once, a busy one serves more with each sync, and no
 * timer is involved.
 *
 * <p>Unless it says otherwise, a method is for the ordering thread alone.
 */
public final class SharedLog {
  /** Where in the data directory the log lives. */
  public static final String DIRECTORY = "log";

  /** How often to look for segments to trim, and to try a full disk again. */
  private static final int CHORES_MILLIS = 20;

  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final LogHost host;
  private final LogSetup.SyncListener listener;
  private final LogLimits limits;
  private final SegmentChain chain;
  private final LogIndex index;
  private final Trimmer trimmer;
  private final LogRetention retention;
  private final long syncsFound;
  private final WriteQueue queue = new WriteQueue();
  private final BatchWriter writer = new BatchWriter();
  private final NavigableMap<Integer, GroupJournal> journals = new TreeMap<>();
  private long droppedJournals;

  private BooleanSupplier mayBeginBatch = () -> true;
  private boolean writing;
  private boolean callingBack;
  private long choresMillis = Long.MIN_VALUE;

  /** The number of a batch that is to be written even if there is no record for it. */
  private long demandedBatch;

  /** The mark up to which records have been handed to the writer. */
  private long handedMark;

  /** When the first record after {@link #handedMark} was noticed. */
  private long gatheringSinceMillis = NOT_WAITING;

  private volatile long waitingSinceMillis = NOT_WAITING;
  private volatile long pendingBytes;
  private volatile long sizeBytes;
  private volatile long syncs;
  private volatile long bytesWritten;
  private volatile long checkpointBegunAtBytes;
  private volatile long unsavedBytes;
  private volatile boolean outOfSpace;
  private volatile boolean diskLow;
  private volatile boolean crowded;

  SharedLog(LogSetup setup, SegmentChain chain, LogIndex index, long syncs) {
    this.host = setup.host();
    this.listener = setup.listener();
    this.limits = setup.limits();
    this.chain = chain;
    this.index = index;
    this.syncs = syncs;
    this.syncsFound = syncs - 1;
    this.trimmer = new Trimmer(chain, journals.values(), limits);
    this.retention = new LogRetention(chain, limits);
    this.sizeBytes = chain.sizeBytes();
    // Otherwise a node that restarts often would never reach a checkpoint.
    this.bytesWritten = chain.sizeBytes() - chain.newest().sizeBytes();
    index
        .groups()
        .forEach(group -> journals.put(group.group(), new GroupJournal(group, queue, host)));
  }

  /**
   * Sets what is asked before each batch. If it says no, the host must soon {@link #commit} again.
   */
  public void setPace(BooleanSupplier mayBeginBatch) {
    this.mayBeginBatch = mayBeginBatch;
  }

  /** Returns a group's journal, the same one each time. */
  public Journal journal(int group) {
    return journals.computeIfAbsent(group, _ -> new GroupJournal(index.of(group), queue, host));
  }

  /** Returns the groups that have a journal. */
  public SortedSet<Integer> groups() {
    return new TreeSet<>(journals.keySet());
  }

  /** Returns a number that grows whenever {@link #groups} changes. */
  public long groupChanges() {
    return journals.size() + 2 * droppedJournals;
  }

  /**
   * Discards a group's journal, which its replica must have stopped using, and calls back once that
   * is durable. From then on {@link #journal} would give an empty one. Until then its entries are
   * kept, so a crash leaves all of it or none.
   */
  public void drop(int group, Runnable dropped) {
    GroupJournal journal = journals.get(group);
    if (journal != null) {
      journal.drop();
    }
    queue.await(
        () -> {
          journals.remove(group);
          droppedJournals++;
          dropped.run();
        });
  }

  /**
   * Starts to write what the journals have gathered, unless a write is under way. The host calls it
   * at the end of each turn of its loop, ticks included; it is cheap when there is nothing to do.
   */
  public void commit() {
    long nowMillis = host.clock().monotonicMillis();
    boolean choresDue = nowMillis >= choresMillis;
    boolean isDemanded = !writing && syncs < demandedBatch;
    if (queue.mark() > handedMark || isDemanded) {
      gatheringSinceMillis = Math.min(gatheringSinceMillis, nowMillis);
      waitingSinceMillis = Math.min(waitingSinceMillis, nowMillis);
    }
    pendingBytes = queue.sizeBytes();
    boolean mayWrite = !outOfSpace || choresDue;
    if (!writing
        && (queue.sizeBytes() > 0 || isDemanded)
        && mayWrite
        && mayBeginBatch.getAsBoolean()) {
      chain.placeFor(BatchHeader.batchBytes(queue.sizeBytes())).ifPresent(this::startBatch);
    }
    if (!callingBack && queue.canCallBack()) {
      callingBack = true;
      host.ordering()
          .execute(
              () -> {
                callingBack = false;
                queue.callBack();
              });
    }
    if (choresDue) {
      choresMillis = nowMillis + CHORES_MILLIS;
      if (trimmer.trim(isSpaceShort())) {
        retention.fellShort(nowMillis);
      }
      crowded = retention.isOverdrawn(nowMillis) && trimmer.isOldestWanted();
      chain.maintain();
      sizeBytes = chain.sizeBytes();
      // Counting takes long in a large log, and matters only where space is short.
      unsavedBytes =
          isSpaceShort()
              ? journals.values().stream().mapToLong(GroupJournal::unsavedBytes).sum()
              : 0;
    }
  }

  /**
   * Tries the disk with one more batch, which may be empty. Returns what {@link #syncs} will be
   * once that is durable.
   */
  public long demandSync() {
    demandedBatch = syncs + (writing ? 2 : 1);
    return demandedBatch;
  }

  private void startBatch(Segment segment) {
    List<LogRecord> records = queue.records();
    if (segment.isEmpty()) {
      records = Stream.concat(index.summary().stream(), records.stream()).toList();
    }
    Batch batch = new Batch(syncs + 1, segment, segment.end(), records);
    writing = true;
    handedMark = queue.mark();
    gatheringSinceMillis = NOT_WAITING;
    host.writer().execute(() -> write(batch));
  }

  /** On the writer. The sync is a task of its own so that a simulated crash can come between. */
  private void write(Batch batch) {
    try {
      List<PlacedRecord> placed = writer.write(batch);
      host.writer().execute(() -> sync(batch, placed));
    } catch (DiskFullException _) {
      host.ordering().execute(this::foundDiskFull);
    } catch (IOException e) {
      host.failed().accept(e);
    }
  }

  /** On the writer. A failed sync is never retried: the kernel may have dropped the pages. */
  private void sync(Batch batch, List<PlacedRecord> placed) {
    try {
      batch.segment().file().sync();
      listener.synced(batch.number());
      host.ordering().execute(() -> synced(batch, placed));
    } catch (IOException e) {
      host.failed().accept(e);
    }
  }

  /** The records are still in the queue, so a later batch takes them again. */
  private void foundDiskFull() {
    writing = false;
    outOfSpace = true;
  }

  private void synced(Batch batch, List<PlacedRecord> placed) {
    for (PlacedRecord record : placed) {
      index.apply(batch.segment(), record);
    }
    int batchBytes = BatchHeader.batchBytes(batch.bodyBytes());
    chain.batchSynced(batch.segment(), batchBytes);
    bytesWritten = bytesWritten() + batchBytes;
    syncs = batch.number();
    writing = false;
    outOfSpace = false;
    waitingSinceMillis = gatheringSinceMillis;
    queue.syncedTo(handedMark);
    queue.callBack();
  }

  /**
   * Returns whether enough has been written since {@link #checkpointBegun} that the host should
   * write back every group's state, make the store durable and tell the replicas.
   */
  public boolean isCheckpointDue() {
    return bytesSinceCheckpoint()
        >= (isSpaceShort()
            ? Math.min(limits.segmentBytes(), limits.checkpointBytes())
            : limits.checkpointBytes());
  }

  public void checkpointBegun() {
    checkpointBegunAtBytes = bytesWritten;
  }

  /**
   * Returns how much has been logged that the store has not begun to save. A checkpoint covers only
   * what has been applied, so where applying lags this is more than came since. For any thread.
   */
  public long bytesOwedToStore() {
    return Math.max(bytesSinceCheckpoint(), unsavedBytes - limits.checkpointBytes());
  }

  private long bytesSinceCheckpoint() {
    long begunAtBytes = checkpointBegunAtBytes;
    return bytesWritten - begunAtBytes;
  }

  /** Rises by the size of each batch. For any thread. */
  public long bytesWritten() {
    return bytesWritten;
  }

  /** Stops the node on proof that the log has lost batches, as damage would. For any thread. */
  public void foundOld(String why) {
    host.failed().accept(new DamageException(why));
  }

  /** Sets whether the log should give back all the space that it can. For any thread. */
  public void setDiskLow(boolean low) {
    diskLow = low;
  }

  private boolean isSpaceShort() {
    return diskLow || outOfSpace;
  }

  /** Returns how long the oldest write that is not synced has waited, or 0. For any thread. */
  public long oldestWaitMillis() {
    long sinceMillis = waitingSinceMillis;
    return sinceMillis == NOT_WAITING ? 0 : host.clock().monotonicMillis() - sinceMillis;
  }

  /** Returns how much is written but not synced, as of the last commit. For any thread. */
  public long pendingBytes() {
    return pendingBytes;
  }

  /** Returns the size of the log's files. For any thread. */
  public long sizeBytes() {
    return sizeBytes;
  }

  /** Returns how many batches have ever been synced. For any thread. */
  public long syncs() {
    return syncs;
  }

  /** Returns how many had been synced before the empty one with which this process began. */
  public long syncsFound() {
    return syncsFound;
  }

  /**
   * Returns whether bulk work should wait, because the log would otherwise soon have to drop
   * entries that a replica needs to catch up. For any thread.
   */
  public boolean isCrowded() {
    return crowded;
  }

  /** Has what those groups' replicas want be kept up to the hard cap, but never crowd the log. */
  public void forgoReprieveIn(Set<Integer> groups) {
    trimmer.forgoReprieveIn(groups);
  }

  /**
   * Sets whether every replica says which entries it wants. The log then reuses its oldest segment
   * rather than grow towards its soft budget, which is for those that are absent.
   */
  public void setAllPresent(boolean allPresent) {
    trimmer.setAllPresent(allPresent);
  }

  /** Returns whether writes are waiting for disk space. For any thread. */
  public boolean isOutOfSpace() {
    return outOfSpace;
  }
}
