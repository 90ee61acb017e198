package io.viewq.lab.load;

import io.viewq.lab.link.Answer;
import io.viewq.lab.link.Grant;
import io.viewq.lab.link.Operation;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides one device's next operation. A working device enqueues one task for each that it
 * completes or cancels, so the backlog stays level, and claims from the queue that it last filled.
 * A parked one only waits for its zone's trickle, and completes what it gets.
 */
final class Routine {
  static final Duration LONG_POLL = Duration.ofSeconds(20);

  // Well below a queue's default limit, so that no task dies.
  private static final int MAX_ATTEMPTS = 5;
  private static final int QUEUES_PER_LONG_POLL = 3;

  private final Zone zone;
  private final Workload workload;
  private final boolean parked;
  private final RandomGenerator random;
  private @Nullable Grant held;
  private @Nullable String filledQueue;
  private @Nullable String queueToRefill;
  private boolean triedToDrain;

  Routine(Zone zone, Workload workload, boolean parked, RandomGenerator random) {
    this.zone = zone;
    this.workload = workload;
    this.parked = parked;
    this.random = random;
  }

  Operation next(long dueNanos) {
    if (parked) {
      return held == null ? zone.trickle().claim() : new Operation.Complete(held, null);
    }
    if (queueToRefill != null) {
      return zone.ledger().issue(queueToRefill, 1);
    }
    if (happens(zone.trickle().share())) {
      return zone.trickle().feed(dueNanos);
    }
    Operation byId =
        happens(workload.profile().byIdShare) ? zone.ledger().issueById(anyQueue(), random) : null;
    return byId == null ? work() : byId;
  }

  /** Returns the completion of the task that the device holds, if any. */
  @Nullable Operation nextToFinish() {
    return held == null ? null : new Operation.Complete(held, null);
  }

  /** Returns the next step towards an empty zone, or null after a claim has found nothing. */
  @Nullable Operation nextToDrain() {
    if (held != null) {
      triedToDrain = false;
      return nextToFinish();
    }
    // Holding nothing after a claim means that the claim found nothing.
    Operation claim =
        triedToDrain
            ? null
            : zone.ledger().queueWithReadyTask().map(Operation.Claim::new).orElse(null);
    triedToDrain = claim != null;
    return claim;
  }

  void answered(Operation operation, Answer answer, @Nullable Grant granted) {
    boolean cancelled = answer.tookEffect() && answer.state() == Answer.State.CANCELLED;
    switch (operation) {
      case Operation.Enqueue(String queue, _) -> {
        if (queueToRefill != null) {
          queueToRefill = null;
        } else if (!queue.equals(zone.trickle().queue())) {
          filledQueue = queue;
        }
      }
      case Operation.Requeue(Grant task) -> {
        held = null;
        filledQueue = cancelled ? null : task.queue();
      }
      case Operation.Claim _, Operation.Complete _ -> {
        held = granted;
        if (granted != null) {
          filledQueue = null;
        }
      }
      case Operation.Cancel(String queue, _) -> queueToRefill = cancelled ? queue : null;
      case Operation.Extend _, Operation.Update _, Operation.LookUp _ -> {}
    }
  }

  private Operation work() {
    if (held == null) {
      return filledQueue == null ? enqueue() : claim(filledQueue);
    }
    if (happens(workload.profile().renewalShare)) {
      return new Operation.Extend(held);
    }
    if (filledQueue != null) {
      return new Operation.Complete(held, new Operation.Claim(filledQueue));
    }
    if (held.attempt() < MAX_ATTEMPTS && happens(workload.mix().requeued())) {
      return new Operation.Requeue(held);
    }
    return happens(workload.mix().withNext()) ? enqueue() : new Operation.Complete(held, null);
  }

  /**
   * A long poll also names other queues. It is timed from when it was due, so it should not have to
   * wait just because the few tasks of a short queue are behind a held lock.
   */
  private Operation claim(String queue) {
    if (!happens(workload.profile().longPollShare)) {
      return new Operation.Claim(queue);
    }
    List<String> all = zone.queues();
    int first = all.indexOf(queue);
    List<String> queues =
        IntStream.range(first, first + Math.min(all.size(), QUEUES_PER_LONG_POLL))
            .mapToObj(i -> all.get(i % all.size()))
            .toList();
    return new Operation.Claim(queues, LONG_POLL, /* parked= */ false);
  }

  private Operation enqueue() {
    return zone.ledger().issue(anyQueue(), 1);
  }

  private String anyQueue() {
    return zone.queues().get(random.nextInt(zone.queues().size()));
  }

  private boolean happens(double share) {
    return random.nextDouble() < share;
  }
}
