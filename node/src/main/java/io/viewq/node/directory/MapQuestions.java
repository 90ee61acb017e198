package io.viewq.node.directory;

import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Finds out when this node's map has all that the directory had at some moment. Those who ask at
 * about the same time share one question. See {@link MapSource#ask}.
 */
public final class MapQuestions {
  private final AtomicLong lastTicket = new AtomicLong();
  private volatile long answeredTicket;
  private long heardTicket;
  private long heardVersion;
  private boolean isAsking;

  /** For any thread. */
  public long ask() {
    return lastTicket.incrementAndGet();
  }

  /** For any thread. */
  public boolean isAnswered(long ticket) {
    return answeredTicket >= ticket;
  }

  /** {@code directory} passes a proposal on, and completes the verdict on this thread. */
  public void tick(Topology map, Function<Proposal, CompletableFuture<ProposalResult>> directory) {
    if (map.version() >= heardVersion) {
      answeredTicket = heardTicket;
    }
    long ticket = lastTicket.get();
    if (heardTicket < ticket && !isAsking) {
      isAsking = true;
      var _ = directory.apply(Proposal.of(new MapChange.Ask())).thenAccept(it -> take(ticket, it));
    }
  }

  private void take(long ticket, ProposalResult verdict) {
    isAsking = false;
    if (verdict instanceof ProposalResult.Noted(long version)) {
      heardTicket = ticket;
      heardVersion = version;
    }
  }
}
