package io.viewq.server;

import io.viewq.dispatch.access.RevocationSource;
import io.viewq.dispatch.access.RevokedTokens;
import io.viewq.server.directory.Directory;
import io.viewq.server.security.TokenVerifier;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Verdict;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Asks the directory which tokens are revoked: when the node starts, and for its groups that have
 * no complete copy. It runs on the directory's thread.
 *
 * <p>Each group refuses revoked tokens by itself. The node's own check only keeps them from its
 * pages and connections. So if the directory does not answer a starting node, which must serve even
 * so, the node goes by its map a little after it has reached any group.
 */
final class RevocationCheck implements RevocationSource {
  static final int PERIOD_MILLIS = 25;

  /** Long enough for a newer map to come down the tree. */
  private static final int CHECKS_OF_PATIENCE = 2_000 / PERIOD_MILLIS;

  private static final int CHECKS_PER_CALL = 250 / PERIOD_MILLIS;

  /** That of the node's own question, at its start. */
  private static final long FIRST_TICKET = 1;

  private record Answer(long ticket, long version) {}

  private final Directory directory;
  private final TokenVerifier tokens;
  private final AtomicLong lastTicket = new AtomicLong(FIRST_TICKET);
  private volatile Answer answer = new Answer(0, 0);
  private volatile long answeredTicket;

  private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
  private long checks;
  private long checksWithGroup;

  RevocationCheck(Directory directory, TokenVerifier tokens) {
    this.directory = directory;
    this.tokens = tokens;
  }

  @Override
  public RevokedTokens known() {
    return tokens.revoked();
  }

  @Override
  public long ask() {
    return lastTicket.incrementAndGet();
  }

  @Override
  public boolean isAnswered(long ticket) {
    return answeredTicket >= ticket;
  }

  void check(Scout scout) {
    if (!directory.map().isPublished()) {
      return;
    }
    Answer latest = answer;
    if (directory.map().version() >= latest.version()) {
      answeredTicket = latest.ticket();
    }
    long ticket = lastTicket.get();
    if (latest.ticket() < ticket && asking.isDone()) {
      asking = directory.propose(Proposal.of(new Change.Ask())).thenAccept(it -> take(ticket, it));
    }
    if (!tokens.isCurrent() && (isAnswered(FIRST_TICKET) || mayDoWithout(scout))) {
      tokens.markCurrent();
    }
  }

  private boolean mayDoWithout(Scout scout) {
    if (scout.found().isPresent()) {
      return ++checksWithGroup > CHECKS_OF_PATIENCE;
    }
    if (++checks % CHECKS_PER_CALL == 0) {
      scout.lookFurther();
    }
    return false;
  }

  private void take(long ticket, Verdict verdict) {
    if (verdict instanceof Verdict.Noted(long version)) {
      answer = new Answer(ticket, version);
    }
  }
}
