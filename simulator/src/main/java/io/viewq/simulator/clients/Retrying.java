package io.viewq.simulator.clients;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.simulator.cluster.Node;
import java.util.function.Consumer;

/**
 * One request that the checkers do not see. It goes to one node after another until it has a final
 * answer.
 */
public final class Retrying {
  private static final int RETRY_MILLIS = 400;

  private final Clients clients;
  private final Request request;
  private final Consumer<Reply> then;
  private boolean isOver;

  Retrying(Clients clients, Request request, Consumer<Reply> then) {
    this.clients = clients;
    this.request = request;
    this.then = then;
    clients.noteBegun();
  }

  void send() {
    if (!isOver) {
      sendOneCopy(clients, request, this::reply);
      clients.world.scheduler().afterMillis(RETRY_MILLIS, this::send);
    }
  }

  /** Asks any node, which may never answer. */
  static void sendOneCopy(Clients clients, Request request, Consumer<Reply> then) {
    sendOneCopy(clients, clients.dice.pick(clients.cluster.nodes()), request, then);
  }

  public static void sendOneCopy(
      Clients clients, Node node, Request request, Consumer<Reply> then) {
    int group = clients.cluster.registry().groupOf(request.getZone());
    node.onClientThread(() -> node.submit(group, Clients.validate(request), new Staying(then)));
  }

  private void reply(Reply reply) {
    if (!isOver && !Replies.asksForRetry(reply.getFailure().getCode())) {
      isOver = true;
      clients.noteEnded();
      then.accept(reply);
    }
  }

  private record Staying(Consumer<Reply> then) implements Caller {
    @Override
    public void reply(Reply reply) {
      then.accept(reply);
    }

    @Override
    public boolean isGone() {
      return false;
    }
  }
}
