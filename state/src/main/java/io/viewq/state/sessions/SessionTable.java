package io.viewq.state.sessions;

import io.viewq.protocol.wire.OpenSession;
import io.viewq.rows.ChangedSettingException;
import io.viewq.rows.Changes;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.SharedNames;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's sessions and deduplication table. What it answers depends only on the calls of {@link
 * #open}, {@link #remember}, {@link #begin}, {@link #end} and {@link #abort}, never on what is
 * cached or when it was written back. All times are the group's elapsed time, and those of changes
 * never go back.
 */
public final class SessionTable {
  private static final int FORMAT_VERSION = 3;
  private static final Key FORMAT = Key.tagged(KeyTags.FORMAT).build();

  private static final Key FIRST_OF_ERA = Key.tagged(KeyTags.FIRST_OF_ERA).build();

  private final Store store;
  private final RetryWindow window;
  private final RowCache cache;
  private final ResultLog log;
  private final Results results;
  private final Sessions sessions;
  private final RunningOperations running;

  private long writtenBackMillis;

  /** See {@link #endAllBelow}. It is 0, and has no row, until that is called. */
  private long firstOfEra;

  /**
   * Resumes from the store, with the heap for its caches roughly bounded by {@code cacheBytes}.
   *
   * @param namePrefix starts the name of each session, and of no other group's or cluster's
   * @throws IllegalStateException if the store has another format or retry window
   */
  public SessionTable(Store store, String namePrefix, long retryWindowMillis, long cacheBytes) {
    this(store, _ -> namePrefix, new SharedNames(), retryWindowMillis, cacheBytes);
  }

  /**
   * The same, with a prefix for each session's number, since some may be from before a split, and
   * with the names that the tasks use for zones.
   */
  public SessionTable(
      Store store,
      LongFunction<String> namePrefix,
      SharedNames names,
      long retryWindowMillis,
      long cacheBytes) {
    this.store = store;
    this.window = RetryWindow.promising(retryWindowMillis);
    checkFormat(store, window);
    this.cache = new RowCache(store, cacheBytes - resultsShare(cacheBytes));
    this.log = new ResultLog(store, window, resultsShare(cacheBytes));
    this.results = new Results(window, log, cache);
    this.sessions = new Sessions(namePrefix, names, window, cache);
    this.running = new RunningOperations(store);
    this.writtenBackMillis = store.checkpoint().elapsedMillis();
    byte[] first = store.get(Table.ROWS, FIRST_OF_ERA.bytes());
    this.firstOfEra = first == null ? 0 : new RowReader(first).unsigned();
  }

  /** Opens a session that supersedes the worker's last, unless the request's key is remembered. */
  public Opened open(String zone, OpenSession request, long number, long nowMillis) {
    cache.trim();
    return sessions.open(zone, request, number, nowMillis);
  }

  /** Returns what {@link #open} would if the request's key is remembered, and otherwise null. */
  public @Nullable Opened replayOf(String zone, OpenSession request, long nowMillis) {
    cache.trim();
    return sessions.replayOf(zone, request, nowMillis);
  }

  /** Whether {@link #open} would supersede a session that was opened after that time. */
  public boolean isOvertaken(String zone, OpenSession request, long sinceMillis, long nowMillis) {
    cache.trim();
    return sessions.isOvertaken(zone, request, sinceMillis, nowMillis);
  }

  /** Returns the number in the name of the worker's newest session, or 0 if none is alive. */
  public long generationOf(String zone, String worker, long nowMillis) {
    cache.trim();
    return sessions.generationOf(zone, worker, nowMillis);
  }

  /** Whether {@link #open} would replace another generation than the request names. */
  public boolean replacesAnother(String zone, OpenSession request, long nowMillis) {
    cache.trim();
    return sessions.replacesAnother(zone, request, nowMillis);
  }

  /** Judges an operation ID, and changes nothing. */
  public OperationVerdict check(String zone, String sessionName, long seq, long nowMillis) {
    cache.trim();
    Session session = sessions.find(zone, sessionName, nowMillis);
    if (session == null) {
      return OperationVerdict.Barred.SESSION_EXPIRED;
    }
    OperationVerdict settled = settled(session, seq, nowMillis);
    return settled != null ? settled : new OperationVerdict.Undecided(session);
  }

