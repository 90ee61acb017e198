package io.viewq.fleet.link;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write that a simulated device sends. */
public sealed interface Operation {
  /** The kinds of operation, which are measured apart. */
  enum Verb {
    ENQUEUE,
    CLAIM,
    COMPLETE,
    REQUEUE
  }

  record NewTask(String id, byte[] payload, @Nullable String lock) {}

  record Enqueue(String queue, List<NewTask> tasks) implements Operation {}

  record Claim(String queue) implements Operation {}

  record Complete(Grant task, @Nullable Claim next) implements Operation {}

  record Requeue(Grant task) implements Operation {}

  default Verb verb() {
    return switch (this) {
      case Enqueue _ -> Verb.ENQUEUE;
      case Claim _ -> Verb.CLAIM;
      case Complete _ -> Verb.COMPLETE;
      case Requeue _ -> Verb.REQUEUE;
    };
  }

  /** Returns the claim that this operation makes, by itself or in the same step. */
  default @Nullable Claim claim() {
    return switch (this) {
      case Claim claim -> claim;
      case Complete complete -> complete.next();
      case Enqueue _, Requeue _ -> null;
    };
  }
}
