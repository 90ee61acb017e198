package io.viewq.node.host;

import io.viewq.group.Snapshot;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Freezes a replica after a read, which shows that it has all that has been acknowledged. */
public final class CurrentSnapshot implements Caller {

  private final HostedGroup group;
  private final CompletableFuture<CompletableFuture<Snapshot>> asked = new CompletableFuture<>();

  private CurrentSnapshot(HostedGroup group) {
    this.group = group;
  }

  /** Fails with an {@link InvalidRequestException} if the group refuses the token. */
  public static CompletableFuture<Snapshot> of(HostedGroup group, Optional<Bearer> bearer) {
    Request.Builder read = Requests.smallestReadOf(group.number());
    bearer.ifPresent(read::setBearer);
    CurrentSnapshot caller = new CurrentSnapshot(group);
    if (!group.offer(ValidRequest.ofNode(read.build()), caller)) {
      caller.fail("This node is overloaded.");
    }
    return caller.asked.thenCompose(Function.identity());
  }

  @Override
  public void reply(Reply reply) {
    if (reply.getFailure().getCode() == ErrorCode.UNAUTHENTICATED) {
      asked.completeExceptionally(
          new InvalidRequestException(ErrorCode.UNAUTHENTICATED, reply.getFailure().getMessage()));
    } else if (reply.hasFailure()) {
      fail(
          reply.getFailure().getCode() == ErrorCode.OVERLOADED
              ? "This node is overloaded."
              : "Its replica of the group is not serving.");
    } else {
      group.execute(dispatcher -> asked.complete(dispatcher.backup()));
    }
  }

  @Override
  public boolean isGone() {
    return false;
  }

  private void fail(String why) {
    asked.completeExceptionally(new IllegalStateException(why));
  }
}
