package io.viewq.simulator.script;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.simulator.clients.Connection;
import io.viewq.simulator.observe.Observation.Answered;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** One copy of an operation, sent to one node over a connection of its own. */
public final class Copy {
  private final Scenario scenario;
  private final List<Answered> answers = new ArrayList<>();
  private final Connection connection;

  Copy(Scenario scenario, Function<Consumer<Answered>, Connection> send) {
    this.scenario = scenario;
    connection = send.apply(answers::add);
  }

  public boolean isAnswered() {
    return !answers.isEmpty();
  }

  /** Runs until it is answered. */
  public Reply await() {
    scenario.runUntil("the copy is answered", this::isAnswered);
    return answers.getFirst().reply();
  }

  /** Runs until it is answered; the code is unspecified if the answer is no error. */
  public ErrorCode awaitError() {
    return await().getFailure().getCode();
  }

  /** Closes the connection, so that no answer arrives. */
  public void hangUp() {
    connection.close();
  }
}
