package io.viewq.node.host;

import io.viewq.api.backend.FrozenCopy;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.group.Snapshot;
import io.viewq.group.copy.Copy;
import io.viewq.group.copy.CopySource;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Freezes a standby's copy for a backup. It works on the ordering thread. */
public final class CopyFreezer {
  private static final int POLL_MILLIS = 20;
  private static final int PATIENCE_MILLIS = 4_000;

  private final HostContext node;
  private final RunningCopies copies;
  private final int group;
  private final long askedAtMillis;
  private final CompletableFuture<FrozenCopy> frozen = new CompletableFuture<>();

  private CopyFreezer(HostContext node, RunningCopies copies, int group) {
    this.node = node;
    this.copies = copies;
    this.group = group;
    this.askedAtMillis = node.clock().monotonicMillis();
  }

  /** Freezes it with all that it has now. It fails with a message for the operator. */
  public static CompletableFuture<FrozenCopy> asItIs(
      HostContext node, RunningCopies copies, int group) {
    CopyFreezer freezer = new CopyFreezer(node, copies, group);
    freezer.withCopy(
        hosted -> {
          long index = hosted.copy().end().index();
          long ageMillis = Math.max(1, hosted.copy().lagMillis());
          freezer.await(copy -> copy.delivered().index() >= index, ageMillis);
        });
    return freezer.frozen;
  }

  /**
   * Freezes it once it has all that the site had acknowledged before this call, which a read at the
   * site tells. It fails at once if the copy is far behind.
   */
  public static CompletableFuture<FrozenCopy> whenCurrent(
      HostContext node, RunningCopies copies, int group, BiConsumer<ValidRequest, Caller> router) {
    CopyFreezer freezer = new CopyFreezer(node, copies, group);
    freezer.withCopy(
        hosted -> {
          if (hosted.copy().lagMillis() > StandbyHealth.CURRENT_MILLIS) {
            freezer.fail("Its copy of the group is behind.");
          } else {
            router.accept(
                ValidRequest.ofNode(Requests.smallestReadOf(group).build()), freezer.new Reader());
          }
        });
    return freezer.frozen;
  }

  private final class Reader implements Caller {
    @Override
    public void reply(Reply reply) {
      long answeredAtMillis = node.clock().monotonicMillis();
      if (reply.hasFailure()) {
        fail("The site does not answer.");
        return;
      }
      // A position alone proves nothing, since a recovery gives positions out again.
      await(
          copy ->
              copy.delivered().position() >= reply.getPosition()
                  && copy.completeAtMillis().orElse(Long.MIN_VALUE) >= answeredAtMillis,
          /* ageMillis= */ 0);
    }

    @Override
    public boolean isGone() {
      return frozen.isDone();
    }
  }

  private void await(Predicate<Copy> isReady, long ageMillis) {
    withCopy(
        hosted -> {
          if (isReady.test(hosted.copy())) {
            freeze(hosted, ageMillis);
          } else if (node.clock().monotonicMillis() - askedAtMillis > PATIENCE_MILLIS) {
            fail("Its copy of the group did not catch up in time.");
          } else {
            node.threads().ordering().after(POLL_MILLIS, () -> await(isReady, ageMillis));
          }
        });
  }

  /** The splits and the level are read in the dispatcher's turn, so they are the snapshot's. */
  private void freeze(HostedCopy hosted, long ageMillis) {
    var _ =
        hosted
            .ask(
                dispatcher -> {
                  CompletableFuture<Snapshot> state = dispatcher.backup();
                  int splits = hosted.splits();
                  int level = hosted.level();
                  return state.thenApply(it -> new FrozenCopy(it, splits, level, ageMillis));
                })
            .whenComplete(
                (copy, failure) -> {
                  var _ =
                      failure == null
                          ? frozen.complete(copy)
                          : frozen.completeExceptionally(failure);
                });
  }

  private void withCopy(Consumer<HostedCopy> step) {
    node.threads()
        .ordering()
        .execute(
            () -> {
              HostedCopy hosted = copies.copy(group);
              if (hosted == null || hosted.asSource().flatMap(CopySource::goal).isEmpty()) {
                fail("This node has no whole copy of that group.");
              } else {
                step.accept(hosted);
              }
            });
  }

  private void fail(String why) {
    frozen.completeExceptionally(new IllegalStateException(why));
  }
}
