package io.viewq.simulator.script;

import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.simulator.cluster.Setup;
import java.util.stream.Stream;

/** The recurring steps of the stories in which a group moves. Nodes up to H stand by. */
abstract class MoveStory extends DeviceStory {
  private static final int NODES = 8;

  MoveStory(int size) {
    super(Setup.plain(size).withSpares(NODES - size));
  }

  /** Moves the group, and runs until these nodes are all ready in it. */
  final void moveTo(NodeId... replicas) {
    story.wish(replicas);
    story.awaitMove();
    story.awaitView(replicas);
  }

  /** Returns the lineup of the last view delivered. */
  final Lineup lineup() {
    return story.views().getLast().lineup();
  }

  final void awaitDelivered(View.Cause cause) {
    int before = story.views().size();
    story.runUntil(
        "a view is delivered: " + cause,
        () -> story.views().stream().skip(before).anyMatch(view -> view.cause() == cause));
  }

  final void awaitDropped(NodeId... nodes) {
    story.runUntil(
        "the group is dropped", () -> Stream.of(nodes).noneMatch(it -> story.node(it).holds(0)));
  }

  final String moveWaitsFor(NodeId node) {
    return story.node(node).rosterStatus(0).orElseThrow().moveWaitsFor();
  }

  final void setCutFromRegistry(boolean cut, NodeId... nodes) {
    Stream.of(nodes).forEach(node -> story.node(node).setCutFromRegistry(cut));
  }
}
