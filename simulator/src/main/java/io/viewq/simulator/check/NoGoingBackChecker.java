package io.viewq.simulator.check;

import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Operation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Promise 4: no client sees acknowledged writes disappear or the queue go backwards, whichever
 * nodes it asks. Positions follow real time and {@code after}, and reads reflect their positions.
 */
final class NoGoingBackChecker extends Checker {
  private record OperationId(String session, long seq) {}

  NoGoingBackChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    if (observation instanceof Answered answered && answered.result().isPresent()) {
      Operation operation = answered.attempt().operation();
      long position = answered.result().orElseThrow().getPosition();
      // Whatever had been acknowledged by then had been delivered somewhere.
      long head = history.fateOf(operation).began.head().position();
      require(
          operation.request().hasWrite() ? position > head : position >= head,
          "an answer came from the past",
          answered.attempt(),
          position + " after " + head);
    }
  }

  @Override
  void finish() {
    checkPipelines(history.results());
    checkTasks(history.resultsByHold());
  }

  private void checkPipelines(List<History.Result> results) {
    Set<OperationId> overtaken = new HashSet<>();
    for (History.Result result : results) {
      Write write = result.write();
      if (result.operation().request().hasWrite()) {
        require(
            !overtaken.contains(new OperationId(write.getSession(), write.getSeq())),
            "an operation was applied after its successor",
            result.operation());
        overtaken.add(new OperationId(write.getSession(), write.getAfter()));
      }
    }
  }

  private void checkTasks(List<History.Result> results) {
    Set<TaskName> created = new HashSet<>();
    Set<TaskName> completed = new HashSet<>();
    for (History.Result result : results) {
      Operation operation = result.operation();
      Reply reply = result.reply();
      for (EnqueuedTask task : reply.getEnqueued().getTasksList()) {
        created.add(TaskName.of(operation, task.getId()));
      }
      if (reply.hasCompleted()) {
        completed.add(TaskName.of(operation, result.write().getComplete().getTask()));
      }
      if (operation.request().hasGetTask()) {
        // No run outlasts the time for which finished tasks are kept.
        TaskName task = TaskName.of(operation, operation.request().getGetTask().getTask());
        require(reply.hasTask() || !created.contains(task), "a task disappeared", operation, task);
        require(
            reply.getTask().getState() == TaskState.COMPLETED || !completed.contains(task),
            "a completion disappeared",
            operation,
            reply);
      }
    }
  }
}
