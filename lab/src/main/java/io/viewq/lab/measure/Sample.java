package io.viewq.lab.measure;

import io.viewq.lab.link.Operation.Verb;
import io.viewq.lab.load.Exchange;

/**
 * An answered operation, as much of it as measuring needs. Times are from {@link System#nanoTime},
 * which on Linux is one clock for all of a machine's processes.
 *
 * @param zoneHash the hash code of its zone's name, or 0 if that is not known
 * @param empty whether it is a claim that found no task
 */
public record Sample(
    int device,
    int group,
    int zoneHash,
    Verb verb,
    boolean empty,
    boolean replayed,
    long dueNanos,
    long answeredNanos) {
  public static Sample of(Exchange exchange, int group) {
    Verb verb = exchange.operation().verb();
    return new Sample(
        exchange.device(),
        group,
        exchange.zone().hashCode(),
        verb,
        verb == Verb.CLAIM && exchange.answer().tasks().isEmpty(),
        exchange.answer().replayed(),
        exchange.dueNanos(),
        exchange.answeredNanos());
  }

  public long waitMicros() {
    return (answeredNanos - dueNanos) / 1_000;
  }
}
