package io.viewq.group.flush;

import static java.util.Comparator.comparing;

import io.viewq.group.Incarnation;
import io.viewq.group.Invariant;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.local.Local;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import io.viewq.group.message.ReplicaReport;
import io.viewq.group.message.ReplicaTrust;
import io.viewq.group.sequencer.WiderFlushQuorum;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the replicas that answered may form a view, and on whose log. These are the
 * primary-partition rules; {@code docs/internals/group-protocol.md} argues each of them.
 *
 * <p>Any node may answer, and its log may be adopted. But only those count that have a seat in the
 * adopted log's last roster.
 */
public final class FlushRules {
  /** A decision on one set of answers. */
  sealed interface Verdict {
    /** Returns the lineup against which the answers were counted. */
    Lineup lineup();
  }

  /**
   * The answers suffice.
   *
   * @param holder the replica whose log is adopted
   * @param counted the replicas that the new view admits; the candidate must be one of them
   * @param keptIndex the view follows this entry. Only a recovery may leave later ones out
   */
  public record Cut(
      Cause cause,
      NodeId holder,
      LogOutline log,
      Lineup lineup,
      List<NodeId> counted,
      WiderFlushQuorum widerQuorum,
      long keptIndex)
      implements Verdict {
    /** Keeps the whole log. */
    Cut(
        Cause cause,
        NodeId holder,
        LogOutline log,
        Lineup lineup,
        List<NodeId> counted,
        WiderFlushQuorum widerQuorum) {
      this(cause, holder, log, lineup, counted, widerQuorum, log.last());
    }

    /**
     * Whether that replica may be the candidate. A full-roster flush relies on disks that may be
     * images, and an image is exposed only by a node that it hears. So one of those disks must be
     * the one that hears all.
     */
    boolean mayBeLedBy(NodeId node) {
      return (cause == Cause.FULL_ROSTER ? widerQuorum.counted() : counted).contains(node);
    }

    /** Whether it counts replicas that are not voters, and so must ask twice. */
    boolean isWide() {
      return cause != Cause.FAILOVER;
    }

    /** Whether its log may lack entries that clients were told of, and so needs a new era. */
    boolean needsNewEra() {
      return cause == Cause.RECOVERED || log.isAsRestored();
    }
  }

  /** The answers do not suffice, and the group waits for what this says. */
  record Wait(Lineup lineup, String forWhat) implements Verdict {}

  private static final String LOST_DATA =
      "a replica that has its data, since the group is not new: check each node's --data and its"
          + " mount; or run 'viewq recover', and only if that refuses, give up all that the group"
          + " held with 'viewq recover --start-empty'";

  private static final String UNVOUCHED_DATA =
      "a replica that is known to have all its data: check each node's --data and its mount; or, to"
          + " go on from a copy that may lack some, run 'viewq recover'";

  private final NodeId self;
  private final NavigableMap<NodeId, ReplicaReport> answers;
  private final Optional<String> foundingAwaits;
  private final boolean insistsOnColdStart;

  /** The newest lineup that any answerer's host has on record. It is stable. */
  private final Lineup recorded;

  private FlushRules(
      Local local, NavigableMap<NodeId, ReplicaReport> answers, boolean insistsOnColdStart) {
    this.insistsOnColdStart = insistsOnColdStart;
    this.self = local.self();
    this.answers = answers;
    foundingAwaits = local.location().foundingAwaits();
    recorded =
        answers.values().stream()
            .map(ReplicaReport::recorded)
            .reduce(local.location().assignment().lineup(), Lineup::orNewer);
  }

  /** Judges the answers. With an operator's consent, any majority of disks will do. */
  static Verdict judge(
      Local local, NavigableMap<NodeId, ReplicaReport> answers, @Nullable Consent consent) {
    FlushRules rules = new FlushRules(local, answers, /* insistsOnColdStart= */ false);
    Verdict verdict = rules.amongAdmittedDisks();
    return verdict instanceof Cut ? verdict : rules.amongAllDisks(consent).orElse(verdict);
  }

  /** Allows only a cold start, even if a majority of voters answer. */
  static Verdict judgeAsColdStart(Local local, NavigableMap<NodeId, ReplicaReport> answers) {
    return new FlushRules(local, answers, /* insistsOnColdStart= */ true).amongAdmittedDisks();
  }