  /**
   * Returns the session whose zone and name are in those parts of the array, unless it is unknown
   * or has expired. It is valid until the table's next look-up by name.
   */
  public @Nullable Session find(
      byte[] names, int zoneAt, int zoneLength, int nameAt, int nameLength, long nowMillis) {
    cache.trim();
    return sessions.find(names, zoneAt, zoneLength, nameAt, nameLength, nowMillis);
  }

  /**
   * Returns why a SEQ of the session may not be applied, or null if it is undecided. The order
   * matters: a result is replayed even from below the floor or in a superseded session, and {@code
   * SUPERSEDED} promises that the operation was never applied, which cannot be known below the
   * floor.
   */
  public @Nullable OperationVerdict settled(Session session, long seq, long nowMillis) {
    OperationVerdict decided = running.find(session, seq);
    decided = decided != null ? decided : results.find(session, seq, nowMillis);
    if (decided != null) {
      return decided;
    } else if (session.number < firstOfEra) {
      return OperationVerdict.Barred.SESSION_EXPIRED;
    }
    return session.superseded ? OperationVerdict.Barred.SUPERSEDED : null;
  }

  /**
   * Lets the sessions with lower numbers decide nothing more, since entries of theirs may have been
   * lost: an operation without a result here may have been applied and acknowledged. The results
   * that are left are still replayed.
   */
  public void endAllBelow(long number) {
    firstOfEra = number;
  }

  /** Returns the worker of a session, or null if the session is unknown or has expired. */
  public @Nullable String workerOf(String zone, String sessionName, long nowMillis) {
    cache.trim();
    Session session = sessions.find(zone, sessionName, nowMillis);
    return session == null ? null : session.worker().text();
  }

  /** Whether the session's worker has opened a newer one. */
  public boolean isSuperseded(String zone, String sessionName, long nowMillis) {
    cache.trim();
    Session session = sessions.find(zone, sessionName, nowMillis);
    return session != null && session.superseded;
  }

  /** Whether the session has neither been superseded nor expired. */
  public boolean isNewest(String zone, String sessionName, long nowMillis) {
    cache.trim();
    Session session = sessions.find(zone, sessionName, nowMillis);
    return session != null && !session.superseded;
  }

  /** Whether the SEQ is remembered as aborted. 0 never is. */
  public boolean isAborted(Session session, long seq, long nowMillis) {
    return seq != 0 && results.find(session, seq, nowMillis) == OperationVerdict.Barred.ABORTED;
  }

  /** Whether the SEQ has been applied or aborted, or has expired. */
  public boolean isDecided(Session session, long seq, long nowMillis) {
    return seq == session.highestSeq() || results.find(session, seq, nowMillis) != null;
  }

  public boolean isRunning(Session session, long seq) {
    return running.find(session, seq) != null;
  }

  public boolean isRunning(String session, long seq) {
    return running.find(session, seq) != null;
  }

  /** Notes that an operation which {@link #check} has just found undecided has begun. */
  public void begin(Session session, RunningOperation operation, long nowMillis) {
    running.add(operation);
    sessions.markActive(session, nowMillis);
  }

  /**
   * Stores the result of the running operation with that number, even in a superseded session, and
   * empties its writer. Returns null if the operation is from before a restore.
   */
  public @Nullable RunningOperation end(long number, RowWriter result, long nowMillis) {
    cache.trim();
    RunningOperation operation = running.remove(number);
    Session session =
        operation == null ? null : sessions.find(operation.zone(), operation.session(), nowMillis);
    if (operation != null && session != null) {
      remember(session, operation.seq(), operation.fingerprint(), result, nowMillis);
    }
    result.clear();
    return operation;
  }

  /**
   * Stores the result of an operation that {@link #check} has just found undecided, and empties its
   * writer.
   */
  public void remember(
      Session session, long seq, long fingerprint, RowWriter result, long nowMillis) {
    results.add(session, seq, fingerprint, result, nowMillis);
    sessions.markActive(session, nowMillis);
  }

