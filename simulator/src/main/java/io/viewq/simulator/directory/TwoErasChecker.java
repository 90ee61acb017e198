package io.viewq.simulator.directory;

import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.state.sessions.SessionNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What holds while a group may serve in two eras at once. It judges by answers and maps alone: a
 * session's number tells its era, and a session decides nothing in another.
 */
final class TwoErasChecker {
  /** As in the state machine. No run here has so many positions. */
  private static final long NUMBERS_PER_ERA = 1 << 20;

  /**
   * One copy of a write.
   *
   * @param leastEra no era below this could acknowledge anything when it was sent
   * @param isFromLaterEra whether its session is of a promotion that the node has not heard of
   */
  record Sent(NodeId machine, int group, Request request, long leastEra, boolean isFromLaterEra) {
    long era() {
      return eraOf(request);
    }
  }

  /** An acknowledged enqueue. */
  record Enqueued(String zone, String task, int group, long era, long position) {}

  private final Machines machines;
  private final Map<Request, Long> positions = new HashMap<>();
  private final List<Enqueued> enqueued = new ArrayList<>();

  /** By group, the era of the last fence that a map has shown as confirmed. */
  private final Map<Integer, Long> confirmedEras = new HashMap<>();

  /** By group, the era that a resume may have reached. */
  private final Map<Integer, Long> resumedEras = new HashMap<>();

  private final Set<Integer> promotedGroups = new HashSet<>();
  private boolean knowsOfResumes = true;

  TwoErasChecker(Machines machines) {
    this.machines = machines;
  }

  /** Takes up the confirmations that any node has heard of. */
  void look() {
    for (RunningNode node : machines.running()) {
      for (Site site : node.map().sites()) {
        site.fences()
            .forEach(fence -> fence.groups().forEach(it -> promotedGroups.add(it.group())));
        site.fences().stream()
            .filter(it -> it.state() == Fence.State.CONFIRMED)
            .flatMap(it -> it.groups().stream())
            .forEach(it -> confirmedEras.merge(it.group(), it.era(), Math::max));
      }
    }
  }

  /** Notes that the operator is resuming all that a node with that map would let it. */
  void resuming(Topology map) {
    map.dataGroups()
        .filter(group -> Fences.unfencedSiteOf(map, group).isEmpty())
        .forEach(
            group -> resumedEras.merge(group, SplitLineage.of(map, group).lastEra(), Math::max));
  }

  /** Stops judging claims, since groups will be resumed without a word to it. */
  void loseTrackOfResumes() {
    knowsOfResumes = false;
  }

  /** Returns those since the last {@link #forgetEnqueues}, in the order of their answers. */
  List<Enqueued> enqueued() {
    return List.copyOf(enqueued);
  }

  void forgetEnqueues() {
    enqueued.clear();
  }

  Sent sending(RunningNode node, int group, Request request) {
    long leastEra = confirmedEras.getOrDefault(group, 0L);
    for (Site site : node.map().sites()) {
      for (Fence fence : site.fences()) {
        leastEra = Math.max(leastEra, fence.group(group).map(Fence.Group::era).orElse(0L));
      }
    }
    Topology map = node.map();
    // A recovered directory may have forgotten the standby, so the node's map cannot say.
    boolean isPromoted = promotedGroups.contains(group);
    boolean isFromLaterEra =
        map.hasGroup(group)
            && map.zones().groupOf(request.getZone()) == group
            && (isPromoted
                || Standbys.sitesOf(map).stream()
                    .anyMatch(it -> Standbys.covers(map, it.name(), group)))
            && eraOf(request) > SplitLineage.of(map, group).lastEra() + 1;
    return new Sent(node.machine().id(), group, request, leastEra, isFromLaterEra);
  }

  void answered(Sent sent, Reply reply) {
    if (sent.isFromLaterEra()) {
      require(
          reply.getFailure().getCode() != ErrorCode.SESSION_EXPIRED,
          "the old side ended a session of the new",
          sent);
      machines.world.trace().reach("later session at the old side");
    }
    if (reply.hasFailure()) {
      return;
    }
    Long earlier = positions.putIfAbsent(sent.request(), reply.getPosition());
    require(
        earlier == null || earlier == reply.getPosition(), "an operation was applied twice", sent);
    if (earlier != null || reply.getReplayed()) {
      return;
    }
    require(sent.era() >= sent.leastEra(), "an old era served behind its fence", sent);
    if (sent.request().getWrite().hasEnqueue()) {
      String task = sent.request().getWrite().getEnqueue().getTasks(0).getId();
      enqueued.add(
          new Enqueued(
              sent.request().getZone(), task, sent.group(), sent.era(), reply.getPosition()));
    }
    for (ClaimedTask _ : reply.getClaims().getTasksList()) {
      require(
          !knowsOfResumes || sent.era() <= resumedEraOf(sent),
          "a task was given out before the resume",
          sent);
      machines
          .world
          .trace()
          .reach(sent.era() > 0 ? "claim in a new era" : "claim in the first era");
    }
  }

  /** A split's child goes on in its parent's era, and with its quarantine. */
  private long resumedEraOf(Sent sent) {
    return resumedEras.getOrDefault(
        sent.group(), resumedEras.values().stream().reduce(0L, Math::max));
  }

  private static long eraOf(Request write) {
    return SessionNames.numberIn(write.getWrite().getSession()) / NUMBERS_PER_ERA;
  }

  private static void require(boolean holds, String otherwise, Sent sent) {
    if (!holds) {
      throw new CheckFailure(otherwise, sent.toString());
    }
  }
}
