package io.viewq.client.engine;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lines up each session's undecided operations in the order in which they were started.
 *
 * <p>Every copy names its predecessor in the line, and the cluster refuses it until that one is
 * decided. An operation leaves the line with its final answer, even one that the cluster does not
 * remember, such as {@code INVALID_REQUEST}; its successor's next copy then names the one before.
 *
 * <p>That keeps the order only if none is decided before those ahead of it. So an operation that is
 * run again, and may be decided already, is sent only from the head of the line, and the same goes
 * for a {@code resolve}, unless only others of its kind are ahead. Against those and another
 * process's, {@code after_applied} has the cluster refuse a copy that names an aborted predecessor,
 * which then leaves the line with its answer.
 */
final class SessionOrder {
  /** One session's undecided operations; never empty. */
  static final class Line {
    private final String session;
    private Exchange first;
    private Exchange last;
    // The highest number of an exchange that has left the line, and may have been applied.
    private long appliedThrough;
    // Whether one of its operations has been refused, so that the rest may have waited long.
    private boolean wasTurnedAway;
    // How many runs of each number are behind the first.
    private final Map<Long, Integer> behindFirst = new HashMap<>();

    private Line(String session, Exchange only) {
      this.session = session;
      this.first = only;
      this.last = only;
    }

    private void count(Exchange exchange, int change) {
      behindFirst.merge(
          exchange.seq(), change, (runs, more) -> runs + more == 0 ? null : runs + more);
    }
  }

  private final Map<String, Line> lines = new HashMap<>();

  void add(Exchange exchange) {
    if (!exchange.isOrdered() || exchange.fate.isUnordered()) {
      return;
    }
    String session = exchange.request().getWrite().getSession();
    Line line = lines.get(session);
    if (line == null) {
      line = new Line(session, exchange);
      lines.put(session, line);
    } else {
      exchange.predecessor = line.last;
      exchange.wasHeld = true;
      exchange.followsGap = line.last.seq() + 1 < exchange.seq();
      line.last.successor = exchange;
      line.last = exchange;
      line.count(exchange, 1);
    }
    exchange.isRerun = exchange.fate.rejoinsLine();
    exchange.line = line;
  }

  void onRefusal(Exchange exchange) {
    if (exchange.line != null) {
      exchange.line.wasTurnedAway = true;
    }
  }

  /** Takes an exchange out of its line, and returns its successor. */
  @Nullable Exchange remove(Exchange exchange) {
    Line line = exchange.line;
    if (line == null) {
      return null;
    }
    Exchange before = exchange.predecessor;
    Exchange behind = exchange.successor;
    if (before != null && (exchange.fate.mayBeApplied() || exchange.state == Exchange.State.SENT)) {
      line.appliedThrough = Math.max(line.appliedThrough, exchange.number());
    }
    if (before != null) {
      before.successor = behind;
      line.count(exchange, -1);
    } else if (behind != null) {
      line.count(behind, -1);
      line.first = behind;
    } else {
      lines.remove(line.session);
    }
    if (behind != null) {
      behind.predecessor = before;
      behind.followsGap |= exchange.followsGap;
    } else if (before != null) {
      line.last = before;
    }
    // Callers may keep a finished exchange, which must not keep all its successors alive.
    exchange.predecessor = null;
    exchange.successor = null;
    exchange.line = null;
    return behind;
  }

  /** Whether nothing that was started after this operation can have been applied. */
  boolean isStillInTurn(Exchange exchange) {
    for (Exchange later = exchange.successor; later != null; later = later.successor) {
      if (later.fate.mayBeApplied()) {
        return false;
      }
    }
    return exchange.line == null || exchange.line.appliedThrough < exchange.number();
  }

  /**
   * Whether a copy must stay back: it would only be refused, it could not name its predecessor,
   * which took a later number, it could overtake that one, or its successor could not rely on it.
   */
  boolean isBehindUnsent(Exchange exchange) {
    Exchange before = exchange.predecessor;
    return before != null
        && (before.state != Exchange.State.SENT
            || before.seq() >= exchange.seq()
            || mayOvertakeExpired(exchange)
            || exchange.isRerun);
  }

  /**
   * While a line is turned away, its numbers below that of a waiting claim can expire. The cluster
   * takes an expired predecessor for decided, though it is about to take a new number.
   */
  private static boolean mayOvertakeExpired(Exchange behind) {
    Line line = behind.line;
    return line != null && line.wasTurnedAway && behind.followsGap;
  }

  /**
   * Whether this is a {@code resolve} that would decide an operation out of turn. That would let
   * the operation's successor overtake its predecessor, and end the predecessor's retry window.
   */
  boolean isEarlyResolve(Exchange exchange) {
    Exchange before = exchange.predecessor;
    // One that is out has passed this test itself, so all that are ahead have been given up.
    boolean followsItsKind =
        before != null && before.state == Exchange.State.SENT && before.request().hasResolve();
    if (!exchange.request().hasResolve() || followsItsKind) {
      return false;
    }
    Line line = lines.get(exchange.request().getResolve().getSession());
    return line != null
        && line.first.seq() != exchange.seq()
        && line.behindFirst.containsKey(exchange.seq());
  }
}
