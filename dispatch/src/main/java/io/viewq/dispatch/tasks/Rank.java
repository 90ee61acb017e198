package io.viewq.dispatch.tasks;

/**
 * A place in an index. Ranks sort by their components, in order. In an index in {@link ZoneOrder},
 * the first two hold a zone's name.
 *
 * @param queue a queue's number, in an index that is divided by queue; otherwise 0
 * @param value a priority or a time, in an index that sorts by one; otherwise 0
 * @param ticket makes the rank unique, and puts the earlier of two equals first
 */
record Rank(long queue, long value, long ticket) implements Comparable<Rank> {
  static final Rank LOWEST = startOfQueue(Long.MIN_VALUE);

  static Rank of(long value, long ticket) {
    return new Rank(0, value, ticket);
  }

  static Rank ofTicket(long ticket) {
    return new Rank(0, 0, ticket);
  }

  /** Sorts before all of that queue's other ranks. */
  static Rank startOfQueue(long queue) {
    return new Rank(queue, Long.MIN_VALUE, 0);
  }

  Rank inQueue(long number) {
    return new Rank(number, value, ticket);
  }

  @Override
  public int compareTo(Rank other) {
    if (queue != other.queue) {
      return Long.compare(queue, other.queue);
    }
    return value != other.value
        ? Long.compare(value, other.value)
        : Long.compare(ticket, other.ticket);
  }
}
