package io.viewq.lab.faults;

import io.viewq.admin.ClusterException;
import io.viewq.admin.Directories;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalNode;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.cluster.PrivateNetwork.Hop;
import io.viewq.lab.history.Entry.Blackout;
import io.viewq.lab.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Does faults to a local cluster, and undoes them. */
final class FaultInjector {
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(30);
  // A signal stops a process's threads one by one.
  private static final Duration FREEZING = Duration.ofMillis(200);

  private final List<LocalNode> nodes;
  private final @Nullable PrivateNetwork network;
  private final Path images;
  private final Recorder recorder;
  private final Launcher firstBuild;
  private final Set<LocalNode> stopped = new LinkedHashSet<>();
  private final Set<LocalNode> paused = new LinkedHashSet<>();
  private final Set<LocalNode> excused = new HashSet<>();
  private long blackoutFromNanos = Long.MAX_VALUE;

  FaultInjector(
      List<LocalNode> nodes, @Nullable PrivateNetwork network, Path images, Recorder recorder) {
    this.nodes = nodes;
    this.network = network;
    this.images = images;
    this.recorder = recorder;
    firstBuild = nodes.getFirst().launcher();
  }

  List<LocalNode> nodes() {
    return nodes;
  }

  boolean canDo(FaultKind mishap) {
    return mishap.harm != FaultKind.Harm.NETWORK || network != null;
  }

  void strike(FaultKind mishap, List<LocalNode> victims) throws IOException, InterruptedException {
    requireNoneFailed();
    switch (mishap) {
      case PARTITION -> cut((from, to) -> victims.contains(from) != victims.contains(to));
      case ONE_WAY_PARTITION -> cut((from, to) -> victims.contains(from) && !victims.contains(to));
      case PARTIAL_PARTITION -> cut((from, to) -> victims.contains(from) && victims.contains(to));
      case PAUSE -> pause(victims);
      case TERMINATE -> terminate(victims);
      default -> {
        kill(victims);
        tamper(mishap, victims);
      }
    }
    if (nodes.size() - stopped.size() - paused.size() <= FaultRun.REPLICAS / 2) {
      blackoutFromNanos = Math.min(blackoutFromNanos, recorder.nowNanos() + FREEZING.toNanos());
    }
  }

  /**
   * Restarts and resumes the nodes, and heals the network. If the cluster began on another build
   * than this one, each restart switches between the two.
   */
  void mend() throws IOException, InterruptedException {
    if (blackoutFromNanos < recorder.nowNanos()) {
      recorder.add(new Blackout(blackoutFromNanos, recorder.nowNanos()));
    }
    blackoutFromNanos = Long.MAX_VALUE;
    cut((_, _) -> false);
    for (LocalNode node : paused) {
      node.resume();
    }
    for (LocalNode node : stopped) {
      node.install(node.launcher().equals(firstBuild) ? firstBuild.forCurrentBuild() : firstBuild);
      node.start();
    }
    paused.clear();
    stopped.clear();
  }

  /** Lets a node stop by itself, as one does that is restarted after its removal. */
  void excuse(LocalNode node) {
    excused.add(node);
  }

  void requireNoneFailed() throws ClusterException {
    for (LocalNode node : nodes) {
      if (!stopped.contains(node) && !excused.contains(node) && !node.isRunning()) {
        throw new ClusterException(node.name() + " stopped by itself; see " + node.log());
      }
    }
  }

  /** Whether the node has been killed before, which keeps its disk for rolling back to. */
  boolean hasImage(LocalNode node) {
    return Files.exists(image(node));
  }

  private void tamper(FaultKind mishap, List<LocalNode> victims) throws IOException {
    for (LocalNode victim : victims.subList(0, mishap.rolledBack(victims.size()))) {
      victim.restoreDisk(image(victim));
    }
    for (LocalNode victim : victims) {
      switch (mishap) {
        case KILL -> {
          // A node that was wiped a moment ago has no disk to keep.
          if (victim.hasDisk()) {
            Directories.delete(image(victim));
            victim.copyDisk(image(victim));
          }
        }
        case WIPE -> victim.wipe();
        case REBOOT, REBOOT_ALL, ROLL_BACK_AND_REBOOT, REBOOT_ALL_WITH_ONE_OLD_DISK ->
            victim.forgetWitness();
        default -> {}
      }
    }
  }

  private Path image(LocalNode node) {
    return images.resolve(node.name());
  }

  private void kill(List<LocalNode> victims) {
    victims.parallelStream().forEach(LocalNode::kill);
    victims.forEach(paused::remove);
    stopped.addAll(victims);
  }

  private void terminate(List<LocalNode> victims) throws IOException, InterruptedException {
    List<LocalNode> awake = awake(victims);
    awake.forEach(LocalNode::terminate);
    stopped.addAll(awake);
    for (LocalNode node : awake) {
      if (!node.awaitExit(EXIT_LIMIT)) {
        throw new ClusterException(node.name() + " did not exit after SIGTERM; see " + node.log());
      }
    }
  }

  private void pause(List<LocalNode> victims) throws IOException, InterruptedException {
    for (LocalNode node : awake(victims)) {
      node.pause();
      paused.add(node);
    }
  }

  private List<LocalNode> awake(List<LocalNode> victims) {
    return victims.stream()
        .filter(v -> !stopped.contains(v) && !paused.contains(v) && !excused.contains(v))
        .toList();
  }

  private void cut(BiPredicate<LocalNode, LocalNode> isCut)
      throws IOException, InterruptedException {
    if (network == null) {
      return;
    }
    List<Hop> hops = new ArrayList<>();
    for (LocalNode from : nodes) {
      for (LocalNode to : nodes) {
        if (!from.equals(to) && isCut.test(from, to)) {
          hops.add(new Hop(from.address().host(), to.address().host()));
        }
      }
    }
    network.cut(hops);
  }
}
