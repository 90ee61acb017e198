package io.viewq.node.directory;

import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's one link towards the directory: to its parent, or while that fails, another.
 */
final class Uplink implements DirectoryLinks.Outcome {
  private static final int FIRST_REDIAL_MILLIS = 50;
  private static final int LAST_REDIAL_MILLIS = 1_000;

  /** How long a stand-in is kept before the parent is tried again. */
  private static final int STAND_IN_MILLIS = 10_000;

  /** A link that has lasted so long was not a failure. */
  private static final int SETTLED_MILLIS = 1_000;

  private final NodeId self;
  private final DirectoryLinks links;
  private final Clock clock;
  private final RandomGenerator random;
  private final Function<DirectoryLinks.Link, MapTreeLink> open;
  private @Nullable MapTreeLink branch;
  private boolean isDialling;
  private int failures;
  private long linkedMillis;
  private long redialMillis = Long.MIN_VALUE;

  Uplink(
      NodeId self,
      DirectoryLinks links,
      Clock clock,
      long seed,
      Function<DirectoryLinks.Link, MapTreeLink> open) {
    this.self = self;
    this.links = links;
    this.clock = clock;
    this.random = new SplittableRandom(seed);
    this.open = open;
  }

  /** Passes a proposal on. If it finds no directory that way, the next takes another. */
  void ask(Proposal proposal, int hops, CompletableFuture<ProposalResult> verdict) {
    MapTreeLink used = branch;
    if (used == null) {
      verdict.complete(new ProposalResult.Unavailable());
      return;
    }
    used.ask(proposal, hops, verdict);
    var _ =
        verdict.thenAccept(
            answer -> {
              if (answer instanceof ProposalResult.Unavailable
                  && used.equals(branch)
                  && !used.isBringingMap()
                  && ageMillis() > SETTLED_MILLIS) {
                drop(used, 1);
              }
            });
  }

  void tick(MapTree tree) {
    if (branch != null) {
      if (ageMillis() > STAND_IN_MILLIS
          && !branch.isBringingMap()
          && !tree.parentOf(self).equals(Optional.of(branch.peer()))) {
        drop(branch, 0);
      }
    } else if (!isDialling && clock.monotonicMillis() >= redialMillis) {
      Optional<NodeId> source = tree.sourceFor(self, failures, random);
      isDialling = source.isPresent();
      source.ifPresent(node -> links.dial(node, this));
    }
  }

  /** Replaces the link, whose hello no longer tells the truth. */
  void renew() {
    if (branch != null) {
      drop(branch, 0);
    }
  }

  void closed(MapTreeLink ended) {
    if (ended.equals(branch)) {
      branch = null;
      failures = ageMillis() > SETTLED_MILLIS ? 0 : failures;
      backOff();
    }
  }

  @Override
  public void connected(DirectoryLinks.Link link) {
    isDialling = false;
    linkedMillis = clock.monotonicMillis();
    branch = open.apply(link);
  }

  @Override
  public void failed() {
    isDialling = false;
    backOff();
  }

  private void drop(MapTreeLink dropped, int failuresSoFar) {
    branch = null;
    failures = failuresSoFar;
    dropped.close();
  }

  private void backOff() {
    failures++;
    redialMillis =
        clock.monotonicMillis()
            + Math.min((long) failures * FIRST_REDIAL_MILLIS, LAST_REDIAL_MILLIS);
  }

  private long ageMillis() {
    return clock.monotonicMillis() - linkedMillis;
  }
}
