package io.viewq.group.member;

import io.viewq.group.Checkpoint;
import io.viewq.group.Invariant;
import io.viewq.group.KnownFault;
import io.viewq.group.NodeId;
import io.viewq.group.local.Local;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Message.Attestation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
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

  /** Short of a majority, the replicas that have yet to speak get this long. */
  private static final long HEARING_MILLIS = 3_000;

  /** By then, another replica that is wrong has been heard and has lost its own dispute. */
  private static final long AGREEMENT_MILLIS = HEARING_MILLIS + 2_000;

  private final class Point {
    final Map<NodeId, Attestation> said = new TreeMap<>();
    final long openedAt = local.awake().now();

    boolean isDisputed() {
      return Set.copyOf(said.values()).size() > 1;
    }
  }

  private final Local local;
  private final NavigableMap<Mark, Point> points = new TreeMap<>();
  private final Supplier<KnownFault> knownFault;
  private boolean disputed;
  private boolean needsRepair;
  private long undisputedSince;

  public CrossCheck(Local local, Supplier<KnownFault> knownFault) {
    this.local = local;
    this.knownFault = knownFault;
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

  /** Whether a replica that needs repair may copy another, without tipping a vote among them. */
  public boolean doOthersAgree() {
    return local.awake().since(undisputedSince) > AGREEMENT_MILLIS;
  }

  /** Says that a snapshot has replaced the state, durably. */
  public void repaired() {
    local.state().diverged("");
    needsRepair = false;
  }

  private void repairIfExplained() {
    if (local.state().divergence().contains(RESULTS) && knownFault.get() != KnownFault.NONE) {
      beginRepair();
    }
  }

  private void beginRepair() {
    needsRepair = true;
    undisputedSince = local.awake().now();
    points.clear();
  }

  public void attest(Checkpoint checkpoint, long resultDigest) {
    if (needsRepair) {
      return;
    }
    Attestation own = new Attestation(Mark.of(checkpoint), checkpoint.digest(), resultDigest);
    local.sendToPeers(own);
    record(local.self(), own);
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
    if (local.whereabouts().latest().seats(from)) {
      record(from, attestation);
    }
  }

  private void record(NodeId node, Attestation attestation) {
    Point point = points.computeIfAbsent(attestation.mark(), _ -> new Point());
    point.said.put(node, attestation);
    disputed |= Collections.frequency(point.said.values(), attestation) < point.said.size();
    if (points.size() > POINTS_KEPT) {
      points.pollFirstEntry();
    }
  }

  public void tick() {
    if (disputed) {
      List.copyOf(points.values()).forEach(this::judge);
    }
    if (needsRepair
        && (local.reach() < local.whereabouts().latest().majority()
            || isLastComparisonDisputed())) {
      undisputedSince = local.awake().now();
    }
  }

  private boolean isLastComparisonDisputed() {
    return points.descendingMap().values().stream()
        .filter(
            point -> point.said.size() > 1 || local.awake().since(point.openedAt) > HEARING_MILLIS)
        .limit(1)
        .anyMatch(Point::isDisputed);
  }

  private void judge(Point point) {
    Attestation own = point.said.get(local.self());
    int allies = Collections.frequency(point.said.values(), own);
    boolean heardOut = local.awake().since(point.openedAt) > HEARING_MILLIS;
    for (Attestation other : point.said.values()) {
      List<NodeId> opponents = new ArrayList<>(point.said.keySet());
      opponents.removeIf(node -> !other.equals(point.said.get(node)));
      boolean outvoted = heardOut || opponents.size() >= local.whereabouts().latest().majority();
      if (own == null || own.equals(other) || !outvoted || isCondemned() || needsRepair) {
        continue;
      }
      if (opponents.size() > allies) {
        condemn(own, other, opponents);
      } else if (opponents.size() == allies
          && own.delivered() == other.delivered()
          && knownFault.get() == KnownFault.FOUND) {
        beginRepair(); // This is not stored, so that a restart ends it if all have yielded.
      }
    }
  }

  private void condemn(Attestation own, Attestation other, List<NodeId> opponents) {
    String what = own.delivered() == other.delivered() ? RESULTS : "deliveries";
    local
        .state()
        .diverged(
            "up to log entry %d, the %s of %s differ from those of %s"
                .formatted(own.mark().index(), what, local.self(), opponents));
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
