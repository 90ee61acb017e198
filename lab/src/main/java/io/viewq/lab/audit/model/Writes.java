package io.viewq.lab.audit.model;

import static io.viewq.protocol.wire.ErrorCode.STALE_TOKEN;
import static io.viewq.protocol.wire.ErrorCode.TASK_NOT_FOUND;
import static io.viewq.protocol.wire.ErrorCode.TASK_UNAVAILABLE;
import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Configured;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Checks each verb's result, and then does what the verb does. */
final class Writes {
  private final Board board;
  private final Claiming claiming;
  private final Waves waves;
  private final boolean mayHaveOlderNodes;

  Writes(Board board, boolean mayHaveOlderNodes) {
    this.mayHaveOlderNodes = mayHaveOlderNodes;
    this.board = board;
    waves = new Waves(board);
    claiming = new Claiming(board);
  }

  void apply(Write write, String worker, Reply reply) {
    switch (write.getCommandCase()) {
      case ENQUEUE -> enqueue(write.getEnqueue(), reply.getEnqueued());
      case CONFIGURE -> configure(write.getConfigure(), reply.getConfigured());
      case CLAIM -> {
        if (!reply.hasClaims()) {
          throw new Objection(Rule.RESULT, "expected a list of tasks");
        }
        claiming.fromQueues(
            write.getClaim(), worker, reply.getClaims().getTasksList(), /* freedLocks= */ Set.of());
      }
      default -> onTaskOrWave(write, worker, reply);
    }
  }

  private void onTaskOrWave(Write write, String worker, Reply reply) {
    if (write.getCancel().hasWhere()) {
      waves.recall(write.getCancel().getWhere().getTag(), reply);
    } else if (write.getUpdate().hasWhere()) {
      waves.reprioritize(write.getUpdate(), reply);
    } else if (write.getRelease().hasWhere()) {
      waves.releaseDead(write.getRelease().getWhere().getTag(), reply);
    } else if (write.getComplete().getTasksCount() > 0) {
      completeAll(write.getComplete(), worker, reply);
    } else {
      onTask(write, worker, reply);
    }
    board.passOutcomesOn();
  }

  private void enqueue(Enqueue enqueue, Enqueued result) {
    if (result.getTasksCount() != enqueue.getTasksCount()) {
      throw new Objection(Rule.RESULT, "expected a result for each task");
    }
    for (int i = 0; i < enqueue.getTasksCount(); i++) {
      NewTask given = enqueue.getTasks(i);
      String id = given.hasId() ? given.getId() : result.getTasks(i).getId();
      Task earlier = board.find(id);
      if (earlier != null && !given.hasId()) {
        throw new Objection(Rule.RESULT, "the made-up id " + id + " was taken");
      }
      EnqueuedTask answer = result.getTasks(i);
      if (earlier == null) {
        Objection.requireSame(created(id), answer);
      } else {
        board.explain(
            earlier, state -> repeated(enqueue, given, earlier, state, answer).equals(answer));
        Objection.requireSame(repeated(enqueue, given, earlier, earlier.state, answer), answer);
      }
      if (answer.getCreated()) {
        board.add(id, enqueue.getQueue(), given);
      }
    }
  }

  /** Returns the answer for a task whose id is that of an earlier one in the given state. */
  private EnqueuedTask repeated(
      Enqueue enqueue, NewTask given, Task earlier, TaskState state, EnqueuedTask shown) {
    if (state == CANCELLED && enqueue.getReopenCancelled()) {
      return created(earlier.id);
    }
    boolean isAhead = state != CANCELLED && goesAheadOfStep(earlier, given);
    boolean differs = !earlier.isSameWorkAs(enqueue.getQueue(), given);
    if (isAhead && !differs) { // Level 4 calls that a conflict, and a history may be of level 3.
      return taken(earlier, state, shown.getConflict());
    }
    // Level 2 compares less, and its rows do not say which queue a task has been moved from.
    boolean isCertain =
        !mayHaveOlderNodes
            || (differs
                ? !earlier.hasPayloadAndLockOf(given) && !Task.isFinished(state)
                : enqueue.getQueue().equals(earlier.queue.name));
    return taken(earlier, state, isCertain ? differs : shown.getConflict());
  }