  /** The usual flush and the cold start, which pass over blank replicas' logs. */
  private Verdict amongAdmittedDisks() {
    Optional<NodeId> holder = highestLog(report -> report.standing() != ReplicaTrust.BLANK);
    Lineup lineup = holder.map(node -> lineupOf(logOf(node))).orElse(recorded);
    List<NodeId> present = presentIn(lineup);
    if (present.size() < lineup.majority()) {
      return new Wait(
          lineup,
          "%d of the replicas %s; only %s can be reached"
              .formatted(lineup.majority(), ascending(lineup), present));
    }
    if (holder.isEmpty()) {
      String whole =
          "all of %s, since none of %s remembers the group".formatted(ascending(lineup), present);
      boolean areAllPresent = present.size() == lineup.replicas().size();
      boolean hasData = answers.values().stream().anyMatch(report -> report.log().holdsData());
      String lost = hasData ? UNVOUCHED_DATA : LOST_DATA;
      String word = isKnownFounded() ? lost : foundingAwaits.orElse(whole);
      return new Wait(lineup, areAllPresent ? word : whole);
    }
    LogOutline log = logOf(holder.get());
    Optional<String> lack = lackOfMembers(log);
    if (lack.isPresent()) {
      return new Wait(lineup, lack.get());
    }
    if (isOutdated(log) || lacksStableEntry(log)) {
      return new Wait(lineup, "a replica that has been admitted and holds all that was delivered");
    }
    return byDisks(holder.get(), lineup);
  }

  private Verdict byDisks(NodeId holder, Lineup lineup) {
    LogOutline log = logOf(holder);
    List<NodeId> voters = seated(log, FlushRules::isVoter);
    if (voters.size() >= lineup.majority() && !insistsOnColdStart) {
      return new Cut(Cause.FAILOVER, holder, log, lineup, voters, WiderFlushQuorum.NONE);
    }
    // Any of these disks might be an old copy.
    List<NodeId> disks = seated(log, FlushRules::hasSeatedDisk);
    int coldQuorum = lineup.coldQuorum();
    if (disks.size() >= coldQuorum) {
      return new Cut(
          Cause.COLD_START, holder, log, lineup, disks, new WiderFlushQuorum(disks, coldQuorum));
    }
    return new Wait(
        lineup,
        "%d voters or %d intact disks; of %s, the voters are %s and the intact disks %s"
            .formatted(lineup.majority(), coldQuorum, presentIn(lineup), voters, disks));
  }

  /** The full-roster flush, which also begins a new group, and the operator's recovery. */
  private Optional<Verdict> amongAllDisks(@Nullable Consent consent) {
    return highestLog(_ -> true).flatMap(holder -> amongAllDisks(holder, consent));
  }

  private Optional<Verdict> amongAllDisks(NodeId holder, @Nullable Consent consent) {
    LogOutline log = logOf(holder);
    Lineup lineup = lineupOf(log);
    List<NodeId> present = presentIn(lineup);
    boolean hasServed = answers.values().stream().anyMatch(FlushRules::holdsOperations);
    // The last view may be stable although no log that is left says so, so it alone seats disks.
    List<NodeId> disks = seated(log, FlushRules::hasSeatedDisk);
    boolean hasMostDisks = disks.size() >= lineup.majority();
    if (present.size() == lineup.replicas().size()
        && !isOutdated(log)
        && lackOfMembers(log).isEmpty()
        && (hasServed ? hasMostDisks : mayBeNew(log))) {
      // A blank replica's word is not counted on: its node might go back to a disk that votes.
      WiderFlushQuorum widerQuorum =
          hasServed
              ? new WiderFlushQuorum(disks, lineup.majority())
              : new WiderFlushQuorum(present, present.size());
      return Optional.of(new Cut(Cause.FULL_ROSTER, holder, log, lineup, present, widerQuorum));
    }
    if (present.size() >= lineup.majority() && isBackupBesideHistory(log)) {
      return Optional.of(
          new Wait(
              lineup,
              "more replicas that have their data; or, to run 'viewq recover', %s to start on an empty data directory, since its restored backup would replace the group's own history"
                  .formatted(holder)));
    }
    if (consent == null || present.size() < lineup.majority()) {
      return Optional.empty();
    }
    if (consent.leastEnd().isAfter(log.end())) {
      return Optional.of(new Wait(lineup, "the replica whose log the recovery is to go on from"));
    }
    WiderFlushQuorum widerQuorum = new WiderFlushQuorum(present, lineup.majority());
    // An epoch that decided the log's last entries otherwise would show on one of a majority's
    // disks. With fewer, each entry that is not known to be stable may have been acknowledged, or
    // been reported as aborted. Only leaving it out makes no answer wrong.
    boolean isTailInDoubt = !hasMostDisks || lacksStableEntry(log) || isOutdated(log);
    long keptIndex = isTailInDoubt ? knownStable(log) : log.last();
    return consent.covers(log)
        ? Optional.of(
            new Cut(Cause.RECOVERED, holder, log, lineup, present, widerQuorum, keptIndex))
        : Optional.empty();
  }

