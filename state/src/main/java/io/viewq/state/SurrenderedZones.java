package io.viewq.state;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.tasks.NamedSettings;
import io.viewq.state.tasks.TaskIds;
import io.viewq.state.zones.SurrenderedQueue;
import io.viewq.state.zones.SurrenderedTask;
import io.viewq.state.zones.ZoneSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The zones that a group gives up at one entry, and whose tasks go to no other group. That happens
 * if a recovery has forgotten a site or a move, and a zone has had two owners. Their tasks cannot
 * be merged, since both may have confirmed the same id or lock, so they are saved for a person.
 */
record SurrenderedZones(StateMachine machine, OwnedZones.Loss loss) {
  static final List<TaskState> UNFINISHED =
      List.of(
          TaskState.READY,
          TaskState.DELAYED,
          TaskState.BLOCKED,
          TaskState.CLAIMED,
          TaskState.OVERDUE,
          TaskState.DEAD);

  void saveTasksTo(ZoneSource source) {
    List<String> zones =
        loss.prefixes().stream()
            .flatMap(machine.board()::zonesWithState)
            .filter(loss.zones())
            .distinct()
            .filter(
                zone ->
                    loss.splitThatTook()
                        .apply(zone)
                        .map(split -> source.mayHaveServedAfter(split, loss.servedEra()))
                        .orElse(true))
            .sorted()
            .toList();
    if (zones.isEmpty()) {
      return;
    }
    long position = machine.checkpoint().position();
    source.saveSettings(position, out -> zones.forEach(zone -> listSettings(zone, out)));
    source.saveCapacities(position, out -> machine.board().forEachCapacity(Set.copyOf(zones), out));
    for (TaskState state : UNFINISHED) {
      source.saveTasks(
          position,
          state,
          out -> {
            Consumer<SurrenderedTask> kept = only(/* replies= */ false, out);
            list(
                zones,
                state,
                state == TaskState.BLOCKED ? new InOrderOfSteps(this::find, kept) : kept);
          });
    }
    source.saveReplies(
        position, out -> UNFINISHED.forEach(it -> list(zones, it, only(/* replies= */ true, out))));
  }

  private static Consumer<SurrenderedTask> only(boolean replies, Consumer<SurrenderedTask> out) {
    return task -> {
      if (TaskIds.isOfReply(task.info().getId()) == replies) {
        out.accept(task);
      }
    };
  }

  private void listSettings(String zone, Consumer<SurrenderedQueue> out) {
    machine
        .board()
        .forEachQueue(
            zone,
            queue -> {
              Request.Builder request =
                  Request.newBuilder().setGetQueue(GetQueue.newBuilder().setQueue(queue));
              Map<String, Object> settings =
                  NamedSettings.differingFromDefaults(read(zone, request).getQueue().getSettings());
              if (!settings.isEmpty()) {
                out.accept(new SurrenderedQueue(zone, queue, settings));
              }
            });
  }

  private Reply.Builder read(String zone, Request.Builder request) {
    return machine.board().read(request.setZone(zone).build(), machine.checkpoint().timeMillis());
  }

  private SurrenderedTask find(String zone, String id) {
    TaskInfo task =
        read(zone, Request.newBuilder().setGetTask(GetTask.newBuilder().setTask(id))).getTask();
    return task.getState() == TaskState.BLOCKED
        ? GapPage.withTerms(machine, zone, task)
        : new SurrenderedTask(zone, task, NewTask.getDefaultInstance());
  }

  private void list(List<String> zones, TaskState state, Consumer<SurrenderedTask> out) {
    for (String zone : zones) {
      machine
          .board()
          .forEachQueue(
              zone,
              queue -> list(zone, ListTasks.newBuilder().setQueue(queue).setState(state), out));
    }
  }

  private void list(String zone, ListTasks.Builder listing, Consumer<SurrenderedTask> out) {
    TaskPage page;
    do {
      Reply.Builder reply = read(zone, Request.newBuilder().setListTasks(listing));
      Invariant.check(reply.hasTasks(), "the tasks of a zone that is given up cannot be listed");
      page = reply.getTasks();
      page.getTasksList().forEach(task -> out.accept(GapPage.withTerms(machine, zone, task)));
      listing.setAfter(page.getNext());
    } while (page.hasNext());
  }
}
