package io.viewq.server.api.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.server.api.Administration;
import io.viewq.server.api.survey.Surveyor;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import io.viewq.server.topology.Verdict;
import java.util.concurrent.CompletableFuture;

/**
 * Proposes a split only after the {@link SplitRoom} check.
 *
 * @param token the caller's, with which the other nodes are asked about their disks
 */
record SplitProposer(Administration administration, Surveyor surveyor, String token) {
  /** Less than a page may take, since its answer would not say that the outcome is unknown. */
  private static final long PATIENCE_MILLIS = 3_800;

  static boolean takes(Change change) {
    return change instanceof Change.MoveZones || change instanceof Change.Halve;
  }

  CompletableFuture<Verdict> propose(Proposal proposal) {
    return administration
        .propose(proposal.asDryRun())
        .thenCompose(
            verdict ->
                verdict instanceof Verdict.Accepted(Topology plan)
                    ? proposeIfItFits(proposal, plan)
                    : completedFuture(verdict))
        .completeOnTimeout(new Verdict.Unavailable(), PATIENCE_MILLIS, MILLISECONDS);
  }

  private CompletableFuture<Verdict> proposeIfItFits(Proposal proposal, Topology plan) {
    Topology before = administration.map().map();
    SplitRoom room = new SplitRoom(before, plan);
    // An older map may lack a split that has begun, and a repeat of that must not be refused.
    boolean mayRefuse = before.version() >= plan.version();
    return surveyor
        .disksOf(room.nodesToAsk(), token)
        .thenCompose(
            disks ->
                room.obstacle(disks, proposal.force())
                    .<Verdict>map(
                        why -> mayRefuse ? new Verdict.Refused(why) : new Verdict.Unavailable())
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> administration.propose(proposal)));
  }
}
