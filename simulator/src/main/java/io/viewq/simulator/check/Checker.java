package io.viewq.simulator.check;

import com.google.protobuf.MessageLite;
import io.viewq.group.Checkpoint;
import io.viewq.group.View;
import io.viewq.simulator.observe.Narrator;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observer;
import java.util.Arrays;
import java.util.stream.Collectors;

/** Judges a run by one promise. */
abstract class Checker implements Observer {
  final History history;

  Checker(History history) {
    this.history = history;
  }

  /** Judges an observation, before the history has it. */
  @Override
  public void observe(Observation observation) {}

  /** Judges the whole history, once the cluster has recovered and been audited. */
  void finish() {}

  /** Fails the run, naming the rule and the evidence, unless the rule holds. */
  final void require(boolean holds, String rule, Object... evidence) {
    if (!holds) {
      throw new CheckFailure(
          getClass().getSimpleName() + ": " + rule,
          Arrays.stream(evidence).map(Checker::describe).collect(Collectors.joining(" | ")));
    }
  }

  private static String describe(Object evidence) {
    return switch (evidence) {
      case MessageLite message -> Narrator.describe(message);
      case Checkpoint checkpoint -> Narrator.describe(checkpoint);
      case View view -> "view " + Narrator.describe(view);
      default -> evidence.toString();
    };
  }
}
