package io.viewq.state.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares two tables with a model that keeps every result in a map and an explicit floor. One is
 * never written back. The other is written back and reloaded at random, with any size of cache.
 */
class SessionTableModelTest {
  private static final long WINDOW = 100_000;
  private static final long KEPT_MILLIS = WINDOW + 1_000;
  private static final long DAY = Duration.ofHours(24).toMillis();
  private static final int STEPS = 6_000;

  private record Remembered(long millis, OperationVerdict verdict) {}

  private record OpenKey(String worker, String key) {}

  private record Opening(long millis, String session) {}

  private static final class ModelSession {
    final TreeMap<Long, Remembered> results = new TreeMap<>();
    long floor;
    long highest;
    long activeMillis;
    boolean superseded;
  }

  private final StoredTable steady = new StoredTable(WINDOW, Long.MAX_VALUE);
  private final StoredTable shaken = new StoredTable(WINDOW, 0);
  private final List<StoredTable> tables = List.of(steady, shaken);

  private final List<String> names = new ArrayList<>();
  private final Map<String, ModelSession> sessions = new HashMap<>();
  private final Map<String, String> newestOfWorker = new HashMap<>();
  private final Map<OpenKey, Opening> openings = new HashMap<>();
  private final Set<Object> kindsSeen = new HashSet<>();
  private SplittableRandom random;
  private long nowMillis;

  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAsTheModelDoes(long seed) {
    random = new SplittableRandom(seed);
    open();
    for (int step = 1; step <= STEPS; step++) {
      int draw = random.nextInt(1_000);
      if (step % (STEPS / 3) == 0) {
        pass(DAY - WINDOW / 2);
      } else if (draw < 10) {
        open();
      } else if (draw < 110) {
        pass(
            1_000L * random.nextInt(draw == 10 ? 120 : 6) + random.nextInt(draw % 10 == 0 ? 2 : 1));
      } else if (draw < 130) {
        shaken.writeBack();
      } else if (draw < 140) {
        if (draw % 2 == 0) {
          shaken.table.beginCarrying();
        }
        shaken.reload(random.nextInt(20_000));
      } else {
        operate();
      }
    }

    assertThat(shaken.table.digest()).isEqualTo(steady.table.digest());
    assertThat(kindsSeen)
        .contains((Object[]) OperationVerdict.Barred.values())
        .contains(OperationVerdict.Done.class, OperationVerdict.Undecided.class);
  }

  private void pass(long millis) {
    nowMillis += millis;
    tables.forEach(stored -> stored.nowMillis = nowMillis);
    sessions.values().removeIf(session -> nowMillis - session.activeMillis > DAY);
    openings.values().removeIf(opening -> nowMillis - opening.millis() > DAY);
    for (ModelSession session : sessions.values()) {
      for (long seq : List.copyOf(session.results.keySet())) {
        if (nowMillis - session.results.get(seq).millis() > KEPT_MILLIS) {
          session.results.remove(seq);
          session.floor = Math.max(session.floor, seq);
        }
      }
    }
  }

  private void open() {
    OpenKey key = new OpenKey("worker " + random.nextInt(4), "key " + random.nextInt(30));
    OpenSession.Builder request =
        OpenSession.newBuilder().setWorker(key.worker()).setKey(key.key());
    String name = steady.open(request).session();
    assertThat(shaken.open(request).session()).isEqualTo(name);
    if (openings.containsKey(key)) {
      assertThat(name).isEqualTo(openings.get(key).session());
      return;
    }
    assertThat(names).doesNotContain(name);
    names.add(name);
    openings.put(key, new Opening(nowMillis, name));
    sessions.computeIfAbsent(name, _ -> new ModelSession()).activeMillis = nowMillis;
    ModelSession earlier = sessions.get(newestOfWorker.put(key.worker(), name));
    if (earlier != null) {
      earlier.superseded = true;
    }
  }

  private void operate() {
    int among = random.nextInt(10) == 0 ? names.size() : Math.min(3, names.size());
    String name = names.get(names.size() - 1 - random.nextInt(among));
    ModelSession session = sessions.get(name);
    long seq = session == null ? 1 : drawSeq(session);
    OperationVerdict expected = expectedOf(session, seq);
    if (expected == null) {
      kindsSeen.add(OperationVerdict.Undecided.class);
      decide(name, session, seq);
    } else {
      kindsSeen.add(
          expected instanceof OperationVerdict.Done ? OperationVerdict.Done.class : expected);
      tables.forEach(stored -> assertThat(stored.check(name, seq)).isEqualTo(expected));
    }
  }

  private long drawSeq(ModelSession session) {
    long seq =
        switch (random.nextInt(6)) {
          case 0 -> session.highest - random.nextInt(8);
          case 1 -> session.floor + random.nextInt(-3, 4);
          case 2 -> random.nextLong(session.highest + 1);
          default -> session.highest + random.nextInt(1, 4);
        };
    return Math.max(1, seq);
  }

  /** Returns null for an operation that may be applied. */
  private static OperationVerdict expectedOf(ModelSession session, long seq) {
    if (session == null) {
      return OperationVerdict.Barred.SESSION_EXPIRED;
    }
    if (session.results.containsKey(seq)) {
      return session.results.get(seq).verdict();
    }
    if (seq <= session.floor) {
      return OperationVerdict.Barred.OPERATION_EXPIRED;
    }
    return session.superseded ? OperationVerdict.Barred.SUPERSEDED : null;
  }

  private void decide(String name, ModelSession model, long seq) {
    long after = drawSeq(model);
    boolean abort = random.nextInt(10) == 0;
    long fingerprint = random.nextLong();
    int bytes = random.nextInt(random.nextInt(100) == 0 ? 40_000 : 600);
    Reply reply = Reply.newBuilder().setPosition(seq).addRevoked("x".repeat(bytes)).build();
    for (StoredTable stored : tables) {
      OperationVerdict verdict = stored.check(name, seq);
      assertThat(verdict).isInstanceOf(OperationVerdict.Undecided.class);
      Session session = ((OperationVerdict.Undecided) verdict).session();
      assertThat(stored.table.isDecided(session, after, nowMillis))
          .isEqualTo(expectedOf(model, after) != null);
      if (abort) {
        stored.table.abort(session, seq, nowMillis);
      } else {
        stored.table.remember(
            session, seq, fingerprint, StoredTable.writerWith(reply.toByteString()), nowMillis);
      }
    }
    OperationVerdict verdict =
        abort
            ? OperationVerdict.Barred.ABORTED
            : new OperationVerdict.Done(fingerprint, reply::toByteString);
    model.results.put(seq, new Remembered(nowMillis, verdict));
    model.highest = Math.max(model.highest, seq);
    model.activeMillis = nowMillis;
  }
}