  /** Rules out an operation that {@link #check} has just found undecided. */
  public void abort(Session session, long seq, long nowMillis) {
    results.add(session, seq, /* fingerprint= */ 0, /* result= */ null, nowMillis);
    sessions.markActive(session, nowMillis);
  }

  /** Returns the zones with that prefix in which any session is alive, some of them twice. */
  public Stream<String> zonesWithSessions(String prefix, long nowMillis) {
    return sessions.zonesInUse(prefix, nowMillis);
  }

  /** See {@link io.viewq.rows.Rows#touch}. It takes the numbers in the sessions' names. */
  public long touch(long[] numbers, int count) {
    return sessions.touch(numbers, count);
  }

  /** Returns a running hash of every result that was ever stored. */
  public long digest() {
    return log.digest();
  }

  /** Returns the time from which a write-back would drop the last of the results. */
  public long emptyAtMillis() {
    return log.emptyAtMillis();
  }

  /** Changes the bound on the heap for its caches. */
  public void resize(long cacheBytes) {
    cache.resize(cacheBytes - resultsShare(cacheBytes));
    log.resize(resultsShare(cacheBytes));
  }

  /** Whether unwritten changes have outgrown the cache, so that it is time to write back. */
  public boolean needsWriteBack() {
    return cache.needsWriteBack();
  }

  /** See {@link RowCache#needsWriteBackSoon}. */
  public boolean needsWriteBackSoon() {
    return cache.needsWriteBackSoon();
  }

  /** See {@link RowCache#beginCarrying}. */
  public void beginCarrying() {
    cache.beginCarrying();
  }

  public void stopCarrying() {
    cache.stopCarrying();
  }

  public long unwrittenBytes() {
    return cache.unwrittenBytes();
  }

  /** See {@link RowCache#draft}. */
  public long draft(long budgetBytes) {
    cache.stopCarryingIfFull();
    return cache.draft(budgetBytes);
  }

  /** Whether enough results have piled up to go to the store ahead of the next write-back. */
  public boolean needsSpill() {
    return log.needsSpill();
  }

  /** Hands over the finished blocks of results alone. The store has them before the next call. */
  public void spill(Changes changes) {
    log.spill(changes);
  }

  /** Looks for a few expired sessions, for the next write-back to delete. */
  public void sweep(long nowMillis) {
    sessions.sweep(store, nowMillis);
  }

  /**
   * Hands over all unwritten changes, and the deletion of expired results. The store has them
   * before the next call, at a checkpoint with this time.
   */
  public void writeBack(Changes changes, long nowMillis) {
    byte[] format =
        new RowWriter().unsigned(FORMAT_VERSION).unsigned(window.lengthMillis()).finish();
    changes.put(Table.ROWS, FORMAT.bytes(), format);
    if (firstOfEra != 0) {
      changes.put(Table.ROWS, FIRST_OF_ERA.bytes(), new RowWriter().unsigned(firstOfEra).finish());
    }
    // Rows go first, so that the range deletions catch those that expired before being written.
    cache.writeBack(changes);
    running.writeBack(changes);
    results.writeBack(changes, writtenBackMillis, nowMillis);
    sessions.dropExpiredKeys(changes, writtenBackMillis, nowMillis);
    writtenBackMillis = nowMillis;
  }

  /** Deletes all that any session table has stored, and nothing else. */
  public static void dropAll(Changes changes) {
    for (Table table : Table.values()) {
      changes.deleteRange(
          table, new byte[] {(byte) KeyTags.FORMAT}, new byte[] {(byte) KeyTags.END});
    }
  }

  private static long resultsShare(long cacheBytes) {
    return cacheBytes / 8;
  }

  /**
   * Keys depend on the window, so under another one a retry could miss its result and run again.
   */
  private static void checkFormat(Store store, RetryWindow window) {
    byte[] row = store.get(Table.ROWS, FORMAT.bytes());
    if (row == null) {
      return;
    }
    RowReader in = new RowReader(row);
    long version = in.unsigned();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "the stored sessions have format version %d, and this program reads only version %d"
              .formatted(version, FORMAT_VERSION));
    }
    ChangedSettingException.check(
        "retry window", "retry_window", window.lengthMillis(), in.unsigned());
  }
}
