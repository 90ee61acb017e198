package io.viewq.group.flush;

import io.viewq.group.Epoch;
import io.viewq.group.Era;
import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.flush.FlushRules.Cut;
import io.viewq.group.local.GroupClock.Answer;
import io.viewq.group.local.Local;
import io.viewq.group.local.Silence;
import io.viewq.group.log.GroupLog;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Message;
import io.viewq.group.message.ReplicaReport;
import io.viewq.group.sequencer.Sequencer;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A candidate's way to a new view, once its {@link Search} has found agreement.
 *
 * <ol start="2">
 *   <li><b>Wedge.</b> Every replica syncs a promise and reports its log.
 *   <li><b>Cut.</b> {@link FlushRules} picks the log to adopt, and the candidate fetches it. A
 *       recovery ends that at the last entry known to be stable, and has the rest set aside.
 *   <li><b>Install.</b> The candidate appends the view and becomes its sequencer.
 * </ol>
 *
 * It may die at any step: up to the last it has only collected promises and copied entries.
 */
public final class Flush {
  private static final long RESEND_MILLIS = 100;

  /** Long enough for a link that carries a large answer to show that it is behind. */
  private static final long FETCH_AGAIN_MILLIS = 300;

  /** This doubles with each of the first failures, in case all the disks are slow. */
  private static final long GIVE_UP_MILLIS = 1_000;

  private static final int MOST_DOUBLINGS = 2;

  /** For this long after a wedge, the wait for a node whose disk is slow does not count. */
  private static final long SLOW_NODE_MILLIS = 30_000;

  /** How long a wider flush waits for a replica that it expects but can do without. */
  private static final long STRAGGLER_MILLIS = 500;

  /**
   * Why the candidate flushes.
   *
   * @param cause the kind of flush that it expects to need
   * @param expected the replicas that were heard in step 1, and that a wider flush waits for
   * @param seenEnd where the highest of their logs ended
   * @param consent the operator's, if it is a recovery
   * @param era the one that it begins, if it expects to need a new one
   * @param insistsOnColdStart whether a flush among voters would be of no use
   */
  public record Intent(
      Cause cause,
      String reason,
      Set<NodeId> expected,
      Mark seenEnd,
      @Nullable Consent consent,
      @Nullable Era era,
      boolean insistsOnColdStart) {
    public static Intent of(Search.Candidacy candidacy, String reason) {
      Cut cut = candidacy.cut();
      return new Intent(
          cut.cause(),
          reason,
          candidacy.expected(),
          cut.log().end(),
          candidacy.consent(),
          candidacy.era(),
          false);
    }

    public static Intent handover(String reason) {
      return new Intent(Cause.HANDOVER, reason, Set.of(), Mark.ORIGIN, null, null, false);
    }

    /** A sequencer's own cold start, which seats rebooted replicas that it could not admit. */
    public static Intent coldStart(List<NodeId> replicas) {
      String reason = "too few voters were up to date";
      return new Intent(
          Cause.COLD_START, reason, Set.copyOf(replicas), Mark.ORIGIN, null, null, true);
    }

    boolean isWide() {
      return cause != Cause.FAILOVER && cause != Cause.HANDOVER;
    }
  }

  private final Local local;
  private final GroupLog log;
  private final Epoch epoch;
  private final Intent intent;
  private final long patienceMillis;
  private final Silence sinceProgress;
  private final Silence sinceFetch;

  private NavigableMap<NodeId, Answer> answers = new TreeMap<>();
  private NavigableMap<NodeId, Answer> firstAnswers = new TreeMap<>();
  private int asking = 1;
  private @Nullable Cut cut;
  private boolean fetching;
  private long resendAt;
  private long wedgedAt;

  /** Begins; {@code failures} counts this replica's flushes that have failed in a row. */
  public Flush(Local local, Epoch epoch, Intent intent, int failures) {
    this.local = local;
    this.log = local.log();
    this.epoch = epoch;
    this.intent = intent;
    patienceMillis = GIVE_UP_MILLIS << Math.min(failures, MOST_DOUBLINGS);
    sinceProgress =
        new Silence(local.awake(), () -> awaitsSlowNode() ? Flow.BEHIND : awaitedFlow());
    sinceFetch = new Silence(local.awake(), this::awaitedFlow);
    local.state().promise(epoch);
    wedge();
  }

  /** Says why the last sequencer had to be replaced. */
  public String reason() {
    return intent.reason;
  }

  /** Whether it has stalled, or has lost the replica whose log it must fetch. */
  public boolean hasFailed() {
    return sinceProgress.exceeds(patienceMillis)
        || (cut != null && !local.suspicions().isWorthWaitingFor(cut.holder()));
  }

