package io.viewq.api.http;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.RecoveryOrder;
import io.viewq.cluster.security.Gate;
import io.viewq.cluster.topology.Proposal;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.state.validation.InvalidRequestException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves each {@link AdminPath}, once its judge has taken the token. */
final class AdminRoutes {
  private static final Duration JUDGE_PATIENCE = Duration.ofSeconds(4);

  private static final String UNJUDGED =
      "This node must first hear from the directory that the token is not revoked, and has done nothing. Mend its link, or start the directory's nodes, and ask again.";

  private final Backend backend;
  private final NodePages pages;
  private final BackupPages backups;
  private final GapPages gaps;
  private final DirectoryPages directory;

  // Apart, so that no flood of reads keeps an operator from acting.
  private final PagesUnderWay reads;
  private final PagesUnderWay actions = new PagesUnderWay();

  AdminRoutes(
      Backend backend,
      NodePages pages,
      BackupPages backups,
      DirectoryPages directory,
      PagesUnderWay reads) {
    this.backend = backend;
    this.pages = pages;
    this.backups = backups;
    this.gaps = new GapPages(backend);
    this.directory = directory;
    this.reads = reads;
  }

  Endpoint endpointOf(AdminPath path, Gate gate) {
    return new Endpoint(
        path.needed,
        HttpMethod.POST,
        (received, target) -> {
          // Recovery can lose data, so an option that would be ignored must stop the request.
          target.allowOnly(List.of());
          return new HttpRoute.Pending(
              (path == AdminPath.GAP ? reads : actions)
                  .bounded(received, () -> serve(path, received, target, gate)));
        });
  }

  private CompletableFuture<Response> serve(
      AdminPath path, Received received, Target target, Gate gate) throws InvalidRequestException {
    Optional<Bearer> bearer = gate.bearer();
    byte[] body = received.body();
    return switch (path) {
      case BACKUP -> {
        gate.requireRevocations();
        boolean isOwnCommand = received.head().headers().get("User-Agent", "").startsWith("viewq/");
        yield backups.begin(
            target.path().getLast(), backups.readRequest(body), bearer, isOwnCommand);
      }
      case CHUNKS ->
          withoutBody(path, received, gate, () -> backups.read(target.path().getLast(), bearer));
      case BACKED_UP -> {
        gate.requireRevocations();
        Supplier<Response> noting = backups.readFinished(body);
        yield onceJudged(path, gate, () -> completedFuture(noting.get()));
      }
      case GAP -> {
        gate.requireRevocations();
        yield gaps.read(body, bearer);
      }
      case LEFT_OUT -> {
        gate.requireRevocations();
        String file = LeftOutPage.fileIn(body);
        yield onceJudged(path, gate, () -> new LeftOutPage(backend).read(file));
      }
      case CHANGES -> directory.change(received, gate);
      case RECOVER -> pages.recover(orderIn(body, gate));
      case DISCARD -> withoutBody(path, received, gate, directory::discard);
      case RECOVER_DIRECTORY -> withoutBody(path, received, gate, directory::recover);
      case FOUND_DIRECTORY -> withoutBody(path, received, gate, directory::found);
    };
  }

  private RecoveryOrder orderIn(byte[] body, Gate gate) throws InvalidRequestException {
    RecoveryOrder order = RecoveryBody.read(body);
    return gate.bearer()
        .map(it -> order.by(Proposal.textOf(gate.tokenId(), it, backend.version().level())))
        .orElse(order);
  }

  private CompletableFuture<Response> withoutBody(
      AdminPath path, Received received, Gate gate, Supplier<CompletableFuture<Response>> work)
      throws InvalidRequestException {
    JsonBody.read(received.body(), Shape.empty(), this);
    return onceJudged(path, gate, work);
  }

  private CompletableFuture<Response> onceJudged(
      AdminPath path, Gate gate, Supplier<CompletableFuture<Response>> work) {
    Bearer bearer = gate.bearer().orElse(null);
    if (bearer == null) {
      return work.get();
    }
    CompletableFuture<?> taken =
        switch (path.judge) {
          case ITS_WORK, THIS_NODE -> completedFuture(null);
          case DIRECTORY -> TokenCheck.atDirectory(bearer, backend, JUDGE_PATIENCE);
          case DIRECTORY_OR_A_GROUP -> TokenCheck.anywhere(bearer, backend, JUDGE_PATIENCE);
        };
    return taken
        .handle((_, failure) -> Optional.ofNullable(failure).map(AdminRoutes::refusalFor))
        .thenCompose(refusal -> refusal.map(CompletableFuture::completedFuture).orElseGet(work));
  }

  private static Response refusalFor(Throwable failure) {
    return requireNonNullElse(failure.getCause(), failure) instanceof InvalidRequestException denial
        ? Errors.of(ErrorCode.UNAUTHENTICATED, String.valueOf(denial.getMessage()))
        : Errors.notReady(UNJUDGED);
  }
}
