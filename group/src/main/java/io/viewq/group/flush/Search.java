package io.viewq.group.flush;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toCollection;

import io.viewq.group.Epoch;
import io.viewq.group.Era;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.View.Cause;
import io.viewq.group.detector.Pace;
import io.viewq.group.flush.FlushRules.Cut;
import io.viewq.group.flush.FlushRules.Verdict;
import io.viewq.group.flush.FlushRules.Wait;
import io.viewq.group.local.Local;
import io.viewq.group.message.Message.Probe;
import io.viewq.group.message.ReplicaReport;
import java.util.List;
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
 * <p>The {@link Flush} judges the promises afresh, so only a recovery's safety rests on anything
 * here.
 */
public final class Search {
  private static final long FIRST_PROBE_GAP_MILLIS = 40;
  private static final long LONGEST_PROBE_GAP_MILLIS = 250;
  private static final long REPORT_LIFE_MILLIS = 600;

  /** How long a replica leaves to each one that the group would prefer as its sequencer. */
  private static final long TURN_MILLIS = 50;

  /** Replicas find a sequencer slow after seconds, and so not all within one ordinary turn. */
  private static final long UNHURRIED_TURN_MILLIS = 300;

  /** Before a wider flush the nodes are starting up, and find each other at different times. */
  private static final long WIDE_TURN_MILLIS = 500;

  /**
   * A replica lags if another has delivered this much more group time, or if it or its disk is
   * slow. It would keep the group waiting, so its turn comes this long after those of all that do
   * not lag.
   */
  private static final long LAG_MILLIS = 1_000;

  /** With all five disks, a cold start masks two old ones instead of one. */
  private static final long COLD_START_WAIT_MILLIS = 3_000;

  private static final long LONGEST_BACKOFF_MILLIS = 2_000;
  private static final long NOT_YET = Long.MAX_VALUE;

  /**
   * This replica's turn has come, and these replicas are expected to answer.
   *
   * @param consent the operator's, if the cut is a recovery
   * @param era the one to begin, if the cut needs a new one
   */
  public record Candidacy(
      Cut cut, Set<NodeId> expected, @Nullable Consent consent, @Nullable Era era) {}

  private record Heard(Probe probe, long at) {}

  private final Local local;
  private final ConsentInForce word;
  private final NextEra nextEra;
  private final NavigableMap<NodeId, Heard> heard = new TreeMap<>();

  private Epoch newestEpoch = Epoch.NONE;
  private long beganAt = NOT_YET;
  private long probeAt;
  private long feasibleSince = NOT_YET;
  private long backoffMillis;
  private int failures;
  private String waitingFor = "";
  private boolean isBlocked;

  public Search(Local local) {
    this.local = local;
    word = new ConsentInForce(local.awake());
    nextEra = new NextEra(local);
  }

  public String waitingFor() {
    return waitingFor;
  }

  /** Whether most replicas say that they have no sequencer, and their reports allow no flush. */
  public boolean isBlocked() {
    return isBlocked;
  }

