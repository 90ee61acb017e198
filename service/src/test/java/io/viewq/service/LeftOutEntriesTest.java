package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Device;
import io.viewq.state.LeftOutEntries;
import io.viewq.state.zones.SurrenderedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * What a recovery tells of the entries that it leaves out. Here those are all that b has missed.
 */
class LeftOutEntriesTest extends GroupScenario {
  @Test
  void theirEventsAndSettingsAreListedAndTheStateStaysWhereItWas() {
    a.send(manager.enqueue("kept"));
    Checkpoint kept = b.dispatcher.writeBack();
    b.hearing = false;
    a.send(robot.completeAndClaim(a.send(robot.claim()).tasks().getFirst()));
    Configure.Builder pause = Configure.newBuilder().setQueue(Device.QUEUE).setPaused(true);
    a.send(manager.next(Write.newBuilder().setConfigure(pause))).result();
    a.send(manager.enqueue("new"));

    LeftOutEntries leftOut = b.leaveOutTheRest(new FakeZoneSource());

    List<String> events = new ArrayList<>();
    leftOut.forEachEvent(it -> events.add(it.getKind().name() + " " + it.getTask()));
    assertThat(events).containsExactly("CLAIMED kept", "COMPLETED kept", "ENQUEUED new");
    assertThat(leftOut.settings()).singleElement().matches(it -> it.change().getPaused());
    assertThat(leftOut.keptPosition()).isEqualTo(kept.position());
    assertThat(b.store.checkpoint()).isEqualTo(kept);
    assertThat(b.storedTasks()).isOne();
  }

  @Test
  void onlyTheirOwnUnfinishedTasksAreSavedAndNoReply() {
    a.send(manager.enqueue(Device.QUEUE, Device.task("asked").setReplyTo("answers")));
    a.send(manager.enqueue("later", Device.task("old")));
    b.hearing = false;
    a.send(robot.completeAndClaim(a.send(robot.claim()).tasks().getFirst()));
    a.send(manager.enqueue("done", "held", "ready"));
    a.send(robot.completeAndClaim(a.send(robot.claim()).tasks().getFirst()));
    a.send(manager.enqueue("later", Device.task("pack").addAfter("old"))).result();
    a.send(manager.enqueue("later", Device.task("ship").addAfter("pack"))).result();
    a.send(manager.enqueue("later", Device.task("round").setDelayMs(60_000))).result();

    Map<TaskState, List<SurrenderedTask>> tasks =
        b.leaveOutTheRest(new FakeZoneSource()).unfinishedTasks();

    assertThat(idsOf(tasks.get(TaskState.READY))).containsExactly("ready");
    assertThat(idsOf(tasks.get(TaskState.CLAIMED))).containsExactly("held");
    assertThat(idsOf(tasks.get(TaskState.BLOCKED))).containsExactly("pack", "ship");
    assertThat(tasks.get(TaskState.DELAYED))
        .singleElement()
        .matches(it -> it.terms().getDelayMs() == 60_000);
  }

  private static List<String> idsOf(List<SurrenderedTask> tasks) {
    return tasks.stream().map(it -> it.info().getId()).toList();
  }
}