  /** Whether the repeat names an unfinished task for which the earlier one does not wait. */
  private boolean goesAheadOfStep(Task earlier, NewTask repeat) {
    return repeat.getAfterList().stream()
        .map(board::find)
        .anyMatch(
            step ->
                step != null && !Task.isFinished(step.state) && !earlier.awaited.contains(step));
  }

  private static EnqueuedTask taken(Task earlier, TaskState state, boolean isConflict) {
    return EnqueuedTask.newBuilder()
        .setId(earlier.id)
        .setState(state)
        .setConflict(isConflict)
        .build();
  }

  private static EnqueuedTask created(String id) {
    return EnqueuedTask.newBuilder().setId(id).setCreated(true).build();
  }

  private void configure(Configure configure, Configured result) {
    if (configure.hasLock()) {
      board.locks.setCapacity(configure.getLock(), configure.getCapacity());
      Objection.requireSame(
          Configured.newBuilder()
              .setLock(configure.getLock())
              .setCapacity(configure.getCapacity())
              .build(),
          result);
      return;
    }
    Queue queue = board.queue(configure.getQueue());
    queue.configure(configure);
    Objection.requireSame(
        Configured.newBuilder().setQueue(queue.name).setSettings(queue.settings).build(), result);
  }

  private void onTask(Write write, String worker, Reply reply) {
    Task task = board.find(subject(write));
    Reply gist = gist(write, reply);
    if (task == null) {
      Objection.requireSame(failure(Failure.newBuilder().setCode(TASK_NOT_FOUND)), gist);
    } else if (gist.getFailure().getCode() == TASK_NOT_FOUND) {
      throw new Objection(Rule.LOST_TASK, "the zone has " + task);
    } else if (write.getUpdate().getAddAfterCount() > 0) {
      addSteps(write, task, gist);
    } else if (write.hasClaimTask()) {
      claiming.scanned(write.getClaimTask(), task, worker, reply);
    } else {
      board.explain(task, state -> result(write, task, state).equals(gist));
      Objection.requireSame(result(write, task, task.state), gist);
      if (!reply.hasFailure()) {
        change(write, task, worker, reply);
      }
    }
  }

  /** The fleet adds only tasks that it has seen, and too few to reach a limit. */
  private void addSteps(Write write, Task task, Reply gist) {
    List<String> ids = write.getUpdate().getAddAfterList();
    List<Task> steps = ids.stream().map(id -> board.shown(id, ByteString.EMPTY)).toList();
    List<String> closing =
        steps.stream().filter(it -> it.isOrWaitsFor(task)).map(it -> it.id).toList();
    board.explain(task, state -> state == gist.getFailure().getState());
    Failure.Builder refusal = Failure.newBuilder().setCode(TASK_UNAVAILABLE).setState(task.state);
    boolean isDoomed = steps.stream().anyMatch(task::isCancelledBy);
    if (task.state != TaskState.BLOCKED) {
      Objection.requireSame(
          failure(
              Task.isFinished(task.state) ? refusal : refusal.setCause(FailureCause.NOT_BLOCKED)),
          gist);
    } else if (!isDoomed && !closing.isEmpty()) {
      String named = gist.getFailure().getTask();
      refusal
          .setCause(FailureCause.CYCLE)
          .setTask(closing.contains(named) ? named : closing.getFirst());
      Objection.requireSame(failure(refusal), gist);
    } else {
      Objection.requireSame(changed(isDoomed ? CANCELLED : TaskState.BLOCKED), gist);
      board.refile(task, task.queue, task.priority);
      board.addSteps(task, ids);
    }
  }

