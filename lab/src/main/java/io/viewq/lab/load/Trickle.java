package io.viewq.lab.load;

import io.viewq.lab.check.Ledger;
import io.viewq.lab.link.Operation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The queue on which a zone's parked devices wait, and which the others now and then feed. */
final class Trickle {
  // At 30,000 operations a second, each of 4,000 parked devices gets a task about once a minute.
  private static final double SHARE_OF_OPERATIONS = 0.002;

  private final String queue;
  private final Ledger ledger;
  private final int devices;
  private final Map<String, Long> dueNanosById = new ConcurrentHashMap<>();

  Trickle(String queue, Ledger ledger, int devices) {
    this.queue = queue;
    this.ledger = ledger;
    this.devices = devices;
  }

  String queue() {
    return queue;
  }

  /** Returns the share of the working devices' operations that feed the queue. */
  double share() {
    return devices == 0 ? 0 : SHARE_OF_OPERATIONS;
  }

  Operation.Claim claim() {
    return new Operation.Claim(List.of(queue), Routine.LONG_POLL, /* parked= */ true);
  }

  Operation.Enqueue feed(long dueNanos) {
    Operation.Enqueue enqueue = ledger.issue(queue, 1);
    dueNanosById.put(enqueue.tasks().getFirst().id(), dueNanos);
    return enqueue;
  }

  /**
   * Times a parked device's claim from when its task was due to be enqueued. Returns nothing for
   * one that no fed task ended, since that kept nobody waiting.
   */
  Optional<Exchange> timed(Exchange exchange) {
    if (!(exchange.operation() instanceof Operation.Claim)) {
      return Optional.of(exchange);
    }
    return exchange.answer().tasks().stream()
        .findFirst()
        .map(task -> dueNanosById.remove(task.id()))
        .map(fedNanos -> exchange.dueAt(Math.max(fedNanos, exchange.dueNanos())));
  }
}