  /**
   * Whether the log is only a backup, while another has the group's own history. A backup is dated
   * by when it was taken, which may be after the group began from an earlier one.
   */
  private boolean isBackupBesideHistory(LogOutline adopted) {
    return adopted.isAsRestored()
        && answers.values().stream().map(ReplicaReport::log).anyMatch(LogOutline::isOwnHistory);
  }

  /**
   * Whether logs without operations may be taken for those of a new group. A first view shows that
   * some host has had word of that already. A backup does not, since it can be restored again.
   */
  private boolean mayBeNew(LogOutline adopted) {
    boolean hasFirstView = adopted.lastView() != null && !adopted.isAsRestored();
    return !isKnownFounded() && (hasFirstView || foundingAwaits.isEmpty());
  }

  /** One host is enough: it may be the only one that saw the group begin to move away. */
  private boolean isKnownFounded() {
    return answers.values().stream().anyMatch(ReplicaReport::knownFounded);
  }

  /** Among equal logs the candidate's own wins, which saves fetching it. */
  private Optional<NodeId> highestLog(Predicate<ReplicaReport> eligible) {
    return answers.entrySet().stream()
        .filter(answer -> eligible.test(answer.getValue()))
        .map(Map.Entry::getKey)
        .max(comparing((NodeId node) -> logOf(node).end()).thenComparing(self::equals));
  }

  /**
   * Whether the group is known to have moved on from this log. A replica that departed and has come
   * back looks like one that lost its disk, and would otherwise help its old roster to go on.
   */
  private boolean isOutdated(LogOutline adopted) {
    View view = adopted.lastView();
    return (view == null ? 0 : view.lineup().generation()) < recorded.generation();
  }

  /**
   * Names a view of which too few members answer. Those before the recorded lineup are over, even
   * if no log shows it: a member that has departed since will never answer.
   */
  private Optional<String> lackOfMembers(LogOutline adopted) {
    for (View view : adopted.viewsFrom(knownStable(adopted))) {
      long present = view.members().stream().filter(answers::containsKey).count();
      boolean isOver = view.lineup().generation() < recorded.generation();
      if (2 * present <= view.members().size() && !isOver) {
        return Optional.of(
            "a majority of %s, the members of view %d; only %s can be reached"
                .formatted(view.members(), view.id(), answers.keySet()));
      }
    }
    return Optional.empty();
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

  private List<NodeId> seated(LogOutline adopted, BiPredicate<ReplicaReport, Incarnation> counts) {
    View view = adopted.lastView();
    return view == null
        ? List.of()
        : presentIn(view.lineup()).stream()
            .filter(node -> counts.test(reportOf(node), view.roster().incarnationOf(node)))
            .toList();
  }

  private List<NodeId> presentIn(Lineup lineup) {
    return answers.keySet().stream().filter(lineup::seats).toList();
  }

  private Lineup lineupOf(LogOutline log) {
    View view = log.lastView();
    return view == null ? recorded : view.lineup().orNewer(recorded);
  }

  private ReplicaReport reportOf(NodeId node) {
    return Invariant.present(answers.get(node));
  }

  private LogOutline logOf(NodeId node) {
    return reportOf(node).log();
  }

  private static List<NodeId> ascending(Lineup lineup) {
    return lineup.replicas().stream().sorted().toList();
  }

  private static boolean isVoter(ReplicaReport report, Incarnation seat) {
    return report.standing() == ReplicaTrust.VOTER && report.incarnation().equals(seat);
  }

  private static boolean hasSeatedDisk(ReplicaReport report, Incarnation seat) {
    return report.standing() != ReplicaTrust.BLANK && report.incarnation().disk() == seat.disk();
  }

  private static boolean holdsOperations(ReplicaReport report) {
    View view = report.log().lastView();
    return view != null && view.founded();
  }
}
