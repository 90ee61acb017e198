package io.viewq.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.cluster.security.RevocationText;
import io.viewq.cluster.security.TokenVerifier;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.service.Caller;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Asks each data group about the revocations in its log, until it answers. */
final class RevocationProbe {
  /** With the directory's answer, this fits into one request. */
  private static final int PATIENCE_MILLIS = 2_000;

  /** To send more to each of many groups would use the patience up, at every try. */
  private static final int MOST_IDS_SENT = 100;

  private static final Executor SOON = CompletableFuture.delayedExecutor(100, MILLISECONDS);

  private final Search search;
  private final BiConsumer<ValidRequest, Caller> router;
  private final Predicate<Reply> answers;
  private final Set<Integer> lacking = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<@Nullable Void> over = new CompletableFuture<>();

  /** {@code answers} takes a reply, and says whether its group need not be asked again. */
  private RevocationProbe(
      Search.Builder search, BiConsumer<ValidRequest, Caller> router, Predicate<Reply> answers) {
    this.router = router;
    this.search = search.setSought(Sought.ALL_QUEUES).setLimit(1).build();
    this.answers = answers;
  }

  /**
   * Returns, within a few seconds, those of the groups that have not shown that they have the ids.
   *
   * @param listed all that the map has revoked
   */
  static CompletableFuture<List<Integer>> groupsLacking(
      List<String> ids,
      List<String> listed,
      List<Integer> groups,
      BiConsumer<ValidRequest, Caller> router) {
    RevokedTokens all = RevocationText.readAll(listed);
    // A blanket revocation stands for those that it covers, which no group will have.
    RevokedTokens awaited =
        RevocationText.readAll(ids)
            .apply(RevokedTokens.of(all.stream().filter(Revocation::isBlanket)));
    Search.Builder search = Search.newBuilder();
    awaited.stream().limit(MOST_IDS_SENT).map(Revocation::token).forEach(search::addRevokedTokens);
    if (ids.size() > MOST_IDS_SENT || awaited.hasScopes()) {
      search.setKnownRevocations(all.sum());
    }
    // A group that lacks one of those sent refuses. One with another sum gives its whole list.
    Predicate<Reply> hasAll =
        reply ->
            reply.getFound().getRevokedTokensCount() == 0
                || RevokedTokens.listedIn(reply.getFound()).changeTo(awaited).isEmpty();
    return new RevocationProbe(search, router, hasAll).ask(groups);
  }

  /** Returns, within a few seconds, those of the groups that have answered no read. */
  static CompletableFuture<List<Integer>> groupsOutOfReach(
      List<Integer> groups, BiConsumer<ValidRequest, Caller> router) {
    return groups.isEmpty()
        ? CompletableFuture.completedFuture(groups)
        : groupsLacking(List.of(), List.of(), groups, router);
  }

  /** Has the node refuse all that the groups do. Returns those that did not answer in time. */
  static CompletableFuture<List<Integer>> gather(
      TokenVerifier tokens, List<Integer> groups, BiConsumer<ValidRequest, Caller> router) {
    Search.Builder search = Search.newBuilder().setKnownRevocations(tokens.revoked().sum());
    Predicate<Reply> answers =
        reply -> {
          tokens.revoke(RevokedTokens.listedIn(reply.getFound()));
          return true;
        };
    return new RevocationProbe(search, router, answers).ask(groups);
  }

  private CompletableFuture<List<Integer>> ask(List<Integer> groups) {
    lacking.addAll(groups);
    // Not on the caller's thread, since there may be thousands.
    SOON.execute(() -> groups.forEach(group -> new Read(group).send()));
    return over.completeOnTimeout(null, PATIENCE_MILLIS, MILLISECONDS)
        .thenApply(_ -> lacking.stream().sorted().toList());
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
        router.accept(ValidRequest.ofNode(request), this);
      }
    }

    @Override
    public void reply(Reply reply) {
      if (reply.hasFailure() || !answers.test(reply)) {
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
