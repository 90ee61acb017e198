package io.viewq.api.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.api.backend.Backend;
import io.viewq.cluster.security.RevocationText;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Caller;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Asks a group whether it still takes a token. This node may have missed its revocation. */
final class TokenCheck implements Caller {
  private static final Executor SOON = CompletableFuture.delayedExecutor(100, MILLISECONDS);

  private final Backend backend;
  private final ValidRequest read;
  private final CompletableFuture<@Nullable Void> taken = new CompletableFuture<>();

  private TokenCheck(Backend backend, ValidRequest read) {
    this.backend = backend;
    this.read = read;
  }

  /**
   * Asks again through a failover or an overload. Fails with an {@link InvalidRequestException} if
   * the group refuses the token.
   */
  static CompletableFuture<@Nullable Void> at(
      int group, Bearer bearer, Backend backend, Duration patience) {
    TokenCheck check =
        new TokenCheck(
            backend, ValidRequest.ofNode(Requests.smallestReadOf(group).setBearer(bearer).build()));
    check.send();
    return check.taken.orTimeout(patience.toMillis(), MILLISECONDS);
  }

  /** The same, but the directory judges. */
  static CompletableFuture<@Nullable Void> atDirectory(
      Bearer bearer, Backend backend, Duration patience) {
    CompletableFuture<@Nullable Void> taken = new CompletableFuture<>();
    askDirectory(bearer, backend, taken);
    return taken.orTimeout(patience.toMillis(), MILLISECONDS);
  }

  /** The same, but a group that serves at this node may answer first. */
  static CompletableFuture<?> anywhere(Bearer bearer, Backend backend, Duration patience) {
    CompletableFuture<?> byDirectory = atDirectory(bearer, backend, patience);
    CompletableFuture<?> byGroup =
        backend
            .replicas()
            .thenCompose(
                replicas ->
                    replicas.stream()
                        .filter(it -> it.status().serving())
                        .findFirst()
                        .map(it -> at(it.group(), bearer, backend, patience))
                        .orElseGet(CompletableFuture::new));
    return CompletableFuture.anyOf(byDirectory, byGroup);
  }

  private static void askDirectory(
      Bearer bearer, Backend backend, CompletableFuture<@Nullable Void> taken) {
    var _ =
        backend
            .administration()
            .propose(Proposal.FOR_PRESENT_MAP)
            .whenCompleteAsync(
                (verdict, _) -> {
                  if (!(verdict instanceof ProposalResult.Accepted(Topology map))) {
                    if (!taken.isDone()) {
                      SOON.execute(() -> askDirectory(bearer, backend, taken));
                    }
                  } else if (RevocationText.readAll(map.revoked()).includes(bearer)) {
                    taken.completeExceptionally(
                        new InvalidRequestException(
                            ErrorCode.UNAUTHENTICATED, RevokedTokens.MESSAGE));
                  } else {
                    taken.complete(null);
                  }
                });
  }

  private void send() {
    if (!isGone()) {
      backend.submitToGroup(read, this);
    }
  }

  @Override
  public void reply(Reply reply) {
    Failure failure = reply.getFailure();
    if (!reply.hasFailure()) {
      taken.complete(null);
    } else if (failure.getCode() == ErrorCode.UNAUTHENTICATED) {
      taken.completeExceptionally(
          new InvalidRequestException(failure.getCode(), failure.getMessage()));
    } else {
      SOON.execute(this::send);
    }
  }

  @Override
  public boolean isGone() {
    return taken.isDone();
  }
}
