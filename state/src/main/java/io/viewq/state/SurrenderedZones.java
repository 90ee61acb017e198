package io.viewq.state;

import io.viewq.group.Checkpoint;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.tasks.TaskBoard;
import io.viewq.state.zones.SurrenderedTask;
import io.viewq.state.zones.ZoneSource;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The zones that a group gives up at one entry, and whose tasks go to no other group. That happens
 * if a recovery has forgotten a site or a move, and a zone has had two owners. Their tasks cannot
 * be merged, since both may have confirmed the same id or lock, so they are saved for a person.
 */
record SurrenderedZones(TaskBoard board, Checkpoint at, OwnedZones.Loss loss) {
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
            .flatMap(board::zonesWithState)
            .filter(loss.zones())
            .distinct()
            .filter(
                zone -> loss.splitThatTook().apply(zone).map(source::mayHaveForgotten).orElse(true))
            .sorted()
            .toList();
    if (!zones.isEmpty()) {
      source.saveCapacities(at.position(), out -> board.forEachCapacity(Set.copyOf(zones), out));
      for (TaskState state : UNFINISHED) {
        source.saveTasks(
            at.position(),
            state,
            out ->
                list(
                    zones,
                    state,
                    state == TaskState.BLOCKED ? new InOrderOfSteps(this::find, out) : out));
      }
    }
  }

  private SurrenderedTask find(String zone, String id) {
    Request request =
        Request.newBuilder().setZone(zone).setGetTask(GetTask.newBuilder().setTask(id)).build();
    TaskInfo task = board.read(request, at.timeMillis()).getTask();
    return new SurrenderedTask(
        zone,
        task,
        task.getState() == TaskState.BLOCKED
            ? board.unlistedTermsOf(zone, id)
            : NewTask.getDefaultInstance());
  }

  private void list(List<String> zones, TaskState state, Consumer<SurrenderedTask> out) {
    for (String zone : zones) {
      board.forEachQueue(
          zone, queue -> list(zone, ListTasks.newBuilder().setQueue(queue).setState(state), out));
    }
  }

  private void list(String zone, ListTasks.Builder listing, Consumer<SurrenderedTask> out) {
    TaskPage page;
    do {
      Request request = Request.newBuilder().setZone(zone).setListTasks(listing).build();
      Reply.Builder reply = board.read(request, at.timeMillis());
      Invariant.check(reply.hasTasks(), "the tasks of a zone that is given up cannot be listed");
      page = reply.getTasks();
      page.getTasksList()
          .forEach(
              task ->
                  out.accept(
                      new SurrenderedTask(zone, task, board.unlistedTermsOf(zone, task.getId()))));
      listing.setAfter(page.getNext());
    } while (page.hasNext());
  }
}
