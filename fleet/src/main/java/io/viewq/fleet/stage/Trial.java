package io.viewq.fleet.stage;

import static java.util.Objects.requireNonNull;

import io.viewq.fleet.FleetException;
import io.viewq.fleet.cluster.Inspector.View;
import io.viewq.fleet.cluster.Inspector.ViewChange;
import io.viewq.fleet.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One round of a scenario, which knows whom it has harmed and how the groups stood before. */
public final class Trial {
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(30);

  private final Stage stage;
  private final Map<Integer, View> viewsBefore;
  private final Set<String> harmed = new HashSet<>();
  private final List<LocalNode> silenced = new ArrayList<>();

  /** What happens in each trial. */
  public interface Steps {
    void play(Trial trial) throws IOException, InterruptedException;
  }

  Trial(Stage stage) throws InterruptedException {
    this.stage = stage;
    viewsBefore = stage.inspector().views();
  }

  /** Marks a node as not healthy, so that its groups may remove it. */
  public LocalNode harm(LocalNode node) {
    harmed.add(node.name());
    return node;
  }

  /** Freezes a node with its connections open, until {@link #restore}. */
  public void silence(LocalNode node) throws IOException, InterruptedException {
    harm(node).pause();
    silenced.add(node);
  }

  public void kill(LocalNode node) {
    harm(node).kill();
  }

  /** Sends SIGTERM, and waits for the node to exit. */
  public void stop(LocalNode node) throws IOException, InterruptedException {
    harm(node).terminate();
    if (!node.awaitExit(EXIT_LIMIT)) {
      throw new FleetException(node.name() + " did not exit on SIGTERM");
    }
  }

  /** Brings all nodes back, and waits until each sequences its groups again. */
  public void restore() throws IOException, InterruptedException {
    for (LocalNode node : silenced) {
      if (node.isRunning()) {
        node.resume();
      }
    }
    silenced.clear();
    stage.cluster().start();
    stage.awaitSettled();
  }

  /** Also waits for the clients to move back, which they put off to spare it their handshakes. */
  public void restoreAndRest() throws IOException, InterruptedException {
    restore();
    Thread.sleep(stage.setup().rest());
  }

  /** Returns each group's views since the trial began. A silent node makes this slow. */
  public Map<Integer, List<ViewChange>> viewChanges() throws InterruptedException {
    return stage.inspector().changesSince(viewsBefore);
  }

  public int countViewChanges() throws InterruptedException {
    return stage.inspector().countChangesSince(viewsBefore);
  }

  /** Returns how often any one group has replaced its sequencer without a handover. */
  public long mostTakeoversInAGroup() throws InterruptedException {
    return viewChanges().values().stream()
        .mapToLong(changes -> changes.stream().filter(ViewChange::isFailover).count())
        .max()
        .orElse(0);
  }

  /** Counts the pairs of a group and a node that was left out of one of its views unharmed. */
  public long healthyMembersRemoved() throws InterruptedException {
    long removed = 0;
    for (Map.Entry<Integer, List<ViewChange>> group : viewChanges().entrySet()) {
      removed +=
          requireNonNull(viewsBefore.get(group.getKey())).members().stream()
              .filter(node -> !harmed.contains(node))
              .filter(node -> group.getValue().stream().anyMatch(v -> !v.members().contains(node)))
              .count();
    }
    return removed;
  }
}
