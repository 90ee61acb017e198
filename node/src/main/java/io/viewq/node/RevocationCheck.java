package io.viewq.node;

import io.viewq.cluster.security.RevocationText;
import io.viewq.cluster.security.TokenVerifier;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.node.directory.Directory;
import io.viewq.node.directory.MapQuestions;
import io.viewq.service.Caller;
import io.viewq.state.access.RevocationSource;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the directory which tokens are revoked: when the node starts, and for its groups that have
 * no complete copy. It also gives the directory those that only groups still have. It runs on the
 * directory's thread.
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

  private static final Logger LOG = LoggerFactory.getLogger(RevocationCheck.class);

  private final Directory directory;
  private final TokenVerifier tokens;
  private final MapQuestions questions = new MapQuestions();

  /** That of the node's own question, at its start. */
  private final long firstTicket = questions.ask();

  private final AtomicLong recoveries = new AtomicLong();
  private volatile long recoveriesServed;
  private CompletableFuture<?> givingBack = CompletableFuture.completedFuture(null);

  /** Drawn when a group showed what the map lacks, or else 0. */
  private long unlistedTicket;

  private volatile boolean isListFull;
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
  public void add(RevokedTokens ofGroup) {
    tokens.revoke(ofGroup);
  }

  @Override
  public long ask(boolean isRecovered) {
    if (isRecovered) {
      recoveries.incrementAndGet(); // Before the ticket can be seen.
    }
    return questions.ask();
  }

  @Override
  public boolean isAnswered(long ticket) {
    return questions.isAnswered(ticket);
  }

  void check(GroupProbe probe, BiConsumer<ValidRequest, Caller> router) {
    if (!directory.map().isPublished()) {
      return;
    }
    questions.tick(directory.map(), question -> put(question, router));
    if (!tokens.isCurrent() && (isAnswered(firstTicket) || mayDoWithout(probe))) {
      tokens.markCurrent();
    }
    if (givingBack.isDone() && !isListFull) {
      giveBack();
    }
  }

  /** A group's log is often ahead of this node's map, so the directory is first asked if it is. */
  private void giveBack() {
    RevokedTokens unlisted = tokens.unlisted();
    if (unlisted.isEmpty()) {
      unlistedTicket = 0;
    } else if (unlistedTicket == 0) {
      unlistedTicket = ask(/* isRecovered= */ false);
    } else if (isAnswered(unlistedTicket)) {
      unlistedTicket = 0;
      List<String> entries = unlisted.stream().map(RevocationText::of).toList();
      givingBack =
          directory
              .propose(Proposal.of(new MapChange.Revoke(entries)))
              .thenAccept(
                  verdict -> {
                    if (verdict instanceof ProposalResult.Refused(String reason)) {
                      LOG.error("cannot revoke {} tokens again: {}", entries.size(), reason);
                      isListFull = true;
                    }
                  });
    }
  }

  private boolean mayDoWithout(GroupProbe probe) {
    if (probe.found().isPresent()) {
      return ++checksWithGroup > CHECKS_OF_PATIENCE;
    }
    if (++checks % CHECKS_PER_CALL == 0) {
      probe.lookFurther();
    }
    return false;
  }

  /** For a recovered group, the answer counts only once the other groups have been read too. */
  private CompletableFuture<ProposalResult> put(
      Proposal question, BiConsumer<ValidRequest, Caller> router) {
    long due = recoveries.get();
    return directory
        .propose(question)
        .thenCompose(
            verdict -> {
              if (due == recoveriesServed || !(verdict instanceof ProposalResult.Noted)) {
                return CompletableFuture.completedFuture(verdict);
              }
              recoveriesServed = due;
              return RevocationProbe.gather(
                      tokens, directory.map().dataGroups().boxed().toList(), router)
                  .thenApplyAsync(_ -> verdict, directory::execute);
            });
  }
}
