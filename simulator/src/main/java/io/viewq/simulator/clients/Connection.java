package io.viewq.simulator.clients;

import io.viewq.dispatch.Caller;
import io.viewq.protocol.wire.Reply;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.Observation.Answered;
import java.util.function.Consumer;

/** The way back for the reply to one attempt. */
public final class Connection implements Caller {
  private final Clients clients;
  private final Attempt attempt;
  private final Consumer<Answered> listener;
  private boolean answered;
  private boolean closed;

  Connection(Clients clients, Attempt attempt, Consumer<Answered> listener) {
    this.clients = clients;
    this.attempt = attempt;
    this.listener = listener;
  }

  @Override
  public void reply(Reply reply) {
    if (answered) {
      throw new CheckFailure("a request got two replies", attempt.toString());
    }
    answered = true;
    Answered answer = new Answered(attempt, reply);
    clients.world.report(answer);
    clients.carry(
        () -> {
          if (!closed) {
            listener.accept(answer);
          }
        });
  }

  @Override
  public boolean isGone() {
    return closed;
  }

  public void close() {
    closed = true;
  }
}