  public void onProbe(NodeId from, Probe probe) {
    noteEpoch(probe.report().promised());
    word.sawLog(from, probe.report().log());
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

  /**
   * Returns an epoch above every one that this replica has heard of, in that era if one is given.
   */
  public Epoch nextEpoch(@Nullable Era era) {
    Epoch newest = newestKnown();
    long nonce = local.environment().random().nextLong();
    return era != null && era.number() > newest.era()
        ? Epoch.firstOf(era.number(), nonce)
        : newest.next(nonce);
  }

  private Epoch newestKnown() {
    Epoch promised = local.state().promised();
    return promised.isAfter(newestEpoch) ? promised : newestEpoch;
  }

  /** Ends the search, since there is a sequencer or a candidate again. */
  public void end() {
    if (beganAt != NOT_YET) {
      beganAt = NOT_YET;
      feasibleSince = NOT_YET;
      heard.clear();
      isBlocked = false;
    }
  }

  /** Makes this replica wait longer for its next turn, so that another gets one. */
  public void backOff() {
    long limitMillis = Math.min(LONGEST_BACKOFF_MILLIS, TURN_MILLIS << Math.min(++failures, 10));
    backoffMillis = local.environment().random().nextLong(limitMillis / 2, limitMillis);
    feasibleSince = NOT_YET;
  }

  /** Returns how many of this replica's flushes have failed since the group last worked. */
  public int failures() {
    return failures;
  }

  /** Forgets past failures, since the group works. */
  public void succeeded() {
    failures = 0;
    backoffMillis = 0;
    word.end();
    nextEra.end();
  }

  /** Notes that this replica's flush has installed its view. */
  public void installed() {
    nextEra.end();
  }

  /** Notes that this replica is the candidate or the sequencer, so that its recovery goes on. */
  public void leads() {
    word.prolong();
  }

  /**
   * Lets this replica's flushes accept any majority of disks, if only that would end the wait.
   * Returns whether a recovery is under way here, begun by this call or by an earlier one.
   */
  public boolean vouch(Consent given) {
    Consent consent = word.narrowed(given);
    if (beganAt != NOT_YET
        && judge(reports(true), consent) instanceof Cut cut
        && cut.cause() == Cause.RECOVERED
        && cut.counted().contains(local.self())) {
      word.give(consent);
    }
    return word.insistOn(consent.leastEnd()) && !nextEra.isWithheld();
  }

  /**
   * Probes when that is due, and returns a candidacy if this replica should flush now.
   *
   * @param isStillServed whether the group has a sequencer that is only slow
   */
  public @Nullable Candidacy step(boolean willing, boolean isStillServed) {
    long now = local.awake().now();
    if (beganAt == NOT_YET || now >= probeAt) {
      beganAt = Math.min(beganAt, now);
      probeAt = now + Math.clamp(now - beganAt, FIRST_PROBE_GAP_MILLIS, LONGEST_PROBE_GAP_MILLIS);
      local.sendToPeers(new Probe(local.report(willing), true, true));
    }
    NavigableMap<NodeId, ReplicaReport> reports = reports(willing);
    Consent consent = word.consent();
    Verdict verdict = judge(reports, consent);
    isBlocked = verdict instanceof Wait && mostHaveNoSequencer(verdict.lineup());
    return switch (verdict) {
      case Wait wait -> {
        waitingFor = wait.forWhat();
        feasibleSince = NOT_YET;
        yield null;
      }
      case Cut cut -> {
        waitingFor = "a flush";
        feasibleSince = Math.min(feasibleSince, now);
        if (!nextEra.isWithheld()) {
          word.prolong();
        }
        boolean eligible = willing && cut.mayBeLedBy(local.self());
        yield eligible && now - feasibleSince >= delayMillis(cut, reports, isStillServed)
            ? candidacy(cut, seatedAmong(reports, cut.lineup()), consent)
            : null;
      }
    };
  }

  /** Returns null while the era that the cut needs is awaited. */
  private @Nullable Candidacy candidacy(Cut cut, Set<NodeId> expected, @Nullable Consent consent) {
    if (!nextEra.isNeededFor(cut, newestKnown())) {
      return new Candidacy(cut, expected, null, null);
    }
    Era era = nextEra.eraFor(cut, newestKnown());
    if (era == null) {
      waitingFor = nextEra.waitingFor();
      return null;
    }
    return new Candidacy(cut, expected, cut.cause() == Cause.RECOVERED ? consent : null, era);
  }

  private Verdict judge(NavigableMap<NodeId, ReplicaReport> reports, @Nullable Consent consent) {
    Verdict verdict = FlushRules.judge(local, reports, consent);
    Lineup lineup = verdict.lineup();
    if (verdict instanceof Cut cut
        && cut.cause() == Cause.RECOVERED
        && cut.log().isAsRestored()
        && word.sawOwnHistory()) {
      return new Wait(lineup, "the replica that has the group's own history");
    }
    return seatedAmong(reports, lineup).size() >= lineup.majority() && !mostHaveNoSequencer(lineup)
        ? new Wait(lineup, "contact with the sequencer, which other replicas still follow")
        : verdict;
  }

  private static Set<NodeId> seatedAmong(
      NavigableMap<NodeId, ReplicaReport> reports, Lineup lineup) {
    return reports.keySet().stream().filter(lineup::seats).collect(toCollection(TreeSet::new));
  }

  private NavigableMap<NodeId, ReplicaReport> reports(boolean willing) {
    heard
        .values()
        .removeIf(
            answer ->
                local.awake().since(answer.at) > REPORT_LIFE_MILLIS || mayBeOutdated(answer.probe));
    NavigableMap<NodeId, ReplicaReport> reports = new TreeMap<>();
    reports.put(local.self(), local.report(willing));
    for (Map.Entry<NodeId, Heard> answer : heard.entrySet()) {
      if (local.suspicions().isWorthWaitingFor(answer.getKey())) {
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
        || (answer != null
            && answer.probe.lacksSequencer()
            && local.suspicions().isWorthWaitingFor(node));
  }

  private long delayMillis(
      Cut cut, NavigableMap<NodeId, ReplicaReport> reports, boolean isStillServed) {
    Set<NodeId> behind = behindAmong(reports, cut);
    Set<NodeId> laggards =
        reports.keySet().stream()
            .filter(node -> behind.contains(node) || isSlow(node))
            .collect(toCollection(TreeSet::new));
    List<NodeId> ahead =
        cut.lineup().replicas().stream()
            .sorted(comparing(laggards::contains))
            .takeWhile(node -> !node.equals(local.self()))
            .filter(node -> mightBeCandidate(node, reports.get(node), cut))
            .toList();
    boolean lags = laggards.contains(local.self()) && !laggards.containsAll(ahead);
    boolean awaitsMore =
        cut.cause() == Cause.COLD_START && !reports.keySet().containsAll(cut.lineup().replicas());
    long turnMillis =
        cut.isWide() ? WIDE_TURN_MILLIS : isStillServed ? UNHURRIED_TURN_MILLIS : TURN_MILLIS;
    return ahead.size() * turnMillis
        + (lags ? LAG_MILLIS : 0)
        + backoffMillis
        + (awaitsMore ? COLD_START_WAIT_MILLIS : 0);
  }

  private boolean isSlow(NodeId node) {
    return local.suspicions().isSlow(node) || local.isPoorSequencer(node);
  }

  private Set<NodeId> behindAmong(NavigableMap<NodeId, ReplicaReport> reports, Cut cut) {
    long furthestMillis =
        reports.entrySet().stream()
            .filter(report -> mightBeCandidate(report.getKey(), report.getValue(), cut))
            .mapToLong(report -> report.getValue().deliveredMillis())
            .max()
            .orElse(0);
    return reports.entrySet().stream()
        .filter(report -> furthestMillis - report.getValue().deliveredMillis() > LAG_MILLIS)
        .map(Map.Entry::getKey)
        .collect(toCollection(TreeSet::new));
  }

  private boolean mightBeCandidate(NodeId node, @Nullable ReplicaReport report, Cut cut) {
    return report == null
        ? local.suspicions().trusts(node) && local.suspicions().paceOf(node) == Pace.GOOD
        : report.willing() && cut.mayBeLedBy(node);
  }
}
