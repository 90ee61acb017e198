package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import java.util.ArrayList;
import java.util.List;

/** A {@code claim} on queues, or the one that follows a completion. */
public final class LoggedClaim implements LoggedCommand {
  private final RowReader in;
  private int queuesAt;
  private int queues;
  private int max;
  private long leaseMillis;
  private boolean isByPriority;

  LoggedClaim(RowReader in) {
    this.in = in;
  }

  LoggedClaim read() {
    queues = in.upTo(in.remaining());
    queuesAt = in.offset();
    for (int i = 0; i < queues; i++) {
      in.passText();
    }
    max = in.unsignedInt();
    leaseMillis = in.unsigned();
    isByPriority = in.flag();
    return this;
  }

  public int max() {
    return max;
  }

  /** Decodes their names. */
  public List<String> queues() {
    in.seek(queuesAt);
    List<String> names = new ArrayList<>(queues);
    while (names.size() < queues) {
      names.add(in.text());
    }
    return names;
  }

  /** Returns it with the keys of its queues. */
  QueueClaim in(Name zone, Queues table) {
    in.seek(queuesAt);
    if (queues == 1) {
      return claimOn(List.of(nextQueue(zone, table)));
    }
    Key[] keys = new Key[queues];
    for (int i = 0; i < queues; i++) {
      keys[i] = nextQueue(zone, table);
    }
    return claimOn(List.of(keys));
  }

  private Key nextQueue(Name zone, Queues table) {
    int length = in.passText();
    return table.keyOf(zone, in.array(), in.offset() - length, length);
  }

  private QueueClaim claimOn(List<Key> keys) {
    return new QueueClaim(keys, max, leaseMillis, isByPriority);
  }
}
