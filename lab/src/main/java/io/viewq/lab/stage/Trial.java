package io.viewq.lab.stage;

import io.viewq.admin.ClusterException;
import io.viewq.admin.local.Inspector.View;
import io.viewq.admin.local.LocalNode;
import io.viewq.cluster.config.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One round of a scenario, which knows whom it has harmed and how the groups stood before. */
public final class Trial {
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(30);

  private final Stage stage;
  private final Map<Integer, View> viewsBefore;
  private final Map<String, Address> harmed = new HashMap<>();
  private final List<LocalNode> silenced = new ArrayList<>();

  /** Whether another trial follows, for which the clients have yet to go back. */
  private boolean mustAwaitClients;

  /** What happens in each trial. */
  public interface Steps {
    void play(Trial trial) throws IOException, InterruptedException;
  }

  Trial(Stage stage, boolean isLast) throws InterruptedException {
    mustAwaitClients = !isLast;
    this.stage = stage;
    viewsBefore = stage.inspector().views();
  }

  /** Marks a node as not healthy, so that its groups may remove it. */
  public LocalNode harm(LocalNode node) {
    harmed.put(node.name(), node.address());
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
      throw new ClusterException(node.name() + " did not exit on SIGTERM");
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
    stage.restartNodes();
    stage.awaitSettled();
  }

  /** Also waits for the clients to move back, which they put off to spare it their handshakes. */
  public void restoreAndRest() throws IOException, InterruptedException {
    restore();
    Thread.sleep(stage.setup().rest());
    awaitClients();
  }

  void awaitClients() throws InterruptedException {
    if (mustAwaitClients) {
      mustAwaitClients = false;
      stage.awaitClientsOf(harmed());
    }
  }

  List<Address> harmed() {
    return List.copyOf(harmed.values());
  }

  /** Returns the views since the trial began. */
  public ViewHistory views() throws InterruptedException {
    return stage.viewsSince(viewsBefore);
  }

  public long takeoversFromHealthyNodes() throws InterruptedException {
    return views().takeoversExceptFrom(harmed.keySet());
  }

  long healthyMembersRemoved() throws InterruptedException {
    return views().membersRemovedExcept(harmed.keySet());
  }
}
