package io.viewq.group.log;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.Group;
import io.viewq.group.Invariant;
import io.viewq.group.Journal;
import io.viewq.group.MemoryPool;
import io.viewq.group.Tuning;
import io.viewq.group.View;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log: the journal, with its views and its newest entries in memory.
 *
 * <p>An entry leaves memory only once it is stable and synced. So all that can still change is at
 * hand at once, and all that must be read from disk can no longer change.
 */
public final class GroupLog {
  private final Journal journal;
  private final Tuning tuning;
  private final MemoryPool.Account memory;
  private final List<View> views = new ArrayList<>();
  private Consumer<Entry> onStable = _ -> {};

  private LogTail tail;
  private long stable;
  private long synced;
  private long lastTimeMillis;
  private long deliveredTimeMillis;
  private long undeliveredBytes;
  private boolean refusesEntries;
  private boolean unsynced;

  /** Counts the times that entries were discarded, which voids syncs that were under way. */
  private long truncations;

  /** Recovers the log that goes on from the application's checkpoint. */
  public GroupLog(Journal journal, Tuning tuning, MemoryPool.Account memory, Checkpoint saved) {
    this.journal = journal;
    this.tuning = tuning;
    this.memory = memory;
    if (journal.firstIndex() > saved.index() + 1) {
      throw new IllegalArgumentException(
          "the log starts at %d, but the state ends at %d"
              .formatted(journal.firstIndex(), saved.index()));
    }
    tail = startAt(saved);
    if (!replay(Mark.of(saved))) {
      journal.restartAt(saved.index() + 1);
    }
  }

  /** Fails if the application saved a snapshot, or entries, that the journal had not yet seen. */
  private boolean replay(Mark saved) {
    if (journal.lastIndex() < saved.index()) {
      return false;
    }
    long index = Math.max(journal.firstIndex(), saved.index());
    for (Iterator<byte[]> entries = journal.replay(index); entries.hasNext(); index++) {
      Entry entry = Entry.decode(entries.next());
      Epoch epoch = entry.stamp().epoch();
      if (index == saved.index() ? !epoch.equals(saved.epoch()) : saved.epoch().isAfter(epoch)) {
        return false;
      }
      if (index > saved.index()) {
        remember(entry);
        synced = index;
        stabilize(entry.stamp().stableIndex());
        evict(0);
      }
    }
    return true;
  }

  private LogTail startAt(Checkpoint checkpoint) {
    views.clear();
    checkpoint.views().forEach(delivered -> views.add(delivered.view()));
    stable = checkpoint.index();
    synced = checkpoint.index();
    lastTimeMillis = checkpoint.timeMillis();
    deliveredTimeMillis = checkpoint.timeMillis();
    undeliveredBytes = 0;
    return new LogTail(checkpoint.index() + 1, memory);
  }

