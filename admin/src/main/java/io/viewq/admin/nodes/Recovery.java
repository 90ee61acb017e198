package io.viewq.admin.nodes;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.RecoveryPlan.Step;
import io.viewq.admin.text.Terminal;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.NodeAddress;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;

/**
 * Carries out a {@link RecoveryPlan}. Copying a deep backlog may take hours, so it goes on for as
 * long as some node says that it is recovering a group.
 */
public final class Recovery {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(30);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration HAND_OVER_PATIENCE = Duration.ofSeconds(30);

  private static final int MOST_OBSTACLES = 20;

  private final Nodes nodes;
  private final RecoveryPlan plan;
  private final PrintWriter out;

  /** A group that has served leaves this for good: a later failure needs a new word. */
  private final List<Step> pending;

  private final Set<Integer> announced = new HashSet<>();

  /** By group, the last reason that a node gave for not beginning it again. */
  private final Map<Integer, String> refusals = new TreeMap<>();

  public Recovery(Nodes nodes, RecoveryPlan plan, PrintWriter out) {
    this.nodes = nodes;
    this.plan = plan;
    this.out = out;
    pending = new ArrayList<>(plan.steps());
  }

  /** Returns the cluster's condition once all that was planned serves, or can get no further. */
  public Health run() throws InterruptedException {
    try {
      return vouchUntilOver();
    } catch (CommandException e) {
      if (e.exitCode() != ExitCode.DENIED || announced.isEmpty()) {
        throw e;
      }
      throw new CommandException(
          ExitCode.FAILED,
          "the recovery has begun, but must be run again with another token: " + e.getMessage());
    }
  }

  /**
   * Waits for the recovered groups to hand over to those that were postponed, and returns the plan
   * for these. It looks twice, since a child that has just been forked may serve by itself.
   */
  public RecoveryPlan planPostponed() throws InterruptedException {
    long underWayAt = System.nanoTime();
    long reportedAt = underWayAt;
    List<Integer> seen = List.of();
    while (true) {
      Thread.sleep(POLL_INTERVAL);
      RecoveryPlan next = nodes.planRecovery().after(plan);
      if (!next.beingCopied().isEmpty()) {
        underWayAt = System.nanoTime();
        if (hasPassed(REPORT_INTERVAL, reportedAt)) {
          reportedAt = underWayAt;
          out.println(
              "Still waiting for a node to make or list its copy of "
                  + plan.describe(next.beingCopied())
                  + ".");
        }
      }
      List<Integer> groups = next.steps().stream().map(Step::group).toList();
      boolean isSettled = groups.isEmpty() ? next.postponed().isEmpty() : groups.equals(seen);
      if (isSettled || hasPassed(HAND_OVER_PATIENCE, underWayAt)) {
        return next;
      }
      seen = groups;
    }
  }

  /**
   * Says why the nodes would not begin groups again that still wait. The directory's reason stands
   * for all, since the others wait for it.
   */
  public List<String> refusals() {
    List<Integer> refused =
        pending.stream()
            .filter(Step::beginsAgain)
            .map(Step::group)
            .filter(refusals::containsKey)
            .toList();
    return (refused.contains(plan.directory()) ? List.of(plan.directory()) : refused)
        .stream()
            .collect(
                groupingBy(
                    group -> String.valueOf(refusals.get(group)), LinkedHashMap::new, toList()))
            .entrySet()
            .stream()
            .map(
                it ->
                    "%s cannot begin again: %s"
                        .formatted(plan.describe(it.getValue()), it.getKey()))
            .toList();
  }

  private Health vouchUntilOver() throws InterruptedException {
    long underWayAt = System.nanoTime();
    long reportedAt = underWayAt;
    while (true) {
      if (vouch()) {
        underWayAt = System.nanoTime();
      }
      Thread.sleep(POLL_INTERVAL);
      Health health = nodes.survey();
      pending.removeIf(step -> step.servesIn(health));
      if (plan.isDone(health) || hasPassed(PATIENCE, underWayAt)) {
        return health;
      }
      if (hasPassed(REPORT_INTERVAL, reportedAt) && !pending.isEmpty()) {
        reportedAt = System.nanoTime();
        out.println(
            "Still copying " + plan.describe(pending.stream().map(Step::group).toList()) + ".");
        reportObstacles(health);
      }
    }
  }

  /** A node with a full disk goes on trying, and only its reason tells that from a long copy. */
  private void reportObstacles(Health health) {
    health.waiting().stream()
        .filter(group -> pending.stream().anyMatch(step -> step.group() == group.group()))
        .flatMap(group -> group.notReady().stream())
        .map(it -> "  " + it.node() + ": " + it.reason())
        .distinct()
        .limit(MOST_OBSTACLES)
        .forEach(line -> out.println(Terminal.escape(line)));
  }

  /**
   * Gives each group's word to one node, since two would compete to lead the flush. The one with
   * the newest log comes first: it has nothing to fetch. Returns whether any node took the word.
   */
  private boolean vouch() {
    List<Step> untaken = new ArrayList<>(pending);
    int mostSources = pending.stream().mapToInt(step -> step.sources().size()).max().orElse(0);
    for (int rank = 0; rank < mostSources; rank++) {
      byNodeOfRank(untaken, rank)
          .forEach(
              (node, steps) -> {
                List<Integer> taken = vouchAt(node, steps);
                untaken.removeIf(step -> taken.contains(step.group()));
              });
    }
    return untaken.size() < pending.size();
  }

  private static Map<NodeAddress, List<Step>> byNodeOfRank(List<Step> steps, int rank) {
    return steps.stream()
        .filter(step -> rank < step.sources().size())
        .collect(
            groupingBy(
                step -> step.sources().get(rank).node().address(), LinkedHashMap::new, toList()));
  }

  private List<Integer> vouchAt(NodeAddress node, List<Step> steps) {
    try {
      Nodes.RecoverPage page = nodes.recover(node, steps, plan).join();
      List<Integer> taken = page.groups();
      if (page.refusals() != null) {
        page.refusals().forEach(refusal -> refusals.put(refusal.group(), refusal.reason()));
      }
      refusals.keySet().removeAll(Set.copyOf(taken));
      List<Integer> news = taken.stream().filter(group -> !announced.contains(group)).toList();
      if (announced.addAll(news)) {
        out.println(new NodeId(node.getNumber()) + " is recovering " + plan.describe(news) + ".");
      }
      return taken;
    } catch (CompletionException e) {
      Nodes.rethrowDenial(e);
      return List.of();
    }
  }

  private static boolean hasPassed(Duration time, long sinceNanos) {
    return System.nanoTime() - sinceNanos > time.toNanos();
  }
}
