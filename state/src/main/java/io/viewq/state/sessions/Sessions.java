package io.viewq.state.sessions;

import io.viewq.protocol.wire.OpenSession;
import io.viewq.rows.Changes;
import io.viewq.rows.Cursor;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.SharedNames;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The life of sessions: opening, supersession and expiry. */
final class Sessions {
  private static final long IDLE_MILLIS = Duration.ofHours(24).toMillis();

  /** A sweep looks at this many rows, plus enough for each new session to stay ahead of them. */
  private static final int SWEPT_AT_LEAST = 16;

  private static final int SWEPT_PER_OPEN = 2;
  private static final Key FIRST = Key.tagged(KeyTags.SESSION).build();
  private static final Key END = Key.tagged(KeyTags.SESSION + 1).build();

  private final LongFunction<String> namePrefix;
  private final long lifetimeMillis;
  private final CachedSessions byNumber = new CachedSessions();
  private final Session.Codec codec;
  private final Rows<Session> byName;
  private final Rows<String> newestOfWorker;
  private final RecentIndex openKeys;

  /** The keys of named workers, whose sessions a late copy of an opening would supersede. */
  private final RecentIndex lastingOpenKeys;

  private final RecentIndex lastOpeningOfWorker;

  private Key sweepFrom = FIRST;
  private int openedSinceSweep;

  Sessions(LongFunction<String> namePrefix, SharedNames names, RetryWindow window, RowCache cache) {
    this.codec = new Session.Codec(names, byNumber);
    this.namePrefix = namePrefix;
    this.lifetimeMillis = Math.max(IDLE_MILLIS, window.lengthMillis());
    this.byName =
        cache.rows(Table.ROWS, codec).carriedUnder(Key.tagged(KeyTags.CARRIED_SESSIONS).build());
    this.newestOfWorker = cache.rows(Table.ROWS, new NameCodec());
    this.openKeys = new RecentIndex(KeyTags.OPEN_KEY, window, cache);
    RetryWindow lifetime = new RetryWindow(lifetimeMillis);
    this.lastingOpenKeys = new RecentIndex(KeyTags.LASTING_OPEN_KEY, lifetime, cache);
    this.lastOpeningOfWorker = new RecentIndex(KeyTags.LAST_OPENING, lifetime, cache);
  }

  /** See {@link SessionTable#isOvertaken}. */
  boolean isOvertaken(String zone, OpenSession request, long sinceMillis, long nowMillis) {
    RecentIndex.Entry last = lastOpeningOfWorker.get(workerName(zone, request), nowMillis);
    return last != null
        && last.millis() > sinceMillis
        && earlierCopyOf(zone, request, nowMillis) == null;
  }

  /** See {@link SessionTable#generationOf}. */
  long generationOf(String zone, String worker, long nowMillis) {
    String newest = newestOfWorker.peek(Key.of(KeyTags.WORKER, zone, worker));
    // Replicas sweep an expired session's rows at different times, so their presence says nothing.
    return newest == null || find(zone, newest, nowMillis) == null
        ? 0
        : SessionNames.numberIn(newest);
  }

  /** See {@link SessionTable#replacesAnother}. */
  boolean replacesAnother(String zone, OpenSession request, long nowMillis) {
    return request.getReplaces() != generationOf(zone, request.getWorker(), nowMillis)
        && earlierCopyOf(zone, request, nowMillis) == null;
  }

  /** See {@link SessionTable#replayOf}. */
  @Nullable Opened replayOf(String zone, OpenSession request, long nowMillis) {
    RecentIndex.Entry earlier = earlierCopyOf(zone, request, nowMillis);
    if (earlier == null) {
      return null;
    }
    String name = namePrefix.apply(earlier.value()) + earlier.value();
    return new Opened(name, workerOf(request, name), true, null);
  }

  /** A new session is named after the number, which no other opening may ever have. */
  Opened open(String zone, OpenSession request, long number, long nowMillis) {
    Opened earlier = replayOf(zone, request, nowMillis);
    if (earlier != null) {
      return earlier;
    }
    RecentIndex.Entry opening = new RecentIndex.Entry(nowMillis, number);
    boolean isLasting = !request.getWorker().isEmpty();
    if (isLasting) {
      lastOpeningOfWorker.put(workerName(zone, request), opening);
    }
    if (request.hasKey()) {
      (isLasting ? lastingOpenKeys : openKeys).put(keyName(zone, request), opening);
    }
    String name = namePrefix.apply(number) + number;
    Session session = codec.create(key(zone, name), workerOf(request, name));
    markActive(session, nowMillis);
    openedSinceSweep++;
    return new Opened(name, session.worker().text(), false, supersedeEarlier(session));
  }

  /** Returns the zone's session of that name, unless it has expired. */
  @Nullable Session find(String zone, String name, long nowMillis) {
    return unlessExpired(byName.get(key(zone, name)), nowMillis);
  }

