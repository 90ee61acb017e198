package io.viewq.node.host;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.viewq.cluster.topology.EraGrant;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Clock;
import io.viewq.group.Era;
import io.viewq.node.directory.MapSource;
import java.util.concurrent.CompletableFuture;

/** Gets one group's new eras from the directory. */
record EraRequests(MapSource directory, int group, Clock clock) {
  CompletableFuture<Era> ask(Era.Request request) {
    Topology map = directory.map();
    if (group == map.directory()) {
      return completedFuture(request.ungranted()); // Nothing is above the directory.
    } else if (map.level() < EraGrant.LEVEL) {
      String level = "the cluster to be at level %d".formatted(EraGrant.LEVEL);
      return request.purpose() == Era.Purpose.RECOVERY
          ? withheld(level)
          : raiseLevel()
              .thenCompose(
                  result ->
                      withheld(
                          result instanceof ProposalResult.Refused(String reason)
                              ? level + ": " + reason
                              : level));
    }
    long era =
        Math.max(
            request.least(),
            request.purpose() == Era.Purpose.ORDINARY
                ? map.group(group).era() + 1
                : EraGrant.leastAfterLoss(map, group, clock.wallMillis() / 1_000));
    long ordinaryEra = request.purpose() == Era.Purpose.ORDINARY ? era : 0;
    var grant =
        new MapChange.Grant(
            group, request.replaces(), new EraGrant(era, request.nonce(), ordinaryEra));
    String token =
        request.purpose() == Era.Purpose.RECOVERY ? directory.recoveryTokenOf(group) : "";
    return directory
        .propose(new Proposal(grant, /* dryRun= */ false, /* force= */ false, token))
        .thenCompose(
            result ->
                switch (result) {
                  case ProposalResult.Noted _ ->
                      completedFuture(new Era(era, /* isGranted= */ true));
                  case ProposalResult.Refused(String reason) ->
                      withheld("a new era, which the directory refuses: " + reason);
                  case ProposalResult.Denied() ->
                      withheld("an order to recover from an admin whose token is not revoked");
                  default -> withheld("the directory to answer, which must grant a new era");
                });
  }

  /**
   * For a cluster that is restored into files which an earlier release's {@code init} wrote. It has
   * never served, so it has no release to go back to.
   */
  private CompletableFuture<ProposalResult> raiseLevel() {
    return directory
        .askPrograms()
        .thenApply(MapChange.Upgrade::new)
        .thenCompose(
            it -> directory.propose(new Proposal(it, /* dryRun= */ false, /* force= */ true)));
  }

  private static CompletableFuture<Era> withheld(String waitingFor) {
    return failedFuture(new IllegalStateException(waitingFor));
  }
}
