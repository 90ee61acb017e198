package io.viewq.group.flush;

import static java.util.Comparator.comparing;

import io.viewq.group.GroupConfig;
import io.viewq.group.Incarnation;
import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Report;
import io.viewq.group.message.Standing;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Decides whether the replicas that answered may form a view, and on whose log. These are the
 * primary-partition rules; {@code docs/group-protocol.md} argues each of them.
 */
public final class FlushRules {
  /** A decision on one set of answers. */
  sealed interface Verdict {}

  /**
   * The answers suffice.
   *
   * @param holder the replica whose log is adopted
   * @param counted the replicas that the new view seats; the candidate must be one of them
   */
  public record Cut(Cause cause, NodeId holder, LogOutline log, List<NodeId> counted)
      implements Verdict {
    /** Whether it counts replicas that are not voters, and so must ask twice. */
    boolean isWide() {
      return cause != Cause.FAILOVER;
    }
  }

  /** The answers do not suffice, and the group waits for what this says. */
  record Wait(String forWhat) implements Verdict {}

  private final GroupConfig config;
  private final NavigableMap<NodeId, Report> answers;

  private FlushRules(GroupConfig config, NavigableMap<NodeId, Report> answers) {
    this.config = config;
    this.answers = answers;
  }

  /** Judges the answers. {@code vouched} says that an operator accepts any majority of disks. */
  public static Verdict judge(
      GroupConfig config, NavigableMap<NodeId, Report> answers, boolean vouched) {
    if (answers.size() < config.majority()) {
      return new Wait(
          "%d of the replicas %s; only %s can be reached"
              .formatted(config.majority(), config.roster(), answers.keySet()));
    }
    FlushRules rules = new FlushRules(config, answers);
    Verdict verdict = rules.amongAdmittedDisks();
    return verdict instanceof Cut ? verdict : rules.amongAllDisks(vouched).orElse(verdict);
  }

  private Verdict amongAdmittedDisks() {
    Optional<NodeId> holder = highestLog(report -> report.standing() != Standing.BLANK);
    if (holder.isEmpty()) {
      return new Wait(
          "all of %s, since none of %s remembers the group"
              .formatted(config.roster(), answers.keySet()));
    }
    LogOutline log = logOf(holder.get());
    for (View view : log.viewsFrom(knownStable(log))) {
      long present = view.members().stream().filter(answers::containsKey).count();
      if (2 * present <= view.members().size()) {
        return new Wait(
            "a majority of %s, the members of view %d; only %s can be reached"
                .formatted(view.members(), view.id(), answers.keySet()));
      }
    }
    if (lacksStableEntry(log)) {
      return new Wait("a replica that has been admitted and holds all that was delivered");
    }
    List<NodeId> voters = seated(log, FlushRules::isVoter);
    if (voters.size() >= config.majority()) {
      return new Cut(Cause.FAILOVER, holder.get(), log, voters);
    }
    // Any of these disks might be an old copy. One more than a majority outvotes one such copy.
    List<NodeId> disks = seated(log, FlushRules::hasSeatedDisk);
    int coldQuorum = Math.min(config.majority() + 1, config.replicas().size());
    if (disks.size() >= coldQuorum) {
      return new Cut(Cause.COLD_START, holder.get(), log, disks);
    }
    return new Wait(
        "%d voters or %d intact disks; of %s, the voters are %s and the intact disks %s"
            .formatted(config.majority(), coldQuorum, answers.keySet(), voters, disks));
  }

  private Optional<Verdict> amongAllDisks(boolean vouched) {
    NodeId holder = highestLog(_ -> true).orElseThrow();
    LogOutline log = logOf(holder);
    List<NodeId> all = List.copyOf(answers.keySet());
    boolean nothingToLose = answers.values().stream().noneMatch(FlushRules::holdsOperations);
    if (all.size() == config.replicas().size()
        && (nothingToLose || seated(log, FlushRules::hasSeatedDisk).size() >= config.majority())) {
      return Optional.of(new Cut(Cause.FULL_ROSTER, holder, log, all));
    }
    return vouched ? Optional.of(new Cut(Cause.RECOVERED, holder, log, all)) : Optional.empty();
  }

  /** Among equal logs the candidate's own wins, which saves fetching it. */
  private Optional<NodeId> highestLog(Predicate<Report> eligible) {
    return answers.entrySet().stream()
        .filter(answer -> eligible.test(answer.getValue()))
        .map(Map.Entry::getKey)
        .max(comparing((NodeId node) -> logOf(node).end()).thenComparing(config.self()::equals));
  }

  private long knownStable(LogOutline adopted) {
    return answers.values().stream()
        .map(report -> report.log().markAt(report.log().stable()))
        .filter(adopted::holds)
        .mapToLong(Mark::index)
        .max()
        .orElse(0);
  }

  /** Catches more lost disks than the counting rules allow for, where a witness to that answers. */
  private boolean lacksStableEntry(LogOutline adopted) {
    return answers.values().stream()
        .map(report -> report.log().markAt(report.log().stable()))
        .filter(stable -> stable.epoch().era() >= adopted.end().epoch().era())
        .anyMatch(stable -> stable.index() > adopted.stable() && !adopted.holds(stable));
  }

  private List<NodeId> seated(LogOutline adopted, BiPredicate<Report, Incarnation> counts) {
    View view = adopted.lastView();
    return answers.entrySet().stream()
        .filter(
            a -> view != null && counts.test(a.getValue(), view.roster().incarnationOf(a.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  private LogOutline logOf(NodeId node) {
    return Invariant.present(answers.get(node)).log();
  }

  private static boolean isVoter(Report report, Incarnation seat) {
    return report.standing() == Standing.VOTER && report.incarnation().equals(seat);
  }

  private static boolean hasSeatedDisk(Report report, Incarnation seat) {
    return report.standing() != Standing.BLANK && report.incarnation().disk() == seat.disk();
  }

  private static boolean holdsOperations(Report report) {
    View view = report.log().lastView();
    return view != null && view.founded();
  }
}
