package io.viewq.lab.audit.model;

import static io.viewq.protocol.wire.ErrorCode.TASK_NOT_FOUND;
import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;
import static java.util.stream.Collectors.joining;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks what reads show against the board. */
final class Reads {
  private final Board board;

  Reads(Board board) {
    this.board = board;
  }

  void check(Request request, Reply reply) {
    if (request.hasGetTask() && reply.getFailure().getCode() == TASK_NOT_FOUND) {
      Task task = board.find(request.getGetTask().getTask());
      if (task != null) {
        throw new Objection(Rule.LOST_TASK, "the zone has " + task);
      }
      return;
    }
    if (reply.hasFailure()) {
      throw new Objection(Rule.RESULT, "the request cannot fail in this way");
    }
    switch (request.getKindCase()) {
      case GET_TASK -> task(request.getGetTask().getTask(), reply.getTask());
      case GET_QUEUE -> counts(board.queue(request.getGetQueue().getQueue()), reply.getQueue());
      case GET_LOCK -> lock(reply.getLock());
      case GET_TAG -> new Waves(board).checkCounts(request.getGetTag().getTag(), reply.getTag());
      case LIST_QUEUES -> queues(reply.getQueues().getQueuesList());
      case LIST_TASKS -> {
        if (request.getListTasks().hasTag()) {
          pageOfWave(request.getListTasks(), reply.getTasks());
        } else {
          page(request.getListTasks(), reply.getTasks());
        }
      }
      case GET_WORKER -> held(request.getGetWorker().getWorker(), reply.getWorker().getHeldList());
      default -> held(request.getOpenSession().getWorker(), reply.getSessionOpened().getHeldList());
    }
  }

  private Task task(String id, TaskInfo shown) {
    Task task = board.shown(id, shown.getPayload());
    board.explain(task, state -> state == shown.getState());
    Objection.requireSame(task.asInfo(shown), shown);
    return task;
  }

  /** The fleet reads only aisles, whose holders do not lapse. */
  private void lock(LockInfo shown) {
    List<String> holders =
        board.locks.holdersOf(shown.getLock()).stream().map(it -> it.id).toList();
    int capacity = board.locks.capacityOf(shown.getLock());
    if (shown.getCapacity() != capacity
        || shown.getHeld() != holders.size()
        || !shown.getHoldersList().stream().map(TaskInfo::getId).toList().equals(holders)) {
      throw new Objection(
          Rule.LOCK, "expected a capacity of %d, held by %s".formatted(capacity, holders));
    }
  }

  private void held(String worker, List<ClaimedTask> shown) {
    Set<Task> unlisted = new LinkedHashSet<>(board.heldBy(worker));
    for (ClaimedTask claim : shown) {
      Task task = board.shown(claim.getId(), claim.getPayload());
      if (!unlisted.remove(task)) {
        throw new Objection(Rule.SINGLE_HOLDER, worker + " does not hold " + task);
      }
      Objection.requireSame(
          task.asClaim(claim, claim.getLeaseMs()).toBuilder().setResumed(task.resumed).build(),
          claim);
    }
    unlisted.forEach(task -> requireLeft(task, Task::isHeld));
  }

  private void page(ListTasks list, TaskPage page) {
    Queue queue = board.queue(list.getQueue());
    Set<Task> listed = new LinkedHashSet<>();
    Task last = null;
    for (TaskInfo shown : page.getTasksList()) {
      Task task = task(shown.getId(), shown);
      if (!queue.in(list.getState()).contains(task) || !listed.add(task)) {
        throw new Objection(Rule.RESULT, task + " is listed twice, or in the wrong list");
      }
      if (task.state == READY && last != null && task.isSurelyAheadOf(last)) {
        throw new Objection(Rule.CLAIM_ORDER, task + " is listed behind " + last);
      }
      last = task;
    }
    if (list.hasAfter()) {
      return;
    }
    for (Task task : List.copyOf(queue.in(list.getState()))) {
      boolean belongs =
          !page.hasNext() || (task.state == READY && last != null && task.isSurelyAheadOf(last));
      if (belongs && !listed.contains(task)) {
        requireLeft(task, state -> state == list.getState());
      }
    }
  }

  /** The fleet reads only first pages. */
  private void pageOfWave(ListTasks list, TaskPage page) {
    Set<Task> unlisted = new LinkedHashSet<>(board.tagged(list.getTag()));
    for (TaskInfo shown : page.getTasksList()) {
      Task task = task(shown.getId(), shown);
      if (task.state != list.getState() || !unlisted.remove(task)) {
        throw new Objection(Rule.RESULT, task + " is listed twice, or in the wrong list");
      }
    }
    if (!page.hasNext()) {
      unlisted.forEach(task -> requireLeft(task, state -> state == list.getState()));
    }
  }

  private void requireLeft(Task task, Predicate<TaskState> listedStates) {
    board.explain(task, listedStates.negate());
    if (listedStates.test(task.state)) {
      throw new Objection(Rule.LOST_TASK, "the list lacks " + task);
    }
  }

  private void queues(List<QueueInfo> shown) {
    shown.forEach(info -> counts(board.queue(info.getQueue()), info));
    for (Queue queue : board.queues()) {
      if (queue.total() > 0 && shown.stream().noneMatch(q -> q.getQueue().equals(queue.name))) {
        throw new Objection(Rule.LOST_TASK, "the list lacks the queue " + queue.name);
      }
    }
  }

  /** Counts do not say which timers have ended, only how many. */
  private void counts(Queue queue, QueueInfo shown) {
    Objection.requireSame(queue.settings, shown.getSettings());
    long delaysEnded = queue.in(DELAYED).size() - shown.getDelayed();
    long leasesEnded = queue.in(CLAIMED).size() - shown.getClaimed();
    long requeued = shown.getReady() - queue.in(READY).size() - delaysEnded;
    long overdue = shown.getOverdue() - queue.in(OVERDUE).size();
    long died = shown.getDead() - queue.in(DEAD).size();
    long cancelled = shown.getCancelled() - queue.in(CANCELLED).size();
    long completed = shown.getCompleted() - queue.in(COMPLETED).size();
    if (requeued + overdue + died + cancelled + completed < leasesEnded) {
      throw miscounted(Rule.LOST_TASK, queue);
    }
    if (LongStream.of(delaysEnded, requeued, overdue, died, cancelled).anyMatch(n -> n < 0)
        || requeued + overdue + died + cancelled != leasesEnded
        || overdue != (queue.requeuesOverdue() ? 0 : leasesEnded)
        || completed != 0
        || shown.getBlocked() != queue.in(TaskState.BLOCKED).size()) {
      throw miscounted(Rule.RESULT, queue);
    }
    if (delaysEnded > queue.countDue(DELAYED) || leasesEnded > queue.countDue(CLAIMED)) {
      throw miscounted(Rule.TIMER, queue);
    }
    board.events.someLeasesEnded(queue.in(CLAIMED), leasesEnded);
  }

  private static Objection miscounted(Rule rule, Queue queue) {
    return new Objection(
        rule,
        Stream.of(READY, DELAYED, TaskState.BLOCKED, CLAIMED, OVERDUE, DEAD, COMPLETED, CANCELLED)
            .map(s -> queue.in(s).size() + " " + s.name() + " (" + queue.countDue(s) + " due)")
            .collect(joining(", ", queue.name + " has ", "")));
  }
}
