package io.viewq.lab.link;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request that a simulated device sends. */
public sealed interface Operation {
  /** The kinds of operation, which are measured apart. */
  enum Verb {
    ENQUEUE,
    CLAIM,
    COMPLETE,
    REQUEUE,
    EXTEND,
    CANCEL,
    UPDATE,
    LOOK_UP,
    /** The claim of a device that was parked on an empty queue. */
    WAKE_UP
  }

  record NewTask(
      String id,
      byte[] payload,
      long priority,
      @Nullable String lock,
      @Nullable String aisle,
      @Nullable String tag) {}

  record Enqueue(String queue, List<NewTask> tasks) implements Operation {}

  /**
   * Claims one task from the first of the queues that has any.
   *
   * @param parked whether the device expects to wait for its task
   */
  record Claim(List<String> queues, Duration longestWait, boolean parked) implements Operation {
    public Claim(String queue) {
      this(List.of(queue), Duration.ZERO, /* parked= */ false);
    }
  }

  record Complete(Grant task, @Nullable Claim next) implements Operation {}

  record Requeue(Grant task) implements Operation {}

  record Extend(Grant task) implements Operation {}

  /** Names a task that the sender does not hold, and that may be in any state by now. */
  sealed interface ById extends Operation {
    String queue();

    String id();
  }

  record Cancel(String queue, String id) implements ById {}

  record Update(String queue, String id, long priority) implements ById {}

  record LookUp(String queue, String id) implements ById {}

  default Verb verb() {
    return switch (this) {
      case Enqueue _ -> Verb.ENQUEUE;
      case Claim claim -> claim.parked() ? Verb.WAKE_UP : Verb.CLAIM;
      case Complete _ -> Verb.COMPLETE;
      case Requeue _ -> Verb.REQUEUE;
      case Extend _ -> Verb.EXTEND;
      case Cancel _ -> Verb.CANCEL;
      case Update _ -> Verb.UPDATE;
      case LookUp _ -> Verb.LOOK_UP;
    };
  }

  /** Returns the claim that this operation makes, by itself or in the same step. */
  default @Nullable Claim claim() {
    return switch (this) {
      case Claim claim -> claim;
      case Complete complete -> complete.next();
      case Enqueue _, Requeue _, Extend _, ById _ -> null;
    };
  }
}
