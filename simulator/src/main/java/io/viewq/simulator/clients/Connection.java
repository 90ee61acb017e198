package io.viewq.simulator.clients;

import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Caller;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Scheduler;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Observation.Arrived;
import io.viewq.state.validation.ValidRequest;
import java.util.function.Consumer;

/** The way back for the reply to one attempt. */
public final class Connection implements Caller {
  /** The API promises some answer this long after a request's {@code wait_ms}. */
  private static final long ANSWER_MILLIS = 5_000;

  private final Clients clients;
  private final Attempt attempt;
  private final Consumer<Answered> listener;
  private long arrivalMillis;
  private long unreadMillis;
  private boolean answered;
  private boolean closed;

  Connection(Clients clients, Attempt attempt, Consumer<Answered> listener) {
    this.clients = clients;
    this.attempt = attempt;
    this.listener = listener;
  }

  /** Hands the request to its node, which must answer in time unless it or the caller stops. */
  void arrive(ValidRequest request) {
    Scheduler scheduler = clients.world.scheduler();
    arrivalMillis = scheduler.nowMillis();
    Node node = clients.cluster.node(attempt.node());
    clients.world.report(new Arrived(attempt));
    node.onClientThread(
        () -> {
          unreadMillis = scheduler.nowMillis() - arrivalMillis;
          node.submit(attempt.operation().group(), request, this);
        });
    scheduler.afterMillis(
        Requests.waitMillis(request.request()) + ANSWER_MILLIS,
        () -> {
          if (!answered
              && !closed
              && node.hasRunSince(attempt.operation().group(), arrivalMillis)) {
            throw new CheckFailure("a request got no reply", attempt.toString());
          }
        });
  }

  @Override
  public void reply(Reply ofNode) {
    Reply reply = EncodedEvents.decoded(ofNode);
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

  @Override
  public long waitedMillis() {
    return unreadMillis;
  }

  public void close() {
    closed = true;
  }
}
