package io.viewq.server.host;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Snapshot;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Freezes a replica after a read, which shows that it has all that has been acknowledged. */
public final class CurrentSnapshot implements Caller {
  /** It names no zone, since the group would refuse one that it does not own. */
  private static final Request ANY_READ =
      Request.newBuilder()
          .setSearch(Search.newBuilder().setSought(Sought.ALL_QUEUES).setLimit(1))
          .build();

  private final HostedGroup group;
  private final CompletableFuture<CompletableFuture<Snapshot>> asked = new CompletableFuture<>();

  private CurrentSnapshot(HostedGroup group) {
    this.group = group;
  }

  /** Fails with an {@link InvalidRequestException} if the group refuses the token. */
  public static CompletableFuture<Snapshot> of(HostedGroup group, Optional<Bearer> bearer) {
    Request.Builder read = ANY_READ.toBuilder();
    bearer.ifPresent(read::setBearer);
    CurrentSnapshot caller = new CurrentSnapshot(group);
    try {
      if (!group.offer(ValidRequest.of(read.build()), caller)) {
        caller.fail("This node is overloaded.");
      }
    } catch (InvalidRequestException e) {
      throw new IllegalStateException(e);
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
