package io.viewq.server.directory;

import io.viewq.server.topology.Change;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import io.viewq.server.topology.Verdict;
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
  public void tick(Topology map, Function<Proposal, CompletableFuture<Verdict>> directory) {
    if (map.version() >= heardVersion) {
      answeredTicket = heardTicket;
    }
    long ticket = lastTicket.get();
    if (heardTicket < ticket && !isAsking) {
      isAsking = true;
      var _ = directory.apply(Proposal.of(new Change.Ask())).thenAccept(it -> take(ticket, it));
    }
  }

  private void take(long ticket, Verdict verdict) {
    isAsking = false;
    if (verdict instanceof Verdict.Noted(long version)) {
      heardTicket = ticket;
      heardVersion = version;
    }
  }
}
