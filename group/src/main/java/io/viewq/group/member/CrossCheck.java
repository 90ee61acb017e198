package io.viewq.group.member;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.Invariant;
import io.viewq.group.KnownFault;
import io.viewq.group.NodeId;
import io.viewq.group.local.Local;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Message.Attestation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Compares this replica's digests with the others'. They can differ only through a bug or bad
 * hardware, and then this is what keeps a wrong replica from serving or being copied for long.
 *
 * <p>The replica that is outvoted stops, and stays stopped. It does not rebuild itself: a bug that
 * struck several nodes would then erase a majority of the disks. Only one whose results a {@link
 * KnownFault} explains is repaired instead.
 */
public final class CrossCheck {
  private static final int POINTS_KEPT = 128;

  /** Stored verdicts say in this word that the deliveries were equal. */
  private static final String RESULTS = "results";

  /** Ends a stored verdict, since a state that is loaded may be from before the fault showed. */
  private static final String EXPLAINED = ", which a known fault explains";

  /** Short of a majority, the replicas that have yet to speak get this long. */
  private static final long HEARING_MILLIS = 3_000;

  private static final long REMARK_MILLIS = 500;

  /** Replicas hear of a point at different times, so each remarks on its last few. */
  private static final int POINTS_REMARKED = 3;

  /** Stands for the work of a replica that needs repair. */
  private static final long YIELDS = Long.MAX_VALUE;

  /**
   * A remark that passes {@link KnownFault#IN_OLDER_PEERS} on, since not all replicas see a sign.
   */
  private static final Attestation FAULT_IN_OLDER_PEERS = new Attestation(Mark.ORIGIN, 1, 0);

  private static final long WARNING_MILLIS = 100;

  private final class Point {
    final Map<NodeId, Attestation> said = new TreeMap<>();
    final Map<NodeId, Long> work = new TreeMap<>();
    final long openedAt = local.awake().now();

    boolean isDisputed() {
      return Set.copyOf(said.values()).size() > 1;
    }
  }

  private final Local local;
  private final NavigableMap<Mark, Point> points = new TreeMap<>();
  private final Supplier<KnownFault> knownFault;
  private boolean disputed;
  private boolean hasReportedTie;
  private boolean needsRepair;
  private final Set<NodeId> yielding = new TreeSet<>();
  private long remarkAt;
  private long warnAt;

  public CrossCheck(Local local, Supplier<KnownFault> knownFault) {
    this.local = local;
    this.knownFault = knownFault;
    if (knownFault.get() == KnownFault.IN_OLDER_PEERS) {
      local.older().noteFault();
    }
    repairIfExplained();
    stopIfCondemned();
  }

  /** Whether the replica was outvoted, and may do nothing more. */
  public boolean isCondemned() {
    return !needsRepair && !local.state().divergence().isEmpty();
  }

  /** Whether the replica's results are wrong for a known reason, and its log is sound. */
  public boolean needsRepair() {
    return needsRepair;
  }

  /**
   * Whether a copy of that replica would tip no vote: it has a majority, or agrees with all that do
   * not need repair themselves. One that is silent may be the only right one.
   */
  public boolean mayCopy(NodeId donor) {
    for (Point point : points.descendingMap().values()) {
      Attestation word = point.said.get(donor);
      if (word != null
          && Collections.frequency(point.said.values(), word)
              >= local.location().latest().majority()) {
        return true;
      } else if (hasHeardAll(point)) {
        return word != null && !point.isDisputed();
      }
    }
    return false;
  }

  private boolean hasHeardAll(Point point) {
    List<NodeId> roster = local.location().latest().replicas();
    // An upgraded majority sends the older replicas nothing that they could attest.
    return roster.stream()
        .filter(node -> !local.older().mayDiffer(node) || local.older().mayOutvote(roster))
        .allMatch(node -> point.said.containsKey(node) || yielding.contains(node));
  }

  /** Says that a snapshot has replaced the state, durably. */
  public void repaired() {
    local.state().diverged("");
    needsRepair = false;
    yielding.remove(local.self());
  }

  private void repairIfExplained() {
    String verdict = local.state().divergence();
    if (isExplained(verdict)) {
      beginRepair(verdict);
    }
  }

  private boolean isExplained(String verdict) {
    return verdict.endsWith(EXPLAINED)
        || (verdict.contains(RESULTS)
            && (knownFault.get() != KnownFault.NONE
                || local.location().peers().stream().anyMatch(local.older()::mayDiffer)));
  }

  private void beginRepair(String verdict) {
    if (!verdict.endsWith(EXPLAINED)) {
      local.state().diverged(verdict + EXPLAINED);
    }
    needsRepair = true;
    noteYielding(local.self());
  }

  private void noteYielding(NodeId node) {
    yielding.add(node);
    points.values().forEach(point -> point.said.remove(node));
  }

  public void attest(Checkpoint checkpoint, long resultDigest, long work) {
    if (needsRepair) {
      return;
    }
    Attestation own = new Attestation(Mark.of(checkpoint), checkpoint.digest(), resultDigest);
    local.sendToPeers(own);
    record(local.self(), own)
        .work
        .put(local.self(), 2 * work + (knownFault.get() == KnownFault.FOUND ? 0 : 1));
  }

  /** Repeats the last attestation, which in a quiet group may be the only one for a long time. */
  public void repeatTo(NodeId peer) {
    points.descendingMap().values().stream()
        .map(point -> point.said.get(local.self()))
        .filter(own -> own != null)
        .findFirst()
        .ifPresent(own -> local.send(peer, own));
  }

