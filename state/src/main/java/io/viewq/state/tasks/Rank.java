package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * A place in an index. Ranks sort by their components, in order. In an index in {@link ZoneOrder},
 * the first two hold a zone's name.
 *
 * @param queue a queue's number, in an index that is divided by queue; otherwise 0
 * @param value a priority or a time, in an index that sorts by one; otherwise 0
 * @param readyMillis when the task became or will become ready, in an index in claim order;
 *     otherwise 0
 * @param ticket makes the rank unique, and puts the earlier of two equals first
 */
record Rank(long queue, long value, long readyMillis, long ticket) implements Comparable<Rank> {
  static final Rank LOWEST = startOfQueue(Long.MIN_VALUE);

  static Rank of(long value, long ticket) {
    return new Rank(0, value, 0, ticket);
  }

  static Rank ofTicket(long ticket) {
    return of(0, ticket);
  }

  /** Sorts before all of that queue's other ranks. */
  static Rank startOfQueue(long queue) {
    return new Rank(queue, Long.MIN_VALUE, 0, 0);
  }

  /** Sorts after all ranks with that value or a lower one, and before the rest. */
  static Rank after(long value) {
    return of(value + 1, 0);
  }

  Rank inQueue(long number) {
    return new Rank(number, value, readyMillis, ticket);
  }

  Rank withValue(long other) {
    return new Rank(queue, other, readyMillis, ticket);
  }

  Rank readyAt(long millis) {
    return new Rank(queue, value, millis, ticket);
  }

  /** Returns the lowest rank above this one. */
  Rank next() {
    return new Rank(queue, value, readyMillis, ticket + 1);
  }

  RowWriter write(RowWriter out) {
    return out.signed(queue).signed(value).signed(readyMillis).signed(ticket);
  }

  static Rank read(RowReader in) {
    return new Rank(in.signed(), in.signed(), in.signed(), in.signed());
  }

  boolean isBefore(Rank other) {
    return compareTo(other) < 0;
  }

  // The generated one takes many times as long: see journal/decisions/rows-as-objects.md.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Rank rank && compareTo(rank) == 0;
  }

  @Override
  public int hashCode() {
    return Key.hashOf(queue ^ value, readyMillis ^ ticket);
  }

  @Override
  public int compareTo(Rank other) {
    return compare(queue, value, readyMillis, ticket, other);
  }

  /** Compares the rank with those components, which then needs no object. */
  static int compare(long queue, long value, long readyMillis, long ticket, Rank other) {
    if (queue != other.queue) {
      return Long.compare(queue, other.queue);
    } else if (value != other.value) {
      return Long.compare(value, other.value);
    }
    return readyMillis != other.readyMillis
        ? Long.compare(readyMillis, other.readyMillis)
        : Long.compare(ticket, other.ticket);
  }
}
