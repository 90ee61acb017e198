package io.viewq.simulator.check;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.observe.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Leases and delays never end early in real time, counted from when they were asked for. */
final class DeadlineChecker extends Checker {
  /** Before this real time, the task must stay delayed or claimed. */
  private final Map<TaskName, Long> dueMillis = new HashMap<>();

  DeadlineChecker(History history) {
    super(history);
  }

  @Override
  void finish() {
    Set<TaskName> uncertain = history.uncertainTasks();
    for (History.Result result : history.results()) {
      Operation operation = result.operation();
      long beganMillis = history.fateOf(operation).began.realMillis();
      noteDeadlines(result, beganMillis);
      for (String id : seenPastDeadline(result)) {
        TaskName task = TaskName.of(operation, id);
        if (!uncertain.contains(task)) {
          check(task, result);
        }
      }
      for (ClaimedTask claim : result.claimed()) {
        dueMillis.put(TaskName.of(operation, claim.getId()), beganMillis + claim.getLeaseMs());
      }
    }
  }

  private void noteDeadlines(History.Result result, long beganMillis) {
    Write write = result.write();
    List<EnqueuedTask> enqueued = result.reply().getEnqueued().getTasksList();
    for (int i = 0; i < enqueued.size(); i++) {
      TaskName task = TaskName.of(result.operation(), enqueued.get(i).getId());
      if (enqueued.get(i).getCreated()) {
        dueMillis.put(task, beganMillis + write.getEnqueue().getTasks(i).getDelayMs());
      }
    }
    if (!result.reply().hasFailure()) {
      boolean delayed = result.reply().getChanged().getState() == TaskState.DELAYED;
      long millis = delayed ? write.getRequeue().getDelayMs() : write.getExtend().getLeaseMs();
      TaskName.heldIn(result.operation().request())
          .ifPresent(task -> dueMillis.put(task, beganMillis + millis));
    }
  }

  private static List<String> seenPastDeadline(History.Result result) {
    Reply reply = result.reply();
    Stream<String> read =
        Stream.concat(Stream.of(reply.getTask()), reply.getTasks().getTasksList().stream())
            .filter(it -> it.getState() == TaskState.READY || it.getState() == TaskState.OVERDUE)
            .map(TaskInfo::getId);
    return Stream.concat(read, result.claimed().stream().map(ClaimedTask::getId)).toList();
  }

  private void check(TaskName task, History.Result result) {
    Operation operation = result.operation();
    long seenMillis = history.stepAt(operation, result.reply().getPosition()).realMillis();
    long earlyMillis = dueMillis.getOrDefault(task, 0L) - seenMillis;
    require(
        earlyMillis <= GroupTimeChecker.ROUNDING_MILLIS,
        "a lease or delay ended early",
        task,
        operation,
        earlyMillis + " ms early");
  }
}
