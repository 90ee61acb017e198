package io.viewq.storage.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The writes that are not yet synced, and those who wait for them. The replicas' windows bound it:
 * a replica acknowledges only what is synced, and is sent little beyond what it has acknowledged.
 *
 * <p>A <i>mark</i> counts the records added since start-up, and so stands for all of those.
 */
final class WriteQueue {
  private record Waiter(long mark, Runnable synced) {}

  private final List<LogRecord> records = new ArrayList<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long syncedMark;
  private long sizeBytes;

  /** Returns the record's mark. */
  long add(LogRecord record) {
    records.add(record);
    sizeBytes += record.sizeBytes();
    return mark();
  }

  long mark() {
    return syncedMark + records.size();
  }

  boolean isSynced(long mark) {
    return mark <= syncedMark;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Returns a copy of the records. They stay here until they are synced. */
  List<LogRecord> records() {
    return List.copyOf(records);
  }

  void syncedTo(long mark) {
    List<LogRecord> synced = records.subList(0, (int) (mark - syncedMark));
    for (LogRecord record : synced) {
      sizeBytes -= record.sizeBytes();
    }
    synced.clear();
    syncedMark = mark;
  }

  void await(Runnable synced) {
    waiters.add(new Waiter(mark(), synced));
  }

  boolean canCallBack() {
    return !waiters.isEmpty() && isSynced(waiters.getFirst().mark());
  }

  /** Calls those whose writes are synced. Any that they add wait for the next round. */
  void callBack() {
    for (int left = waiters.size(); left > 0 && canCallBack(); left--) {
      waiters.removeFirst().synced().run();
    }
  }
}
