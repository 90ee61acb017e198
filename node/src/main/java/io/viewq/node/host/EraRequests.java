package io.viewq.node.host;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.viewq.cluster.topology.EraGrant;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Era;
import io.viewq.node.directory.MapSource;
import java.util.concurrent.CompletableFuture;

/** Gets one group's new eras from the directory. */
record EraRequests(MapSource directory, int group) {
  CompletableFuture<Era> ask(Era.Request request) {
    Topology map = directory.map();
    if (group == map.directory()) {
      return completedFuture(request.ungranted()); // Nothing is above the directory.
    } else if (map.level() < EraGrant.LEVEL) {
      // Only release 0.4.0 restores into a cluster of that level, and it has paused the queues.
      return request.isRecovery()
          ? withheld("the cluster to be at level %d".formatted(EraGrant.LEVEL))
          : completedFuture(request.ungranted());
    }
    long era = Math.max(request.least(), map.group(group).era() + 1);
    var grant = new MapChange.Grant(group, request.replaces(), new EraGrant(era, request.nonce()));
    return directory
        .propose(Proposal.of(grant))
        .thenCompose(
            result ->
                switch (result) {
                  case ProposalResult.Noted _ ->
                      completedFuture(new Era(era, /* isGranted= */ true));
                  case ProposalResult.Refused(String reason) ->
                      withheld("a new era, which the directory refuses: " + reason);
                  default -> withheld("the directory to answer, which must grant a new era");
                });
  }

  private static CompletableFuture<Era> withheld(String waitingFor) {
    return failedFuture(new IllegalStateException(waitingFor));
  }
}
