package io.viewq.fleet.load;

import io.viewq.fleet.check.Ledger;
import io.viewq.fleet.link.Grant;
import io.viewq.fleet.link.Operation;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides one device's next operation. It enqueues one task for each that it completes, so the
 * backlog stays level, and claims from the queue that it last filled.
 */
final class Routine {
  // Well below a queue's default limit, so that no task dies.
  private static final int MAX_ATTEMPTS = 5;

  private final Ledger ledger;
  private final List<String> queues;
  private final Workload.Mix mix;
  private final RandomGenerator random;
  private @Nullable Grant held;
  private @Nullable String filledQueue;
  private boolean triedToDrain;

  Routine(Ledger ledger, List<String> queues, Workload.Mix mix, RandomGenerator random) {
    this.ledger = ledger;
    this.queues = queues;
    this.mix = mix;
    this.random = random;
  }

  Operation next() {
    if (held == null) {
      return filledQueue == null ? enqueue() : new Operation.Claim(filledQueue);
    }
    if (filledQueue != null) {
      return new Operation.Complete(held, new Operation.Claim(filledQueue));
    }
    if (held.attempt() < MAX_ATTEMPTS && random.nextDouble() < mix.requeued()) {
      return new Operation.Requeue(held);
    }
    return random.nextDouble() < mix.withNext() ? enqueue() : new Operation.Complete(held, null);
  }

  /** Returns the next step towards an empty zone, or null after a claim has found nothing. */
  @Nullable Operation nextToDrain() {
    if (held != null) {
      triedToDrain = false;
      return new Operation.Complete(held, null);
    }
    // Holding nothing after a claim means that the claim found nothing.
    Operation claim =
        triedToDrain ? null : ledger.queueWithReadyTask().map(Operation.Claim::new).orElse(null);
    triedToDrain = claim != null;
    return claim;
  }

  void answered(Operation operation, @Nullable Grant granted) {
    switch (operation) {
      case Operation.Enqueue enqueue -> filledQueue = enqueue.queue();
      case Operation.Requeue(Grant task) -> {
        held = null;
        filledQueue = task.queue();
      }
      case Operation.Claim _, Operation.Complete _ -> {
        held = granted;
        if (granted != null) {
          filledQueue = null;
        }
      }
    }
  }

  private Operation enqueue() {
    return ledger.issue(queues.get(random.nextInt(queues.size())), 1);
  }
}
