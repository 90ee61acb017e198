package io.viewq.storage.log;

import io.viewq.group.Invariant;
import io.viewq.group.Journal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One group's share of the log: its synced part, plus the writes that are on their way. */
final class GroupJournal implements Journal {
  /** A write, not yet synced, after which the synced entries from that index on no longer count. */
  private record Discard(long mark, long fromIndex) {}

  private final GroupIndex synced;
  private final WriteQueue queue;
  private final JournalReader reader;
  private final Optional<byte[]> recoveredState;
  private final Deque<Discard> discards = new ArrayDeque<>();

  private long firstIndex;
  private long lastIndex;
  private long lastEntryMark;
  private long restartMark;
  private long savedIndex;
  private long wantedIndex;
  private boolean carrying;
  private long markBeforeCarrying;

  GroupJournal(GroupIndex synced, WriteQueue queue, LogHost host) {
    this.synced = synced;
    this.queue = queue;
    this.reader = new JournalReader(synced, host);
    this.recoveredState = synced.state();
    this.firstIndex = synced.firstIndex();
    this.lastIndex = synced.lastIndex();
  }

  @Override
  public long firstIndex() {
    return firstIndex;
  }

  @Override
  public long lastIndex() {
    return lastIndex;
  }

  @Override
  public long sizeBytes() {
    return synced.sizeBytes();
  }

  @Override
  public Optional<byte[]> recoveredState() {
    return recoveredState;
  }

  @Override
  public Iterator<byte[]> replay(long fromIndex) {
    return reader.replay(fromIndex);
  }

  @Override
  public void append(long index, byte[] entry) {
    Invariant.check(index >= firstIndex && index <= lastIndex + 1, "an entry is out of place");
    lastEntryMark = queue.add(LogRecord.entry(synced.group(), index, entry));
    if (index <= lastIndex) {
      discard(index);
    }
    lastIndex = index;
  }

  @Override
  public void restartAt(long nextIndex) {
    Invariant.check(nextIndex >= 1, "indexes begin at 1");
    lastEntryMark = queue.add(LogRecord.restart(synced.group(), nextIndex));
    discard(1);
    restartMark = lastEntryMark;
    firstIndex = nextIndex;
    lastIndex = nextIndex - 1;
  }

  private void discard(long fromIndex) {
    forgetSyncedDiscards();
    discards.add(new Discard(lastEntryMark, fromIndex));
    reader.discarded(fromIndex);
  }

  private void forgetSyncedDiscards() {
    discards.removeIf(discard -> queue.isSynced(discard.mark()));
  }

  @Override
  public void saveState(byte[] state) {
    queue.add(LogRecord.state(synced.group(), state));
  }

  @Override
  public void sync(Runnable done) {
    queue.await(done);
  }

  @Override
  public void read(long fromIndex, long toIndex, int maxBytes, Consumer<List<byte[]>> entries) {
    forgetSyncedDiscards();
    long readableIndex = fromIndex < firstIndex ? 0 : Math.min(toIndex, synced.lastIndex());
    for (Discard discard : discards) {
      readableIndex = Math.min(readableIndex, discard.fromIndex() - 1);
    }
    reader.read(fromIndex, readableIndex, maxBytes, entries);
  }

  @Override
  public void release(long savedIndex, long wantedIndex) {
    this.savedIndex = savedIndex;
    this.wantedIndex = wantedIndex;
  }

  /** Estimates the size of the synced entries that the store has yet to save. */
  long unsavedBytes() {
    return synced.bytesAfter(savedIndex);
  }

  /** Discards everything. Nothing more may be written, so nothing is carried forward either. */
  void drop() {
    lastEntryMark = queue.add(LogRecord.drop(synced.group()));
    reader.cancelAll();
    carrying = true;
  }

  GroupIndex synced() {
    return synced;
  }

  /** Forgets the oldest segment's entries, even any that a write on its way will put back. */
  void trim(Segment oldest) {
    synced.trim(oldest);
    if (queue.isSynced(restartMark)) {
      firstIndex = Math.clamp(synced.firstIndex(), firstIndex, lastIndex + 1);
    }
  }

  /**
   * Whether another replica is known to need an entry of that segment, and can still go on from it.
   * A group without a sequencer wants all its entries, on the mere chance, which does not count.
   */
  boolean isWantedIn(Segment segment) {
    return wantedIndex > 0
        && wantedIndex + 1 >= firstIndex
        && synced.needs(segment, wantedIndex + 1);
  }

  /** Returns the oldest index that trimming must spare. */
  long keptIndex(boolean sparingWanted) {
    return 1 + (sparingWanted ? Math.min(savedIndex, wantedIndex) : savedIndex);
  }

  /**
   * Writes the entries from an index on again, at the log's end, unless the group writes meanwhile.
   * Writing the first discards the old copies of all, which is safe only because they go into one
   * batch.
   */
  void carryForward(long keptIndex) {
    if (beginCarrying()) {
      long fromIndex = Math.max(keptIndex, synced.firstIndex());
      readToCarry(
          fromIndex,
          Long.MAX_VALUE,
          entries -> {
            Invariant.check(
                fromIndex + entries.size() == lastIndex + 1, "entries were left behind");
            for (int i = 0; i < entries.size(); i++) {
              lastEntryMark =
                  queue.add(LogRecord.entry(synced.group(), fromIndex + i, entries.get(i)));
            }
            carrying = false;
          });
    }
  }

  /** The same for more entries than memory should hold at once. */
  void carryForwardInParts(long keptIndex, int partBytes) {
    if (beginCarrying()) {
      copyPart(Math.max(keptIndex, synced.firstIndex()), partBytes);
    }
  }

  private void copyPart(long fromIndex, int partBytes) {
    readToCarry(
        fromIndex,
        partBytes,
        entries -> {
          for (int i = 0; i < entries.size(); i++) {
            queue.add(LogRecord.copy(synced.group(), fromIndex + i, entries.get(i)));
          }
          long nextIndex = fromIndex + entries.size();
          if (nextIndex > lastIndex) {
            lastEntryMark = queue.add(LogRecord.copied(synced.group(), lastIndex));
            carrying = false;
          } else {
            queue.await(() -> copyPart(nextIndex, partBytes));
          }
        });
  }

  private boolean beginCarrying() {
    if (carrying || !queue.isSynced(lastEntryMark)) {
      return false;
    }
    carrying = true;
    markBeforeCarrying = lastEntryMark;
    return true;
  }

  /** Gives the carrying up if the group has written, or the entries have been trimmed. */
  private void readToCarry(long fromIndex, long maxBytes, Consumer<List<byte[]>> carry) {
    reader.read(
        fromIndex,
        markBeforeCarrying == lastEntryMark ? lastIndex : 0,
        maxBytes,
        entries -> {
          if (markBeforeCarrying == lastEntryMark && fromIndex >= synced.firstIndex()) {
            carry.accept(entries);
          } else {
            carrying = false;
          }
        });
  }
}