  private static String subject(Write write) {
    return switch (write.getCommandCase()) {
      case CLAIM_TASK -> write.getClaimTask().getTask();
      case COMPLETE -> write.getComplete().getTask();
      case REQUEUE -> write.getRequeue().getTask();
      case EXTEND -> write.getExtend().getTask();
      case CANCEL -> write.getCancel().getTask();
      case RELEASE -> write.getRelease().getTask();
      case UPDATE -> write.getUpdate().getTask();
      default -> throw new IllegalArgumentException(write.getCommandCase() + " names no task");
    };
  }

  /** Leaves out of a reply what is checked elsewhere, and what the API leaves open. */
  private static Reply gist(Write write, Reply reply) {
    if (reply.hasFailure()) {
      return failure(reply.getFailure().toBuilder().clearMessage().clearHolder().clearLocks());
    }
    if (reply.hasCompleted() && reply.getCompleted().hasNext() == write.getComplete().hasNext()) {
      return changed(COMPLETED);
    }
    return reply.getChanged().getState() == CANCELLED
        ? changed(CANCELLED)
        : Reply.newBuilder().setChanged(reply.getChanged()).build();
  }

  /** Returns the gist of the result that the write has if the task is in the given state. */
  private static Reply result(Write write, Task task, TaskState state) {
    Reply stale = failure(Failure.newBuilder().setCode(STALE_TOKEN));
    Reply unavailable = failure(Failure.newBuilder().setCode(TASK_UNAVAILABLE).setState(state));
    boolean held = Task.isHeld(state);
    return switch (write.getCommandCase()) {
      case COMPLETE ->
          held && write.getComplete().getToken() == task.token ? changed(COMPLETED) : stale;
      case REQUEUE ->
          held && write.getRequeue().getToken() == task.token
              ? changed(task.stateAfterRequeue(write.getRequeue()))
              : stale;
      case EXTEND ->
          held && write.getExtend().getToken() == task.token
              ? stillHeld(CLAIMED, task.cancelRequested)
              : stale;
      case CANCEL ->
          Task.isFinished(state) ? unavailable : held ? stillHeld(state, true) : changed(CANCELLED);
      case RELEASE ->
          isReleasable(task, state, write.getRelease().getExpect())
              ? changed(task.cancelRequested ? CANCELLED : READY)
              : unavailable;
      default ->
          state == READY || state == DELAYED || state == TaskState.BLOCKED
              ? changed(state)
              : unavailable;
    };
  }

  private static boolean isReleasable(Task task, TaskState state, Expected expected) {
    boolean expectsAnything = !expected.equals(Expected.getDefaultInstance());
    return (state == OVERDUE || state == DEAD || (state == CLAIMED && expectsAnything))
        && (!expected.hasState() || expected.getState() == state)
        && (!expected.hasHolder()
            || (Task.isHeld(state) && expected.getHolder().equals(task.holder)))
        && (!expected.hasAttempt() || expected.getAttempt() == task.attempt);
  }

  private void change(Write write, Task task, String worker, Reply reply) {
    TaskState state = reply.getChanged().getState();
    if (write.hasRelease() && task.state == DEAD) {
      task.forgetAttempts();
    }
    eventOf(write, task, state).ifPresent(kind -> board.events.add(kind, task));
    switch (write.getCommandCase()) {
      case COMPLETE -> complete(write.getComplete(), task, worker, reply.getCompleted());
      case REQUEUE -> {
        Requeue requeue = write.getRequeue();
        task.priority = requeue.hasPriority() ? requeue.getPriority() : task.priority;
        board.move(task, state, state == DELAYED ? task.delayMillisAfter(requeue) : 0);
        task.uncountedAttempts += Task.counts(requeue) ? 0 : 1;
      }
      case EXTEND ->
          board.move(task, CLAIMED, task.queue.leaseMillis(write.getExtend().getLeaseMs()));
      case CANCEL -> {
        task.cancelRequested = true;
        if (state == CANCELLED) {
          board.move(task, CANCELLED, 0);
        }
      }
      case RELEASE -> board.move(task, state, 0);
      default -> {
        Update update = write.getUpdate();
        board.refile(
            task,
            update.hasQueue() ? board.queue(update.getQueue()) : task.queue,
            update.hasPriority() ? update.getPriority() : task.priority);
      }
    }
  }

