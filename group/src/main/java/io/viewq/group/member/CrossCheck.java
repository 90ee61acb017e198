package io.viewq.group.member;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.local.Local;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Message.Attestation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Compares this replica's digests with the others'. They can differ only through a bug or bad
 * hardware, and then this is what keeps a wrong replica from serving or being copied for long.
 *
 * <p>The replica that is outvoted stops, and stays stopped. It does not rebuild itself: a bug that
 * struck several nodes would then erase a majority of the disks.
 */
public final class CrossCheck {
  private static final int POINTS_KEPT = 128;

  /** Short of a majority, the replicas that have yet to speak get this long. */
  private static final long HEARING_MILLIS = 3_000;

  private final class Point {
    final Map<NodeId, Attestation> said = new TreeMap<>();
    final long openedAt = local.awake().now();
  }

  private final Local local;
  private final NavigableMap<Mark, Point> points = new TreeMap<>();
  private boolean disputed;
  private boolean hasReportedTie;

  public CrossCheck(Local local) {
    this.local = local;
    stopIfCondemned();
  }

  /** Whether the replica was outvoted, and may do nothing more. */
  public boolean isCondemned() {
    return !local.state().divergence().isEmpty();
  }

  public void attest(Checkpoint checkpoint, long resultDigest) {
    Attestation own = new Attestation(Mark.of(checkpoint), checkpoint.digest(), resultDigest);
    local.sendToPeers(own);
    record(local.self(), own);
  }

  /** Repeats the last attestation, which in a quiet group may be the only one for a long time. */
  public void repeatTo(NodeId peer) {
    latest().ifPresent(own -> local.send(peer, own));
  }

  /** Returns this replica's last attestation. */
  public Optional<Attestation> latest() {
    return points.descendingMap().values().stream()
        .map(point -> point.said.get(local.self()))
        .filter(own -> own != null)
        .findFirst();
  }

  /** Takes another's word, if it has a seat: a newcomer only repeats the replica that it copied. */
  public void onAttestation(NodeId from, Attestation attestation) {
    // During a dispute, release 0.4.0 also sends some without an epoch, which have no digests.
    if (local.location().latest().seats(from) && !attestation.mark().epoch().equals(Epoch.NONE)) {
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
  }

  private void judge(Point point) {

    Attestation own = point.said.get(local.self());
    int allies = Collections.frequency(point.said.values(), own);
    boolean heardOut = local.awake().since(point.openedAt) > HEARING_MILLIS;
    for (Attestation other : List.copyOf(point.said.values())) {
      List<NodeId> opponents = new ArrayList<>(point.said.keySet());
      opponents.removeIf(node -> !other.equals(point.said.get(node)));
      boolean outvoted = heardOut || opponents.size() >= local.location().latest().majority();
      if (own == null || own.equals(other) || !outvoted || isCondemned()) {
        continue;
      }
      if (opponents.size() > allies) {
        condemn(own, other, opponents);
      } else if (opponents.size() == allies && heardOut && !hasReportedTie) {
        hasReportedTie = true;
        local.environment().records().tied(opponents);
      }
    }
  }

  private void condemn(Attestation own, Attestation other, List<NodeId> opponents) {
    String what = own.delivered() == other.delivered() ? "results" : "deliveries";
    String verdict =
        "up to log entry %d, the %s of %s differ from those of %s"
            .formatted(own.mark().index(), what, local.self(), opponents);
    local.state().diverged(verdict);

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