  /** The same, with both names in one array. */
  @Nullable Session find(
      byte[] names, int zoneAt, int zoneLength, int nameAt, int nameLength, long nowMillis) {
    Session session = byNumber.find(names, zoneAt, zoneLength, nameAt, nameLength);
    if (session == null) {
      Name zone = Name.of(names, zoneAt, zoneLength);
      session = byName.get(Key.of(KeyTags.SESSION, zone, names, nameAt, nameLength));
    }
    return unlessExpired(session, nowMillis);
  }

  long touch(long[] numbers, int count) {
    return byNumber.touch(numbers, count);
  }

  private @Nullable Session unlessExpired(@Nullable Session session, long nowMillis) {
    return session != null && !hasExpired(session, nowMillis) ? session : null;
  }

  /** Replicas sweep expired sessions at different times, so those do not count. */
  Stream<String> zonesInUse(String prefix, long nowMillis) {
    return byName.firstTexts(
        KeyTags.SESSION,
        prefix,
        key -> {
          Session session = byName.peek(key);
          return session != null && !hasExpired(session, nowMillis);
        });
  }

  /** Saves a session's changes, and starts its lifetime anew. */
  void markActive(Session session, long nowMillis) {
    session.activeMillis = nowMillis;
    byName.changed(session);
  }

  /**
   * Deletes the expired among the next few stored sessions, going round and round. That spares
   * every operation the upkeep of an index by time.
   */
  void sweep(Store store, long nowMillis) {
    for (Key key : nextToSweep(store)) {
      Session session = byName.peek(key);
      if (session != null && hasExpired(session, nowMillis)) {
        byName.discard(key);
        if (session.name().equals(newestOfWorker.peek(workerKey(session)))) {
          newestOfWorker.discard(workerKey(session));
        }
      }
    }
  }

  void dropExpiredKeys(Changes changes, long lastMillis, long nowMillis) {
    for (RecentIndex index : List.of(openKeys, lastingOpenKeys, lastOpeningOfWorker)) {
      index.dropExpired(changes, lastMillis, nowMillis);
    }
  }

  private RecentIndex.@Nullable Entry earlierCopyOf(
      String zone, OpenSession request, long nowMillis) {
    if (!request.hasKey()) {
      return null;
    }
    RecentIndex.Name key = keyName(zone, request);
    RecentIndex.Entry lasting = lastingOpenKeys.get(key, nowMillis);
    return lasting != null ? lasting : openKeys.get(key, nowMillis);
  }

  /** The client's key may be of any length, so only a hash of it is stored. */
  private static RecentIndex.Name keyName(String zone, OpenSession request) {
    UUID hash = UUID.nameUUIDFromBytes(request.getKeyBytes().toByteArray());
    return to -> to.text(zone).text(request.getWorker()).text(hash.toString());
  }

  private static RecentIndex.Name workerName(String zone, OpenSession request) {
    return to -> to.text(zone).text(request.getWorker());
  }

  private @Nullable String supersedeEarlier(Session session) {
    Key worker = workerKey(session);
    String earlierName = newestOfWorker.peek(worker);
    newestOfWorker.put(worker, session.name());
    Session earlier =
        earlierName == null ? null : byName.get(key(session.zone().text(), earlierName));
    if (earlier != null) {
      earlier.superseded = true;
      byName.changed(earlier);
    }
    return earlierName;
  }

  private List<Key> nextToSweep(Store store) {
    int limit = SWEPT_AT_LEAST + SWEPT_PER_OPEN * openedSinceSweep;
    openedSinceSweep = 0;
    List<Key> keys = new ArrayList<>();
    try (Cursor cursor = store.scan(Table.ROWS, sweepFrom.bytes(), END.bytes())) {
      while (keys.size() < limit && cursor.next()) {
        keys.add(Key.wrap(cursor.key()));
      }
    }
    sweepFrom = keys.size() < limit ? FIRST : keys.getLast();
    return keys;
  }

  private boolean hasExpired(Session session, long nowMillis) {
    return nowMillis - session.activeMillis > lifetimeMillis;
  }

  private static String workerOf(OpenSession request, String session) {
    return request.getWorker().isEmpty() ? "worker-" + session : request.getWorker();
  }

  private static Key key(String zone, String name) {
    return Key.of(KeyTags.SESSION, zone, name);
  }

  private static Key workerKey(Session session) {
    return Key.of(KeyTags.WORKER, session.zone(), session.worker());
  }

  private static final class NameCodec implements RowCodec<String> {
    private static final int STRING_HEAP_BYTES = 40;

    @Override
    public void write(String name, RowWriter out) {
      out.text(name);
    }

    @Override
    public String read(Key key, RowReader in) {
      return in.text();
    }

    @Override
    public int heapBytes(String name) {
      return STRING_HEAP_BYTES + name.length();
    }
  }
}
