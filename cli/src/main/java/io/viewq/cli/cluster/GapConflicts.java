package io.viewq.cli.cluster;

import io.viewq.admin.nodes.OldGroup;
import io.viewq.admin.text.Terminal;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.tasks.TaskIds;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Compares a task as a promoted site's old side left it, <em>there</em>, with the one that has its
 * id on the new side.
 */
record GapConflicts(Optional<TaskInfo> here) {
  /** How the two sides disagree. */
  enum Conflict {
    /** It was completed there, and is unfinished here. */
    COMPLETED,
    /** It was cancelled, asked to stop or given up as dead there, and would run here. */
    STOPPED,
    /** A device held it when the old side stopped. */
    HELD,
    /** It is unfinished there, and unknown here, or only an earlier one with its id is. */
    MISSING,
    /** It is unfinished on both sides, with {@link #differencesFrom differences}. */
    CHANGED,
    /** It is finished there, and its id is free here, so a producer's repeat would run again. */
    FINISHED,
    /** It is unfinished here, and was completed or cancelled there. No event says which. */
    ENDED,
    /** Its producer has taken its reply there, and it will make another here. */
    REPLIED,
    /** A queue has other settings there, or a lock another capacity. */
    SETTINGS
  }

  /** Judges a task that is unfinished there. */
  Set<Conflict> with(TaskInfo there) {
    Set<Conflict> conflicts = EnumSet.noneOf(Conflict.class);
    boolean isMissing = !isAsLateAs(there.getEnqueuedAtMs());
    if (isMissing) {
      conflicts.add(Conflict.MISSING);
    }
    // A held task that is recalled comes without that mark if it is imported.
    if (isStopped(there) && (isMissing ? there.getCancelRequested() : wouldRun())) {
      conflicts.add(Conflict.STOPPED);
    }
    if (isHeld(there) && here.filter(it -> hasSameClaim(it, there)).isEmpty()) {
      conflicts.add(Conflict.HELD);
    }
    if (!differencesFrom(there).isEmpty()) {
      conflicts.add(Conflict.CHANGED);
    }
    return conflicts;
  }

  /** Returns the conflict that this event has caused, if the task's end there still shows it. */
  Optional<Conflict> causedBy(OldGroup.Change change) {
    Event event = change.event();
    if (endsTask(event)) {
      return withEnd(change);
    }
    Conflict possible =
        switch (event.getKind()) {
          case ENQUEUED -> Conflict.MISSING;
          case DEAD, CANCEL_REQUESTED -> Conflict.STOPPED;
          case CLAIMED -> Conflict.HELD;
          default -> Conflict.CHANGED;
        };
    boolean hasLasted =
        switch (possible) {
          case HELD -> change.isHeld();
          case CHANGED ->
              !List.of(Event.Kind.OVERDUE, Event.Kind.UNBLOCKED).contains(event.getKind());
          default -> change.unfinishedAs().isPresent();
        };
    return Optional.of(possible)
        .filter(_ -> hasLasted)
        .filter(
            it ->
                change
                    .task()
                    .map(there -> !isFinished(there) && with(there).contains(it))
                    .orElseGet(() -> mayHold(it, event)));
  }

  static boolean endsTask(Event event) {
    return event.getKind() == Event.Kind.COMPLETED || event.getKind() == Event.Kind.CANCELLED;
  }

  /** Without the task, which release 0.5.0 does not give, any change may be a conflict. */
  private boolean mayHold(Conflict conflict, Event event) {
    return switch (conflict) {
      case MISSING -> !isAsLateAs(event.getAtMs());
      case STOPPED -> wouldRun() || (here.isEmpty() && event.getKind() != Event.Kind.DEAD);
      case CHANGED -> isOpen();
      default -> true;
    };
  }