  /** That of an update is left to {@link Board#refile}. */
  private static Optional<Kind> eventOf(Write write, Task task, TaskState next) {
    if (next == CANCELLED || next == DEAD) {
      return Optional.of(next == DEAD ? Kind.DEAD : Kind.CANCELLED);
    }
    return Optional.ofNullable(
        switch (write.getCommandCase()) {
          case COMPLETE -> Kind.COMPLETED;
          case REQUEUE -> Kind.REQUEUED;
          case RELEASE -> Kind.RELEASED;
          case CANCEL -> task.cancelRequested ? null : Kind.CANCEL_REQUESTED;
          default -> null;
        });
  }

  private void complete(Complete complete, Task task, String worker, Completed result) {
    task.result = complete.hasResult() ? complete.getResult() : null;
    board.move(task, COMPLETED, 0);
    takeNext(complete, List.of(task), worker, result);
  }

  /** A refusal names the first task that is not held with its token, and changes none. */
  private void completeAll(Complete complete, String worker, Reply reply) {
    List<Task> tasks = new ArrayList<>();
    for (Completion one : complete.getTasksList()) {
      Task task = board.find(one.getTask());
      if (task == null) {
        Objection.requireSame(
            Failure.newBuilder().setCode(TASK_NOT_FOUND).setTask(one.getTask()).build(),
            reply.getFailure().toBuilder().clearMessage().build());
        return;
      }
      boolean isRefused = reply.getFailure().getTask().equals(task.id);
      Predicate<TaskState> fits =
          state -> isRefused != (Task.isHeld(state) && one.getToken() == task.token);
      board.explain(task, fits);
      if (!fits.test(task.state) || (isRefused && reply.getFailure().getCode() != STALE_TOKEN)) {
        throw new Objection(Rule.RESULT, "the zone has " + task);
      } else if (isRefused) {
        return;
      }
      tasks.add(task);
    }
    Completed result = reply.getCompleted();
    if (result.getCount() != tasks.size() || result.hasNext() != complete.hasNext()) {
      throw new Objection(Rule.RESULT, "expected all the tasks to be completed");
    }
    for (int i = 0; i < tasks.size(); i++) {
      board.events.add(Kind.COMPLETED, tasks.get(i));
      tasks.get(i).result =
          complete.getTasks(i).hasResult() ? complete.getTasks(i).getResult() : null;
      board.move(tasks.get(i), COMPLETED, 0);
    }
    takeNext(complete, tasks, worker, result);
  }

  private void takeNext(Complete complete, List<Task> completed, String worker, Completed result) {
    board.passOutcomesOn();
    if (complete.hasNext()) {
      Set<String> freed = new HashSet<>();
      completed.forEach(task -> freed.addAll(task.locks));
      claiming.fromQueues(complete.getNext(), worker, result.getNext().getTasksList(), freed);
    }
  }

  private static Reply failure(Failure.Builder failure) {
    return Reply.newBuilder().setFailure(failure).build();
  }

  private static Reply changed(TaskState state) {
    return Reply.newBuilder().setChanged(Changed.newBuilder().setState(state)).build();
  }

  private static Reply stillHeld(TaskState state, boolean cancelRequested) {
    return Reply.newBuilder()
        .setChanged(Changed.newBuilder().setState(state).setCancelRequested(cancelRequested))
        .build();
  }
}
