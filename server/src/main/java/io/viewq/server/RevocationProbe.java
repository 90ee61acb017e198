package io.viewq.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.server.security.TokenVerifier;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads from each data group, until it shows that some revocations are in its log. */
final class RevocationProbe {
  /** With the directory's answer, this fits into one request. */
  private static final int PATIENCE_MILLIS = 2_000;

  private static final Executor SOON = CompletableFuture.delayedExecutor(100, MILLISECONDS);

  private final Search search;
  private final BiConsumer<ValidRequest, Caller> router;
  private final Set<Integer> lacking = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<@Nullable Void> over = new CompletableFuture<>();

  private RevocationProbe(List<String> ids, BiConsumer<ValidRequest, Caller> router) {
    this.router = router;
    this.search =
        Search.newBuilder()
            .setSought(Sought.ALL_QUEUES)
            .setLimit(1)
            .addAllRevokedTokens(ids.stream().map(TokenVerifier::digestOf).toList())
            .build();
  }

  /** Returns, within a few seconds, those of the groups that have not shown it. */
  static CompletableFuture<List<Integer>> groupsLacking(
      List<String> ids, List<Integer> groups, BiConsumer<ValidRequest, Caller> router) {
    RevocationProbe probe = new RevocationProbe(ids, router);
    probe.lacking.addAll(groups);
    // Not on the caller's thread, since there may be thousands.
    SOON.execute(() -> groups.forEach(group -> probe.new Read(group).send()));
    return probe
        .over
        .completeOnTimeout(null, PATIENCE_MILLIS, MILLISECONDS)
        .thenApply(_ -> probe.lacking.stream().sorted().toList());
  }

  private final class Read implements Caller {
    private final int group;

    Read(int group) {
      this.group = group;
    }

    void send() {
      if (!isGone()) {
        Request request =
            Request.newBuilder().setSearch(search.toBuilder().setGroup(group)).build();
        router.accept(new ValidRequest(request, 0), this);
      }
    }

    @Override
    public void reply(Reply reply) {
      if (reply.hasFailure()) {
        SOON.execute(this::send);
      } else if (lacking.remove(group) && lacking.isEmpty()) {
        over.complete(null);
      }
    }

    @Override
    public boolean isGone() {
      return over.isDone();
    }
  }
}