  private Optional<Conflict> withEnd(OldGroup.Change change) {
    Event event = change.event();
    boolean isCompleted = event.getKind() == Event.Kind.COMPLETED;
    if (isOpen()) {
      // Both sides may have gone on to another task with that id.
      return change.unfinishedAs().isPresent() && isAsLateAs(event.getAtMs())
          ? Optional.empty()
          : Optional.of(isCompleted ? Conflict.COMPLETED : Conflict.STOPPED);
    }
    boolean isLastEnd =
        change.unfinishedAs().isEmpty()
            && change.task().stream().allMatch(it -> it.getFinishedAtMs() == event.getAtMs());
    // A repeat may reopen an earlier task that is cancelled here.
    boolean isFree =
        here.isEmpty()
            || (isCompleted
                && here.get().getState() == TaskState.CANCELLED
                && change.task().filter(it -> !isAsLateAs(it.getEnqueuedAtMs())).isPresent());
    return Optional.of(Conflict.FINISHED)
        .filter(_ -> isLastEnd && isFree && TaskIds.isGiven(event.getTask()));
  }

  /**
   * Returns, by field, what an unfinished task has there and lacks here. What has ended it or given
   * it to a device is another conflict.
   */
  Map<String, Object> differencesFrom(TaskInfo there) {
    Map<String, Object> differences = new LinkedHashMap<>();
    if (!isOpen() || !isAsLateAs(there.getEnqueuedAtMs()) || isFinished(there)) {
      return differences;
    }
    TaskInfo own = here.orElseThrow();
    if (!own.getQueue().equals(there.getQueue())) {
      differences.put("queue", there.getQueue());
    }
    if (own.getPriority() != there.getPriority()) {
      differences.put("priority", there.getPriority());
    }
    List<String> after =
        there.getWaitingForList().stream()
            .filter(it -> !own.getWaitingForList().contains(it))
            .toList();
    if (!after.isEmpty()) {
      differences.put("after", after);
    }
    boolean wasGivenBack =
        there.getState() != TaskState.DEAD
            && (own.getState() == TaskState.DEAD
                || (isHeld(own)
                    && own.getClaimedAtMs() <= there.getClaimedAtMs()
                    && !hasSameClaim(own, there)));
    if (wasGivenBack) {
      differences.put("state", Terminal.word(there.getState()));
    }
    boolean wasDelayed =
        there.getState() == TaskState.DELAYED
            && there.getClaimedAtMs() > 0
            && (own.getState() != TaskState.DELAYED
                || own.getAttempt() != there.getAttempt()
                || own.getClaimedAtMs() != there.getClaimedAtMs());
    if (wasDelayed) {
      differences.put("due_at_ms", there.getDueAtMs());
    }
    return differences;
  }

  /**
   * Whether this task makes a reply of its own, in place of one that was made there at that time.
   */
  boolean repliesAgain(long repliedAtMillis) {
    return isOpen() || here.filter(it -> it.getFinishedAtMs() >= repliedAtMillis).isPresent();
  }

  /**
   * Whether this task will make a reply again whose first the producer has had.
   *
   * @param reply the enqueue of that there, which followed the event that it reports
   */
  boolean repeatsTaken(Event reported, OldGroup.Change reply) {
    return reply.unfinishedAs().isEmpty()
        && (reported.getKind() == Event.Kind.DEAD ? wouldRun() : endsTask(reported) && isOpen());
  }

  /** Whether the task here is the one that was enqueued there at that time, or a repeat of it. */
  private boolean isAsLateAs(long enqueuedAtMillis) {
    return here.filter(it -> it.getEnqueuedAtMs() >= enqueuedAtMillis).isPresent();
  }

  private boolean isOpen() {
    return here.filter(it -> !isFinished(it)).isPresent();
  }

  private boolean wouldRun() {
    return isOpen() && !isStopped(here.orElseThrow());
  }

  private static boolean hasSameClaim(TaskInfo one, TaskInfo other) {
    return isHeld(one)
        && isHeld(other)
        && one.getClaimedAtMs() == other.getClaimedAtMs()
        && one.getHolder().equals(other.getHolder());
  }

  private static boolean isStopped(TaskInfo task) {
    return task.getState() == TaskState.DEAD || task.getCancelRequested();
  }

  private static boolean isHeld(TaskInfo task) {
    return task.getState() == TaskState.CLAIMED || task.getState() == TaskState.OVERDUE;
  }

  private static boolean isFinished(TaskInfo task) {
    return task.getState() == TaskState.COMPLETED || task.getState() == TaskState.CANCELLED;
  }
}