  public static int sizeOf(List<Entry> entries) {
    int bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.size();
    }
    return bytes;
  }

  /** Names who hears of each entry as it becomes stable. */
  public void onStable(Consumer<Entry> listener) {
    onStable = listener;
  }

  public long last() {
    return tail.last();
  }

  public long stable() {
    return stable;
  }

  public long synced() {
    return synced;
  }

  public long lastTimeMillis() {
    return lastTimeMillis;
  }

  public long deliveredTimeMillis() {
    return deliveredTimeMillis;
  }

  public @Nullable View lastView() {
    return views.isEmpty() ? null : views.getLast();
  }

  public @Nullable View stableView() {
    for (int i = views.size() - 1; i >= 0; i--) {
      if (views.get(i).index() <= stable) {
        return views.get(i);
      }
    }
    return null;
  }

  /** Returns all that is known of the log's shape. It is valid until the log next changes. */
  public LogOutline outline() {
    long firstKnown = views.isEmpty() || views.getFirst().id() == 1 ? 0 : views.getFirst().index();
    return new LogOutline(Math.max(journal.firstIndex() - 1, firstKnown), stable, last(), views);
  }

  /** Returns as much of the outline as another replica needs. */
  public LogOutline summary() {
    LogOutline all = outline();
    return new LogOutline(all.floor(), stable, last(), List.copyOf(all.viewsFrom(stable)));
  }

  /** Returns the size of the entries after the index, or the largest long if that is far back. */
  public long bytesAfter(long index) {
    return tail.bytesAfter(index);
  }

  /** Whether the host has no room for more entries. */
  public boolean refusesEntries() {
    return refusesEntries;
  }

  public void setRefusesEntries(boolean refuses) {
    refusesEntries = refuses;
  }

  /** Whether the application is so far behind that the log should stop growing. */
  public boolean isBacklogged() {
    return undeliveredBytes > tuning.backlogBytes() && undeliveredBytes > bytesAfter(stable);
  }

  public void delivered(Entry entry) {
    deliveredTimeMillis = entry.stamp().timeMillis();
    undeliveredBytes = Math.max(0, undeliveredBytes - entry.size());
  }

  /** Returns the entries that are not yet stable. */
  public List<Entry> unstable() {
    return tail.from(stable + 1, Integer.MAX_VALUE);
  }

  public boolean isInMemory(long index) {
    return index >= tail.first();
  }

  /** Returns an entry that is in memory. */
  public Entry entry(long index) {
    return tail.get(index);
  }

  /** Returns one batch of entries, starting with one that is in memory. */
  public List<Entry> batchFrom(long index) {
    return tail.from(index, tuning.batchBytes());
  }

  /**
   * Reads one batch, starting with an entry that has left memory, unless the payer must first wait
   * for its turn. The batch is empty if that entry is gone. How large it is shows only afterwards,
   * so until then the payer is charged for the largest.
   *
   * @return whether the read has begun
   */
  public boolean tryToRead(long index, MemoryPool.Account payer, Consumer<List<Entry>> batch) {
    long mostBytes = (long) tuning.batchBytes() + Group.MAX_MESSAGE_BYTES;
    if (!payer.askFor(mostBytes)) {
      return false;
    }
    payer.take(mostBytes);
    LogTail asked = tail;
    journal.read(
        index,
        tail.first() - 1,
        tuning.batchBytes(),
        read -> {
          batch.accept(tail == asked ? read.stream().map(Entry::decode).toList() : List.of());
          payer.giveBack(mostBytes);
        });
    return true;
  }

  public void append(Entry entry) {
    journal.append(last() + 1, entry.bytes());
    remember(entry);
    unsynced = true;
  }

  private void remember(Entry entry) {
    if (entry instanceof Entry.ViewChange change) {
      Invariant.check(
          change.view().index() == last() + 1, "%s is at index %s", change.view(), last() + 1);
      views.add(change.view());
    }
    tail.add(entry);
    lastTimeMillis = entry.stamp().timeMillis();
    undeliveredBytes += entry.size();
  }

  /**
   * Copies part of another log, in which the entries follow {@code previous}. Entries of this log
   * are discarded only from one that conflicts, so a late copy of an old message undoes nothing.
   *
   * @return false, with nothing changed, if they do not continue this log
   */
  public boolean merge(Mark previous, List<Entry> entries) {
    LogOutline before = outline();
    if (!before.holds(previous)) {
      return false;
    }
    long conflict = firstConflict(previous, entries);
    if (conflict <= stable) {
      // Only an operator's recovery can have dropped a stable entry. A snapshot repairs that.
      Epoch epoch = entries.get((int) (conflict - previous.index() - 1)).stamp().epoch();
      // A late message may begin at the origin, before the oldest view that is still known here.
      boolean isForgotten = before.markAt(conflict).equals(Mark.ORIGIN);
      Invariant.check(
          isForgotten || epoch.era() != before.markAt(stable).epoch().era(),
          "epoch %s contradicts entry %s, but the log is stable up to %s",
          epoch,
          conflict,
          stable);
      return false;
    }
    if (conflict <= last()) {
      truncateFrom(conflict);
    }
    long index = previous.index() + 1;
    for (Entry entry : entries) {
      if (index++ > last()) {
        append(entry);
      }
    }
    return true;
  }

  /** Returns the index from which {@link #merge} would discard entries, or the largest long. */
  public long firstConflict(Mark previous, List<Entry> entries) {
    LogOutline outline = outline();
    if (outline.holds(previous)) {
      long index = previous.index();
      for (Entry entry : entries) {
        if (++index <= last() && !outline.holds(new Mark(entry.stamp().epoch(), index))) {
          return index;
        }
      }
    }
    return Long.MAX_VALUE;
  }

  /** Discards the entries that are not known to be stable. The next append does so on disk. */
  public void dropUnstable() {
    truncateFrom(stable + 1);
  }

  private void truncateFrom(long index) {
    while (last() >= index) {
      undeliveredBytes -= tail.removeLast().size();
    }
    views.removeIf(view -> view.index() >= index);
    synced = Math.min(synced, index - 1);
    truncations++;
  }

  /**
   * Keeps the log, which holds a snapshot's last entry, and delivers only what follows that. The
   * size of what is skipped is unknown, so the backlog is counted anew.
   */
  public void skipTo(Checkpoint checkpoint) {
    deliveredTimeMillis = checkpoint.timeMillis();
    undeliveredBytes = 0;
  }

  /**
   * Discards the log, to go on from a snapshot that is already durable. It counts as synced only
   * with the journal, since only the journal's syncs show later that a disk has gone back to an
   * image.
   */
  public void restartAt(Checkpoint checkpoint) {
    long vouchedFor = Math.min(Math.min(synced, stable), checkpoint.index());
    journal.restartAt(checkpoint.index() + 1);
    tail.removeAll();
    tail = startAt(checkpoint);
    synced = vouchedFor;
    unsynced = true;
    truncations++;
  }

  /** Notes that the entries up to the index are stable. */
  public void stabilize(long index) {
    while (stable < index) {
      Entry entry = tail.get(++stable);
      onStable.accept(entry);
      if (entry instanceof Entry.ViewChange change
          && views.indexOf(change.view()) >= Checkpoint.VIEWS_KEPT) {
        views.removeFirst();
      }
    }
  }

  /** Starts a sync of what was appended since the last call. */
  public void sync() {
    if (unsynced) {
      unsynced = false;
      journal.sync(new Sync());
    }
  }

  // Not a lambda: under the node's compiler flags, making one is a call into the JVM.
  private final class Sync implements Runnable {
    private final long target = last();
    private final long truncationsBefore = truncations;

    @Override
    public void run() {
      if (truncations == truncationsBefore) {
        synced = target;
      }
    }
  }

  /** Frees the entries that nobody needs up to an index, and others while memory is over budget. */
  public void evict(long unneededIndex) {
    long settled = Math.min(stable, synced);
    while (tail.first() <= settled
        && (tail.first() <= unneededIndex
            || bytesAfter(tail.first()) > tuning.tailBytes()
            || memory.isOverdrawn())) {
      tail.removeFirst();
    }
  }
}
