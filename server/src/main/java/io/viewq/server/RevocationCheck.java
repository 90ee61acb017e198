package io.viewq.server;

import io.viewq.server.directory.Directory;
import io.viewq.server.security.TokenVerifier;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Verdict;
import java.util.List;

/**
 * Finds out when a node that has started knows which tokens are revoked. Its own map may be old or
 * lost, and so may that of the first node that it meets. So it asks the directory.
 *
 * <p>Nothing is revoked while the directory is down, and the node must serve even so. It then goes
 * by the newest map that the nodes within its reach have. It runs on the directory's thread.
 */
final class RevocationCheck {
  static final int PERIOD_MILLIS = 25;

  /** Long enough for a newer map to come down the tree. */
  private static final int CHECKS_OF_PATIENCE = 2_000 / PERIOD_MILLIS;

  /** It changes nothing, and is answered with a map as new as the directory's. */
  private static final Proposal QUESTION = Proposal.of(new Change.Revoke(List.of()));

  private final Directory directory;
  private final TokenVerifier tokens;
  private final boolean servesAlone;
  private volatile boolean isAsking;
  private volatile long directorysVersion = Long.MAX_VALUE;
  private int checksInTouch;

  /** {@code servesAlone} says that groups have one replica, and so need no other node. */
  RevocationCheck(Directory directory, TokenVerifier tokens, boolean servesAlone) {
    this.directory = directory;
    this.tokens = tokens;
    this.servesAlone = servesAlone;
  }

  void check() {
    if (tokens.isCurrent() || !directory.map().isPublished()) {
      return;
    }
    if (servesAlone || directory.isInTouch()) {
      checksInTouch++;
    }
    if (directory.map().version() >= directorysVersion || checksInTouch > CHECKS_OF_PATIENCE) {
      tokens.markCurrent();
    } else if (!isAsking) {
      isAsking = true;
      var _ = directory.propose(QUESTION).thenAccept(this::take);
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
