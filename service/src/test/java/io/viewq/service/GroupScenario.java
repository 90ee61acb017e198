package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.TaskState;
import io.viewq.state.Device;
import io.viewq.state.levels.Program;
import org.junit.jupiter.api.AfterEach;

/** The cast of a test on a {@link FakeGroup}. Whatever it does, the replicas must end up alike. */
abstract class GroupScenario {
  final FakeGroup group = new FakeGroup().atLevel(level());
  final FakeGroup.Node a = group.a;
  final FakeGroup.Node b = group.b;
  final FakeGroup.Node c = group.c;
  final Device manager = group.open("manager");
  final Device robot = group.open("robot");

  int level() {
    return Program.CURRENT.highestLevel();
  }

  TaskState stateOf(String task) {
    return a.send(Device.getTask(task)).result().getTask().getState();
  }

  @AfterEach
  void replicasAgree() {
    group.nodes.forEach(node -> node.hearing = true);
    group.settle();
    assertThat(group.nodes)
        .extracting(node -> node.dispatcher.resultDigest())
        .containsOnly(a.dispatcher.resultDigest());
  }
}
