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
 */
final class SessionOrder {
  /** One session's undecided operations; never empty. */
  static final class Line {
    private final String session;
    private Exchange first;
    private Exchange last;

    private Line(String session, Exchange only) {
      this.session = session;
      this.first = only;
      this.last = only;
    }
  }

  private final Map<String, Line> lines = new HashMap<>();

  void add(Exchange exchange) {
    if (!exchange.isOrdered()) {
      return;
    }
    String session = exchange.request().getWrite().getSession();
    Line line = lines.get(session);
    if (line == null) {
      line = new Line(session, exchange);
      lines.put(session, line);
    } else {
      exchange.predecessor = line.last;
      line.last.successor = exchange;
      line.last = exchange;
    }
    exchange.line = line;
  }

  /** Takes an exchange out of its line, and returns its successor. */
  @Nullable Exchange remove(Exchange exchange) {
    Line line = exchange.line;
    if (line == null) {
      return null;
    }
    Exchange before = exchange.predecessor;
    Exchange behind = exchange.successor;
    if (before != null) {
      before.successor = behind;
    } else if (behind != null) {
      line.first = behind;
    } else {
      lines.remove(line.session);
    }
    if (behind != null) {
      behind.predecessor = before;
    } else if (before != null) {
      line.last = before;
    }
    // Callers may keep a finished exchange, which must not keep all its successors alive.
    exchange.predecessor = null;
    exchange.successor = null;
    return behind;
  }

  /**
   * Whether a copy must stay back: it would only be refused, or it could not name its predecessor,
   * which took a later number.
   */
  boolean isBehindUnsent(Exchange exchange) {
    Exchange before = exchange.predecessor;
    return before != null
        && (before.state != Exchange.State.SENT || before.seq() >= exchange.seq());
  }

  /**
   * Whether this is a {@code resolve} that would decide an operation out of turn. That would let
   * the operation's successor overtake its predecessor.
   */
  boolean isEarlyResolve(Exchange exchange) {
    if (!exchange.request().hasResolve()) {
      return false;
    }
    Line line = lines.get(exchange.request().getResolve().getSession());
    return line != null && line.first.seq() < exchange.seq() && exchange.seq() <= line.last.seq();
  }
}
