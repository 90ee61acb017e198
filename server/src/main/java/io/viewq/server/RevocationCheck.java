package io.viewq.server;

import io.viewq.server.directory.Directory;
import io.viewq.server.security.TokenVerifier;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Verdict;
import java.util.List;
import java.util.OptionalInt;

/**
 * Finds out when a node that has started knows which tokens are revoked. Its own map may be old or
 * lost, and so may those of the first nodes that it meets. So it asks the directory.
 *
 * <p>Nothing is revoked while the directory is down, and the node must serve even so. But it has
 * nothing to serve until it reaches a group that does. From then on it gives the directory a little
 * longer, and goes by the newest map of that group's nodes. It never goes by one that its settings
 * imply: a group may serve on nodes that have lost their maps, and every token ever revoked would
 * work there. It runs on the directory's thread.
 */
final class RevocationCheck {
  static final int PERIOD_MILLIS = 25;

  /** Long enough for a newer map to come down the tree. */
  private static final int CHECKS_OF_PATIENCE = 2_000 / PERIOD_MILLIS;

  private static final int CHECKS_PER_CALL = 250 / PERIOD_MILLIS;

  /** It changes nothing, and is answered with a map as new as the directory's. */
  private static final Proposal QUESTION = Proposal.of(new Change.Revoke(List.of()));

  private final Directory directory;
  private final TokenVerifier tokens;
  private final Scout scout;
  private volatile boolean isAsking;
  private volatile long directorysVersion = Long.MAX_VALUE;
  private long checks;
  private long checksWithGroup;

  RevocationCheck(Directory directory, TokenVerifier tokens, Scout scout) {
    this.directory = directory;
    this.tokens = tokens;
    this.scout = scout;
  }

  void check() {
    if (tokens.isCurrent() || !directory.map().isPublished()) {
      return;
    }
    if (directory.map().version() >= directorysVersion || mayDoWithout()) {
      tokens.markCurrent();
      return;
    }
    if (directory.isReceivingMap()) {
      return; // Each answer and each visit would bring another copy, and crowd a slow link.
    }
    if (!isAsking) {
      isAsking = true;
      var _ = directory.propose(QUESTION).thenAccept(this::take);
    }
    prepareToDoWithout();
  }

  /** A newer map that is known to exist is waited for, since a slow link may take long over it. */
  private boolean mayDoWithout() {
    return checksWithGroup > CHECKS_OF_PATIENCE
        && directorysVersion == Long.MAX_VALUE
        && !directory.knowsOfNewerMap();
  }

  private void prepareToDoWithout() {
    OptionalInt serving = scout.found();
    if (serving.isPresent()) {
      checksWithGroup++;
    }
    if (++checks % CHECKS_PER_CALL == 0) {
      serving.ifPresentOrElse(directory::compareWithNodesOf, scout::lookFurther);
    }
  }

  private void take(Verdict verdict) {
    if (verdict instanceof Verdict.Accepted accepted) {
      directorysVersion = accepted.map().version();
    } else {
      isAsking = false;
    }
  }
}