  /** It is behind if an answer that the flush needs may be waiting behind other messages. */
  private Flow awaitedFlow() {
    if (cut != null) {
      return local.flowTo(cut.holder());
    }
    boolean isAnyBehind =
        local.location().peers().stream()
            .filter(peer -> !answers.containsKey(peer) && local.suspicions().trusts(peer))
            .anyMatch(peer -> local.flowTo(peer) == Flow.BEHIND);
    return isAnyBehind ? Flow.BEHIND : Flow.CLEAR;
  }

  /** Whether what it needs may be waiting for a slow disk. */
  private boolean awaitsSlowNode() {
    Stream<NodeId> awaited =
        cut != null
            ? Stream.of(local.self(), cut.holder())
            : Stream.concat(Stream.of(local.self()), local.location().peers().stream())
                .filter(node -> !answers.containsKey(node));
    return local.awake().since(wedgedAt) < SLOW_NODE_MILLIS
        && awaited.anyMatch(local.suspicions()::isSlow);
  }

  /** Goes as far as the answers allow, and returns the new epoch's sequencer at the end. */
  public @Nullable Sequencer step() {
    if (cut == null) {
      cut = decide();
    }
    if (cut != null) {
      if (!log.outline().holds(cut.log().end())) {
        fetch(cut);
      } else if (hasSetAsideWhatIsLeftOut(cut)) {
        return install(cut);
      }
    }
    if (local.awake().now() >= resendAt) {
      sendWedge();
    }
    return null;
  }

  // Step 2: wedge.

  private void wedge() {
    sinceProgress.restart();
    wedgedAt = local.awake().now();
    sendWedge();
    int asked = asking;
    local
        .environment()
        .journal()
        .sync(() -> onPromise(local.self(), new Message.Promise(asked, local.report(true))));
  }

  private void sendWedge() {
    resendAt = local.awake().now() + RESEND_MILLIS;
    // A candidate that slept through a move may know of some replicas only by their probes.
    TreeSet<NodeId> asked = new TreeSet<>(local.location().peers());
    asked.addAll(intent.expected);
    asked.remove(local.self());
    asked.forEach(node -> local.send(node, new Message.Wedge(epoch, asking)));
  }

  public void onPromise(NodeId from, Message.Promise promise) {
    ReplicaReport report = promise.report();
    // A node that is out of contact might have been put back to an earlier time, and not told so.
    boolean counts = from.equals(local.self()) || local.suspicions().isInContact(from);
    if (counts && cut == null && promise.asking() == asking && report.promised().equals(epoch)) {
      Answer first = firstAnswers.get(from);
      if (asking == 1
          || (first != null && first.report().incarnation().equals(report.incarnation()))) {
        long nowMillis = local.environment().clock().monotonicMillis();
        answers.put(from, new Answer(report, nowMillis, local.awake().since(wedgedAt)));
      }
    }
  }

  // Step 3: cut.

  private @Nullable Cut decide() {
    NavigableMap<NodeId, ReplicaReport> reports = reports();
    FlushRules.Verdict verdict =
        intent.insistsOnColdStart
            ? FlushRules.judgeAsColdStart(local, reports)
            : FlushRules.judge(local, reports, intent.consent);
    if (!(verdict instanceof Cut possible) || !possible.mayBeLedBy(local.self())) {
      return null;
    }
    if (intent.era == null && NextEra.isOthersEra(local, possible, epoch)) {
      return null;
    }
    if (!possible.isWide()) {
      return possible;
    }
    if (!intent.isWide()
        || (possible.needsNewEra() && intent.era == null)
        || awaitsStraggler(possible)) {
      return null;
    }
    if (asking == 1) {
      // No view vouches for these replicas, so an answer might come from one that has since lost
      // its disk and helped another epoch. Those who answer twice were all wedged at one moment.
      firstAnswers = answers;
      answers = new TreeMap<>();
      asking = 2;
      wedge();
      return null;
    }
    return possible;
  }

  /**
   * One whose disk is slow is soon left out. If it may have the only current log, that happens only
   * once it is frozen, and so no better than a node that is off.
   */
  private boolean awaitsStraggler(Cut possible) {
    boolean isEarly = local.awake().since(wedgedAt) <= STRAGGLER_MILLIS;
    boolean lacksHighestLog = intent.seenEnd.isAfter(possible.log().end());
    return intent.expected.stream()
        .filter(node -> !answers.containsKey(node))
        .filter(node -> asking == 1 || firstAnswers.containsKey(node))
        .anyMatch(node -> isEarly || (lacksHighestLog && !local.suspicions().isFrozen(node)));
  }

