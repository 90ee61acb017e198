package io.viewq.group.copy;

import io.viewq.group.Journal;
import io.viewq.group.log.GroupLog;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The stable part of a replica's or a copy's log, which is all that a {@link Copy} may take. */
public record StableLog(GroupLog log, Journal journal) {
  /** Returns the last stable entry. */
  public Mark end() {
    return log.outline().markAt(log.stable());
  }

  /** Returns the oldest entry whose successors can still be read. */
  public Mark floor() {
    LogOutline outline = log.outline();
    return outline.markAt(Math.min(outline.floor(), log.stable()));
  }

  /** Returns the mark at an index from the {@link #floor} to the {@link #end}. */
  public Mark markAt(long index) {
    return log.outline().markAt(index);
  }

  /**
   * Whether {@link #read} gives all the stable entries that follow that stable one. There may be
   * none, since another replica may have learned sooner that it is stable.
   */
  public boolean continues(Mark mark) {
    return mark.index() > 0
        && mark.index() >= floor().index()
        && markAt(mark.index()).epoch().equals(mark.epoch());
  }

  /**
   * Reads the stable entries after a mark that this log {@link #continues}, until they reach that
   * size. It gives fewer if the log is trimmed or replaced meanwhile, and may call back at once.
   */
  public void read(Mark after, int maxBytes, Consumer<List<byte[]>> done) {
    gather(after, log.stable(), maxBytes, new ArrayList<>(), done);
  }

  private void gather(
      Mark after, long toIndex, long maxBytes, List<byte[]> entries, Consumer<List<byte[]>> done) {
    long next = after.index() + entries.size() + 1;
    long leftBytes = maxBytes - entries.stream().mapToLong(entry -> entry.length).sum();
    if (next > Math.min(toIndex, log.stable()) || leftBytes <= 0 || !continues(after)) {
      done.accept(entries);
    } else if (log.isInMemory(next)) {
      for (; next <= Math.min(toIndex, log.stable()) && leftBytes > 0; next++) {
        entries.add(log.entry(next).bytes());
        leftBytes -= entries.getLast().length;
      }
      done.accept(entries);
    } else {
      journal.read(
          next,
          toIndex,
          (int) leftBytes,
          read -> {
            entries.addAll(read);
            gather(after, read.isEmpty() ? 0 : toIndex, maxBytes, entries, done);
          });
    }
  }
}
