package io.viewq.group.flush;

import static java.util.stream.Collectors.toCollection;

import io.viewq.group.Epoch;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.flush.FlushRules.Cut;
import io.viewq.group.flush.FlushRules.Verdict;
import io.viewq.group.flush.FlushRules.Wait;
import io.viewq.group.local.Local;
import io.viewq.group.message.Message.Probe;
import io.viewq.group.message.Report;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Step 1 of the flush. A replica without a sequencer asks the others, changing nothing, and becomes
 * the candidate only if a majority has none either and their reports show that a flush would work.
 * So one bad link disturbs nobody, and a group that must wait uses up no epochs.
 *
 * <p>Safety rests on nothing here: the {@link Flush} judges the promises afresh.
 */
public final class Search {
  private static final long FIRST_PROBE_GAP_MILLIS = 40;
  private static final long LONGEST_PROBE_GAP_MILLIS = 250;
  private static final long REPORT_LIFE_MILLIS = 600;

  /** How long a replica leaves to each one that the group would prefer as its sequencer. */
  private static final long TURN_MILLIS = 50;

  /** Before a wider flush the nodes are starting up, and find each other at different times. */
  private static final long WIDE_TURN_MILLIS = 500;

  /** With all five disks, a cold start masks two old ones instead of one. */
  private static final long COLD_START_WAIT_MILLIS = 3_000;

  private static final long LONGEST_BACKOFF_MILLIS = 2_000;
  private static final long VOUCHED_MILLIS = 10_000;
  private static final long NOT_YET = Long.MAX_VALUE;

  /** This replica's turn has come, and these replicas are expected to answer. */
  public record Candidacy(Cut cut, Set<NodeId> expected) {}

  private record Heard(Probe probe, long at) {}

  private final Local local;
  private final NavigableMap<NodeId, Heard> heard = new TreeMap<>();

  private Epoch newestEpoch = Epoch.NONE;
  private long beganAt = NOT_YET;
  private long probeAt;
  private long feasibleSince = NOT_YET;
  private long backoffMillis;
  private int failures;
  private long vouchedUntil;
  private String waitingFor = "";

  public Search(Local local) {
    this.local = local;
  }

  public String waitingFor() {
    return waitingFor;
  }

  public void onProbe(NodeId from, Probe probe) {
    noteEpoch(probe.report().promised());
    if (!mayBeOutdated(probe)) {
      heard.put(from, new Heard(probe, local.awake().now()));
    }
  }

  /**
   * A node that wakes finds the questions of the search that replaced it still waiting to be read.
   * Their senders have since promised the newer epoch. One that has not will say so in its answer.
   */
  private boolean mayBeOutdated(Probe probe) {
    return probe.asks() && newestEpoch.isAfter(probe.report().promised());
  }

  /** Notes an epoch that another replica has named. */
  public void noteEpoch(Epoch epoch) {
    newestEpoch = epoch.isAfter(newestEpoch) ? epoch : newestEpoch;
  }

  /** Returns an epoch above every one that this replica has heard of. */
  public Epoch nextEpoch(Cause cause) {
    Epoch promised = local.state().promised();
    Epoch newest = promised.isAfter(newestEpoch) ? promised : newestEpoch;
    long nonce = local.environment().random().nextLong();
    // A restored group, too, may lack history that others have seen.
    View last = local.log().lastView();
    return cause == Cause.RECOVERED || (last != null && last.cause() == Cause.RESTORED)
        ? newest.nextEra(local.environment().clock().wallMillis(), nonce)
        : newest.next(nonce);
  }

  /** Ends the search, since there is a sequencer or a candidate again. */
  public void end() {
    if (beganAt != NOT_YET) {
      beganAt = NOT_YET;
      feasibleSince = NOT_YET;
      heard.clear();
    }
  }

  /** Makes this replica wait longer for its next turn, so that another gets one. */
  public void backOff() {
    long limitMillis = Math.min(LONGEST_BACKOFF_MILLIS, TURN_MILLIS << Math.min(++failures, 10));
    backoffMillis = local.environment().random().nextLong(limitMillis / 2, limitMillis);
    feasibleSince = NOT_YET;
  }

