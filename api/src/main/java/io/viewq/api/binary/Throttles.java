package io.viewq.api.binary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.ValidRequest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The sessions on one thread's connections that were refused as overload, and send on regardless. A
 * long queue gains such a session nothing. It may have in flight what gets answered promptly, and
 * the rest is refused here, before it troubles another thread.
 *
 * <p>The connections share the table, so that its size does not grow with their number.
 */
public final class Throttles {
  /** A throttle is lifted once it has refused nothing for this long. */
  static final long LAPSE_NANOS = SECONDS.toNanos(1);

  static final int FIRST_LIMIT = 4;

  private static final long PROMPT_NANOS = MILLISECONDS.toNanos(100);

  /** Further sessions are left to their groups to refuse. */
  private static final int MAX_SESSIONS = 8_192;

  /**
   * Anybody can name any session, so a throttle holds on one connection only. It holds for one
   * verb, or completions that a full disk refuses would keep a device from renewing its leases.
   */
  record Sender(long connection, String session, Write.CommandCase verb) {
    /**
     * Producers without a session can share a connection. Their zones tell them apart, and a load
     * of batches is not whoever sends single tasks.
     */
    static Sender of(long connection, ValidRequest write) {
      String session =
          write.isSessionless()
              ? write.zone() + (write.taskCount() > 1 ? " batches" : " tasks")
              : write.session();
      return new Sender(connection, session, write.command());
    }
  }

  private static final class Throttle {
    final long sinceNanos;
    long refusedNanos;
    double limit = FIRST_LIMIT;

    /** Of those that were admitted since it began. */
    int inFlight;

    Throttle(long nowNanos) {
      sinceNanos = nowNanos;
      refusedNanos = nowNanos;
    }
  }

  /** The one that was refused longest ago comes first. */
  private final SequencedMap<Sender, Throttle> bySession = new LinkedHashMap<>();

  private long lastConnection;

  /** Returns a number for a new connection. The table must not keep a closed one alive. */
  long enrol() {
    return ++lastConnection;
  }

  boolean isEmpty() {
    return bySession.isEmpty();
  }

  /** Whether a write may go on. If so, its end must be reported to {@link #answered}. */
  boolean admit(Sender session, long nowNanos) {

    liftLapsed(nowNanos);
    Throttle throttle = bySession.get(session);
    if (throttle == null) {
      return true;
    }
    if (throttle.inFlight < throttle.limit) {
      throttle.inFlight++;
      return true;
    }
    throttle.refusedNanos = nowNanos;
    bySession.putLast(session, throttle);
    return false;
  }

  void answered(Sender session, Reply reply, long admittedNanos, long nowNanos) {
    boolean refused = reply.getFailure().getCode() == ErrorCode.OVERLOADED;
    Throttle throttle = bySession.isEmpty() ? null : bySession.get(session);
    if (throttle == null) {
      if (refused && bySession.size() < MAX_SESSIONS) {
        bySession.putLast(session, new Throttle(nowNanos));
      }
    } else if (admittedNanos - throttle.sinceNanos > 0) {
      throttle.inFlight--;
      // In one round trip the limit so doubles or halves at most, and settles where waits are
      // prompt.
      double lateness = (double) (nowNanos - admittedNanos) / PROMPT_NANOS;
      double change = refused ? -1 : Math.max(-1, 1 - lateness);
      throttle.limit = Math.max(1, throttle.limit + (change < 0 ? change / 2 : change));
    }
  }

  private void liftLapsed(long nowNanos) {
    while (!bySession.isEmpty()
        && nowNanos - bySession.firstEntry().getValue().refusedNanos >= LAPSE_NANOS) {
      bySession.pollFirstEntry();
    }
  }
}
