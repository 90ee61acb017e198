package io.viewq.api.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.api.backend.Administration;
import io.viewq.api.survey.Surveyor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import java.util.concurrent.CompletableFuture;

/**
 * Proposes a split only after the {@link SplitRoom} check.
 *
 * @param token the caller's, with which the other nodes are asked about their disks
 */
record SplitProposer(Administration administration, Surveyor surveyor, String token) {
  /** Less than a page may take, since its answer would not say that the outcome is unknown. */
  private static final long PATIENCE_MILLIS = 3_800;

  static boolean takes(MapChange change) {
    return change instanceof MapChange.MoveZones || change instanceof MapChange.Halve;
  }

  CompletableFuture<ProposalResult> propose(Proposal proposal) {
    return administration
        .propose(proposal.asDryRun())
        .thenCompose(
            verdict ->
                verdict instanceof ProposalResult.Accepted(Topology plan)
                    ? proposeIfItFits(proposal, plan)
                    : completedFuture(verdict))
        .completeOnTimeout(new ProposalResult.Unavailable(), PATIENCE_MILLIS, MILLISECONDS);
  }

  private CompletableFuture<ProposalResult> proposeIfItFits(Proposal proposal, Topology plan) {
    Topology before = administration.map().map();
    SplitRoom room = new SplitRoom(before, plan);
    // An older map may lack a split that has begun, and a repeat of that must not be refused.
    boolean mayRefuse = before.version() >= plan.version();
    return surveyor
        .disksOf(room.nodesToAsk(), token)
        .thenCompose(
            disks ->
                room.obstacle(disks, proposal.force())
                    .<ProposalResult>map(
                        why ->
                            mayRefuse
                                ? new ProposalResult.Refused(why)
                                : new ProposalResult.Unavailable())
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> administration.propose(proposal)));
  }
}