  /** Takes another's word, if it has a seat: a newcomer only repeats the replica that it copied. */
  public void onAttestation(NodeId from, Attestation attestation) {
    if (!local.location().latest().seats(from)) {
      return;
    }
    if (!attestation.mark().epoch().equals(Epoch.NONE)) {
      yielding.remove(from);
      record(from, attestation);
    } else if (attestation.equals(FAULT_IN_OLDER_PEERS)) {
      local.older().noteFault();
    } else if (attestation.results() == YIELDS) {
      noteYielding(from);
    } else {
      points.forEach(
          (mark, point) -> {
            if (mark.index() == attestation.mark().index()) {
              point.work.put(from, attestation.results());
            }
          });
    }
  }

  /**
   * Tells the others that this replica yields, or how much work it has at the disputed points. A
   * remark is an attestation without an epoch, which release 0.3.0 can read, and passes over.
   */
  private void remark() {
    remarkAt = local.awake().now() + REMARK_MILLIS;
    if (needsRepair) {
      local.sendToPeers(new Attestation(Mark.ORIGIN, 0, YIELDS));
      return;
    }
    points.descendingMap().entrySet().stream()
        .filter(it -> it.getValue().isDisputed() && it.getValue().said.containsKey(local.self()))
        .limit(POINTS_REMARKED)
        .forEach(
            it ->
                local.sendToPeers(
                    new Attestation(
                        new Mark(Epoch.NONE, it.getKey().index()),
                        0,
                        Invariant.present(it.getValue().work.get(local.self())))));
  }

  private Point record(NodeId node, Attestation attestation) {
    Point point = points.computeIfAbsent(attestation.mark(), _ -> new Point());
    point.said.put(node, attestation);
    disputed |= Collections.frequency(point.said.values(), attestation) < point.said.size();
    if (points.size() > POINTS_KEPT) {
      points.pollFirstEntry();
    }
    return point;
  }

  public void tick() {
    if (knownFault.get() == KnownFault.IN_OLDER_PEERS && local.awake().now() >= warnAt) {
      warnOfOlderPeers();
    }
    if (disputed) {
      List.copyOf(points.values()).forEach(this::judge);
    }
    if ((disputed || needsRepair) && local.awake().now() >= remarkAt) {
      remark();
    }
  }

  private void warnOfOlderPeers() {
    warnAt = local.awake().now() + WARNING_MILLIS;
    local.older().noteFault();
    if (local.location().peers().stream().anyMatch(local.older()::mayDiffer)) {
      local.location().peers().stream()
          .filter(peer -> !local.older().mayDiffer(peer))
          .forEach(peer -> local.send(peer, FAULT_IN_OLDER_PEERS));
    }
  }

  private void judge(Point point) {

    Attestation own = point.said.get(local.self());
    int allies = Collections.frequency(point.said.values(), own);
    boolean heardOut = local.awake().since(point.openedAt) > HEARING_MILLIS;
    for (Attestation other : List.copyOf(point.said.values())) {
      List<NodeId> opponents = new ArrayList<>(point.said.keySet());
      opponents.removeIf(node -> !other.equals(point.said.get(node)));
      boolean outvoted = heardOut || opponents.size() >= local.location().latest().majority();
      if (own == null || own.equals(other) || !outvoted || isCondemned() || needsRepair) {
        continue;
      }
      if (opponents.size() > allies || (opponents.size() == allies && haveAnswered(opponents))) {
        condemn(own, other, opponents);
      } else if (opponents.size() == allies && heardOut && !hasReportedTie) {
        hasReportedTie = true;
        local.environment().records().tied(opponents);
      }
    }
    if (!isCondemned() && losesTie(point)) {
      beginRepair("the %s of %s have lost a tie".formatted(RESULTS, local.self()));
    }
  }

  /** Whether clients have had their results from those replicas, and none from this one. */
  private boolean haveAnswered(List<NodeId> opponents) {
    return local.older().mayOutvote(local.location().latest().replicas())
        && opponents.stream().anyMatch(local.older()::mayDiffer);
  }

  /**
   * The known fault makes a replica refuse work. So if nobody is outvoted, all yield to the one
   * that has done the most, once all have said how much that is.
   */
  private boolean losesTie(Point point) {
    Attestation own = point.said.get(local.self());
    if (own == null
        || knownFault.get() == KnownFault.NONE
        || !hasHeardAll(point)
        || !point.work.keySet().containsAll(point.said.keySet())
        || point.said.values().stream().anyMatch(it -> it.delivered() != own.delivered())) {
      return false;
    }
    NodeId winner =
        Collections.max(
            point.said.keySet(),
            Comparator.<NodeId>comparingInt(
                    node -> Collections.frequency(point.said.values(), point.said.get(node)))
                .thenComparingLong(node -> Invariant.present(point.work.get(node))));
    return !own.equals(point.said.get(winner));
  }

  private void condemn(Attestation own, Attestation other, List<NodeId> opponents) {
    String what = own.delivered() == other.delivered() ? RESULTS : "deliveries";
    String verdict =
        "up to log entry %d, the %s of %s differ from those of %s"
            .formatted(own.mark().index(), what, local.self(), opponents);
    local.state().diverged(verdict);
    repairIfExplained();
    local.environment().journal().sync(this::stopIfCondemned);
  }

  private void stopIfCondemned() {
    Invariant.check(
        !isCondemned(),
        "%s, so this node must not serve. Move its data directory aside and start it again: it will"
            + " be rebuilt from the others. Then check its hardware, and report a bug.",
        local.state().divergence());
  }
}
