package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.MapChange;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.StateSynced;
import io.viewq.simulator.observe.Observation.ViewLogged;
import io.viewq.simulator.observe.Observation.Wrote;
import io.viewq.simulator.observe.ReplicaId;
import java.util.List;

/** The recurring steps of the stories in which A, B and C split the story's zone off group 0. */
abstract class SplitStory extends DeviceStory {
  static final int CHILD = 2;
  static final List<NodeId> REPLICAS = List.of(A, B, C);

  /** How far the split has come. */
  enum Step {
    ORDERED,
    FIRST_COPY,
    DECIDED,
    ENTRY_SENT,
    FIRST_FORK,
    CHILD_STARTED,
    CHILDS_VOTE_SYNCED,
    CHILDS_VIEW_LOGGED,
    CHILD_SERVES
  }

  final String zone = story.cluster().setup().zones().getFirst();
  private int officeSessions;

  SplitStory(Sites sites) {
    super(Setup.plain(3).with(sites.withSplits(2)));
    story.runUntil("the map shows the founding", () -> story.sites().map().showsFounded(0));
  }

  final void move(String site, String... zones) {
    story.sites().split(new MapChange.MoveZones(List.of(zones), site), /* force= */ false);
  }

  /** Moves the zone while C is down. */
  final void decideWithoutC() {
    move("", zone);
    story.runUntil("A and B have copied", () -> split().copied().size() == 2);
    story.sites().split(new MapChange.MoveZones(List.of(zone), ""), /* force= */ true);
  }

  final void forceMove(int child, String... zones) {
    MapChange move = new MapChange.MoveZones(List.of(zones), "");
    story.sites().split(move, /* force= */ false);
    story.runUntil(
        "A and B have copied",
        () -> story.sites().map().splitOf(child).orElseThrow().copied().size() == 2);
    story.sites().split(move, /* force= */ true);
    story.runUntil("the child serves", () -> story.sites().map().showsFounded(child));
    story.runFor(ofSeconds(2));
  }

  /** Orders the split, and stops at the first moment of that step. */
  final void splitUpTo(Step last) {
    move("", zone);
    for (Step step : Step.values()) {
      if (step == Step.ENTRY_SENT) {
        story.runUntil("A has the decision", () -> story.node(A).hasNewestMap());
      }
      int multicasts = story.seen(Multicast.class).size();
      story.runUntil(step + " is reached", () -> hasReached(step, multicasts));
      if (step == last) {
        return;
      }
    }
  }

  private boolean hasReached(Step step, int multicastsBefore) {
    return switch (step) {
      case ORDERED -> true;
      case FIRST_COPY -> !split().copied().isEmpty();
      case DECIDED -> split().isDecided();
      case ENTRY_SENT -> story.seen(Multicast.class).size() > multicastsBefore;
      case FIRST_FORK -> !forkers().isEmpty();
      case CHILD_STARTED ->
          story.seen(Started.class).stream().anyMatch(it -> it.replica().group() == CHILD);
      case CHILDS_VOTE_SYNCED ->
          story.seen(StateSynced.class).stream().anyMatch(it -> it.replica().group() == CHILD);
      case CHILDS_VIEW_LOGGED ->
          story.seen(ViewLogged.class).stream().anyMatch(it -> it.replica().group() == CHILD);
      case CHILD_SERVES -> story.cluster().sequencer(CHILD).isPresent();
    };
  }

  final void awaitWhole() {
    story.runUntil("every group is where it is wanted", story.cluster()::isWhole);
  }

  /** Has the parent's log trimmed past all that it holds now, with writes to a zone that stays. */
  final void outgrowTheParentsLog() {
    String key = "key" + ++officeSessions;
    String session =
        inOffice(Request.newBuilder().setOpenSession(OpenSession.newBuilder().setKey(key)))
            .getSessionOpened()
            .getSession();
    for (int seq = 1; seq <= 40; seq++) {
      Write.Builder write = Verbs.enqueue(Queues.PUT, Verbs.task(key + "-" + seq, 8 * KIBIBYTE));
      assertThat(
              inOffice(Request.newBuilder().setWrite(write.setSession(session).setSeq(seq)))
                  .hasEnqueued())
          .isTrue();
    }
    story.runFor(ofSeconds(2));
  }

  private Reply inOffice(Request.Builder request) {
    return story.await(story.clients().call(request.setZone("office").build(), A));
  }

  /** Leaves out those that made only a backup. */
  final List<NodeId> forkers() {
    return story.seen(Forked.class).stream()
        .filter(fork -> fork.first().view().orElseThrow().cause() == View.Cause.SPLIT)
        .map(fork -> fork.parent().node())
        .toList();
  }

  final boolean hasInstalled(NodeId node, int group) {
    return story.seen(Installing.class).stream()
        .anyMatch(it -> it.replica().equals(new ReplicaId(node, group)));
  }

  final int lastWriter() {
    return story.seen(Wrote.class).getLast().replica().group();
  }

  private GroupSplit split() {
    return story.sites().map().splitOf(CHILD).orElseThrow();
  }
}