  /** Forgets past failures, since the group works. */
  public void succeeded() {
    failures = 0;
    backoffMillis = 0;
    vouchedUntil = 0;
  }

  /** Lets the next flush accept any majority of disks, if only that would end the wait. */
  public boolean vouch() {
    Verdict verdict = FlushRules.judge(local, reports(true), false);
    if (beganAt == NOT_YET || verdict instanceof Cut || !mostHaveNoSequencer(verdict.lineup())) {
      return false;
    }
    vouchedUntil = local.awake().now() + VOUCHED_MILLIS;
    return true;
  }

  /** Probes when that is due, and returns a candidacy if this replica should flush now. */
  public @Nullable Candidacy step(boolean willing) {
    long now = local.awake().now();
    if (beganAt == NOT_YET || now >= probeAt) {
      beganAt = Math.min(beganAt, now);
      probeAt = now + Math.clamp(now - beganAt, FIRST_PROBE_GAP_MILLIS, LONGEST_PROBE_GAP_MILLIS);
      local.sendToPeers(new Probe(local.report(willing), true, true));
    }
    NavigableMap<NodeId, Report> reports = reports(willing);
    return switch (judge(reports)) {
      case Wait wait -> {
        waitingFor = wait.forWhat();
        feasibleSince = NOT_YET;
        yield null;
      }
      case Cut cut -> {
        waitingFor = "a flush";
        feasibleSince = Math.min(feasibleSince, now);
        boolean eligible = willing && cut.counted().contains(local.self());
        yield eligible && now - feasibleSince >= delayMillis(cut, reports)
            ? new Candidacy(cut, seatedAmong(reports, cut.lineup()))
            : null;
      }
    };
  }

  private Verdict judge(NavigableMap<NodeId, Report> reports) {
    Verdict verdict = FlushRules.judge(local, reports, local.awake().now() < vouchedUntil);
    Lineup lineup = verdict.lineup();
    return seatedAmong(reports, lineup).size() >= lineup.majority() && !mostHaveNoSequencer(lineup)
        ? new Wait(lineup, "contact with the sequencer, which other replicas still follow")
        : verdict;
  }

  private static Set<NodeId> seatedAmong(NavigableMap<NodeId, Report> reports, Lineup lineup) {
    return reports.keySet().stream().filter(lineup::seats).collect(toCollection(TreeSet::new));
  }

  private NavigableMap<NodeId, Report> reports(boolean willing) {
    heard
        .values()
        .removeIf(
            answer ->
                local.awake().since(answer.at) > REPORT_LIFE_MILLIS || mayBeOutdated(answer.probe));
    NavigableMap<NodeId, Report> reports = new TreeMap<>();
    reports.put(local.self(), local.report(willing));
    for (Map.Entry<NodeId, Heard> answer : heard.entrySet()) {
      if (local.suspicions().trusts(answer.getKey())) {
        reports.put(answer.getKey(), answer.getValue().probe.report());
      }
    }
    return reports;
  }

  private boolean mostHaveNoSequencer(Lineup lineup) {
    return lineup.replicas().stream().filter(this::hasNoSequencer).count() >= lineup.majority();
  }

  private boolean hasNoSequencer(NodeId node) {
    Heard answer = heard.get(node);
    return node.equals(local.self())
        || (answer != null && answer.probe.lacksSequencer() && local.suspicions().trusts(node));
  }

  private long delayMillis(Cut cut, NavigableMap<NodeId, Report> reports) {
    long ahead =
        cut.lineup().replicas().stream()
            .takeWhile(node -> !node.equals(local.self()))
            .filter(node -> mightBeCandidate(node, reports.get(node), cut))
            .count();
    boolean awaitsMore =
        cut.cause() == Cause.COLD_START && !reports.keySet().containsAll(cut.lineup().replicas());
    long turnMillis = cut.isWide() ? WIDE_TURN_MILLIS : TURN_MILLIS;
    return ahead * turnMillis + backoffMillis + (awaitsMore ? COLD_START_WAIT_MILLIS : 0);
  }

  private boolean mightBeCandidate(NodeId node, @Nullable Report report, Cut cut) {
    return report == null
        ? local.suspicions().trusts(node)
        : report.willing() && cut.counted().contains(node);
  }
}
