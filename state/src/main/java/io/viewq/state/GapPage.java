package io.viewq.state;

import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.events.LaterEvents;
import io.viewq.state.zones.SurrenderedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One page of what a group did after the position from which its standby went on. A group lists the
 * zones that it has at its end, so a split in between repeats and hides nothing.
 *
 * @param next where the following page begins, or 0 if this is the last
 * @param isWhole false if some of those events may have expired
 */
public record GapPage(List<Change> changes, long next, boolean isWhole) {
  private static final int MOST_EVENTS = 1_000;

  private static final Set<Event.Kind> DECISIVE =
      Set.of(
          Event.Kind.ENQUEUED,
          Event.Kind.COMPLETED,
          Event.Kind.CANCELLED,
          Event.Kind.CANCEL_REQUESTED,
          Event.Kind.DEAD);

  /** The change that takes a page to this size is its last. */
  private static final int MOST_BYTES = 1 << 20;

  /**
   * An event.
   *
   * @param isHeld whether it is the claim under which the task is held at the group's end
   * @param unfinished the task as it is then, if it is unfinished, and this enqueued it, stopped
   *     it, or finished an earlier task with its id
   */
  public record Change(Event event, boolean isHeld, Optional<SurrenderedTask> unfinished) {}

  /** Takes the {@code next} of the last page as {@code from}, or else 0. */
  public static GapPage read(StateMachine state, long afterPosition, long from) {
    if (state.checkpoint().position() <= afterPosition) {
      return new GapPage(List.of(), 0, /* isWhole= */ true);
    }
    LaterEvents events = state.board().laterEvents();
    Filler filler = new Filler(state);
    long next = events.read(afterPosition, from, filler::take);
    return new GapPage(filler.changes, next, events.hasAllAfter(afterPosition));
  }

  private static final class Filler {
    private final StateMachine state;
    private final List<Change> changes = new ArrayList<>();
    private int events;
    private long bytes;

    Filler(StateMachine state) {
      this.state = state;
    }

    /** Returns whether there is room for more. */
    boolean take(Event event) {
      if (state.zones().share().owns(event.getZone())) {
        Change change = new Change(event, isHeldUnder(event), unfinishedFrom(event));
        changes.add(change);
        bytes += change.unfinished.map(it -> it.info().getSerializedSize()).orElse(0);
      }
      bytes += event.getSerializedSize();
      return ++events < MOST_EVENTS && bytes < MOST_BYTES;
    }

    private boolean isHeldUnder(Event event) {
      if (event.getKind() != Event.Kind.CLAIMED) {
        return false;
      }
      TaskInfo task = taskOf(event);
      return (task.getState() == TaskState.CLAIMED || task.getState() == TaskState.OVERDUE)
          && task.getClaimedAtMs() == event.getAtMs()
          && task.getAttempt() == event.getAttempt();
    }

    private Optional<SurrenderedTask> unfinishedFrom(Event event) {
      String zone = event.getZone();
      return Optional.of(event)
          .filter(it -> DECISIVE.contains(it.getKind()))
          .map(this::taskOf)
          .filter(task -> SurrenderedZones.UNFINISHED.contains(task.getState()))
          .filter(task -> stillHolds(event, task))
          .map(
              task ->
                  new SurrenderedTask(
                      zone, task, state.board().unlistedTermsOf(zone, task.getId())));
    }

    private static boolean stillHolds(Event event, TaskInfo task) {
      return switch (event.getKind()) {
        case ENQUEUED -> task.getEnqueuedAtMs() == event.getAtMs(); // An id can be used again.
        case DEAD -> task.getState() == TaskState.DEAD;
        case CANCEL_REQUESTED -> task.getCancelRequested();
        default -> true;
      };
    }

    /** It has no state if the task is forgotten. */
    private TaskInfo taskOf(Event event) {
      Request request =
          Request.newBuilder()
              .setZone(event.getZone())
              .setGetTask(GetTask.newBuilder().setTask(event.getTask()))
              .build();
      return state.board().read(request, state.checkpoint().timeMillis()).getTask();
    }
  }
}