  private NavigableMap<NodeId, ReplicaReport> reports() {
    NavigableMap<NodeId, ReplicaReport> reports = new TreeMap<>();
    answers.forEach((node, answer) -> reports.put(node, answer.report()));
    return reports;
  }

  private void fetch(Cut cut) {
    if ((!fetching || sinceFetch.exceeds(FETCH_AGAIN_MILLIS))
        && log.bytesAfter(log.synced()) <= local.tuning().windowBytes()) {
      fetching = true;
      sinceFetch.restart();
      local.send(cut.holder(), new Message.Fetch(epoch, cut.log().end(), log.summary()));
    }
  }

  public void onFetched(Message.Fetched fetched) {
    Mark endBefore = log.outline().end();
    if (cut != null
        && fetched.epoch().equals(epoch)
        && local.outranked().mayMerge(fetched.previous(), fetched.entries())
        && log.merge(fetched.previous(), fetched.entries())) {
      long copied = fetched.previous().index() + fetched.entries().size();
      log.stabilize(Math.min(cut.log().stable(), copied));
      if (!log.outline().end().equals(endBefore)) {
        fetching = false;
        sinceProgress.restart();
      }
    }
  }

  private boolean hasSetAsideWhatIsLeftOut(Cut cut) {
    if (cut.keptIndex() == cut.log().last()) {
      return true;
    }
    log.stabilize(cut.keptIndex());
    if (local.outranked().mayLeaveOutTail()) {
      return true;
    }
    if (!local.outranked().hasFailedLately()) {
      sinceProgress.restart(); // A deep backlog takes long to copy.
    }
    return false;
  }

  // Step 4: install.

  private Sequencer install(Cut cut) {
    Invariant.check(log.last() == cut.log().last(), "the log goes on after %s", cut);
    long downtimeMillis =
        local
            .groupClock()
            .carryOver(
                epoch,
                log,
                answers.values(),
                cut.lineup().majority(),
                cut.cause() == Cause.RECOVERED);
    if (cut.keptIndex() < log.last()) {
      log.dropUnstable();
    }
    NavigableMap<NodeId, ReplicaReport> reports = reports();
    View view = nextView(cut, reports, downtimeMillis);
    return new Sequencer(local, view, cut.widerQuorum(), reports);
  }

  private View nextView(Cut cut, NavigableMap<NodeId, ReplicaReport> reports, long downtimeMillis) {
    View last = log.lastView();
    TreeSet<NodeId> members = new TreeSet<>(cut.counted());
    boolean recovers = cut.cause() == Cause.RECOVERED || beginsRequiredEra(cut);
    Roster roster =
        new Roster(recovers ? cut.lineup().recoveredIn(epoch) : cut.lineup(), List.of());
    // After a recovery the absent replicas may hold a different history, so they lose their votes.
    if (last != null && !recovers) {
      members.addAll(last.members());
      roster = last.roster();
    }
    for (NodeId node : cut.counted()) {
      roster = roster.admit(node, Invariant.present(reports.get(node)).incarnation());
    }
    // A recovery from empty disks cannot wait, as a new group does, for all replicas to be voters.
    boolean founded = recovers || (last != null && last.founded());
    return new View(
        last == null ? 1 : last.id() + 1,
        log.last() + 1,
        epoch,
        local.self(),
        List.copyOf(members),
        roster,
        cause(cut),
        last == null && !founded ? "the group is new" : reason(cut),
        founded,
        0,
        downtimeMillis);
  }

  /** A flush that set out without an era ends as usual, and its sequencer then gives up. */
  private boolean beginsRequiredEra(Cut cut) {
    return intent.era != null && local.location().owesEra(cut.log());
  }

  private Cause cause(Cut cut) {
    if ((cut.needsNewEra() || beginsRequiredEra(cut))
        && Invariant.present(intent.era).isGranted()) {
      return Cause.NEW_ERA;
    }
    return cut.isWide() || intent.isWide() ? cut.cause() : intent.cause;
  }

  private String reason(Cut cut) {
    View last = log.lastView();
    if (last != null
        && (last.cause() == Cause.RESTORED || (last.cause() == Cause.SPLIT && !cut.isWide()))) {
      return last.reason();
    }
    return switch (cut.cause()) {
      case COLD_START -> "a cold start from the disks of " + cut.counted();
      case FULL_ROSTER -> "too few voters were left, and every replica answered";
      case RECOVERED -> "an operator vouched for the disks of " + cut.counted();
      default -> intent.reason;
    };
  }
}
