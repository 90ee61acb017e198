package io.viewq.state;

import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.events.LaterEvents;
import io.viewq.state.zones.SurrenderedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One page of what a group did after the position from which its standby went on. A group lists the
 * zones that it has at its end, so a split in between repeats and hides nothing.
 *
 * @param next where the following page begins, or 0 if this is the last
 * @param isWhole false if some of those events may have expired
 * @param splits how many the state's zones list, which tells whose tasks it still has
 */
public record GapPage(List<Change> changes, long next, boolean isWhole, int splits) {
  private static final int MOST_EVENTS = 1_000;

  /** The change that takes a page to this size is its last. */
  private static final int MOST_BYTES = 1 << 20;

  /**
   * An event.
   *
   * @param task the one that has its id at the group's end, without payload and result
   * @param isHeld whether it is the claim under which that is held
   * @param unfinished all of that task, if it is unfinished, and this enqueued it, stopped it, or
   *     finished an earlier task with its id
   */
  public record Change(
      Event event, Optional<TaskInfo> task, boolean isHeld, Optional<SurrenderedTask> unfinished) {}

  /** Takes the {@code next} of the last page as {@code from}, or else 0. */
  public static GapPage read(StateMachine state, long afterPosition, long from) {
    int splits = state.zones().share().splits().size();
    if (state.checkpoint().position() <= afterPosition) {
      return new GapPage(List.of(), 0, /* isWhole= */ true, splits);
    }
    LaterEvents events = state.board().laterEvents();
    Filler filler = new Filler(state);
    long next = events.read(afterPosition, from, filler::take);
    return new GapPage(filler.changes, next, events.hasAllAfter(afterPosition), splits);
  }

  /** A delayed task gets all that is left of its delay, so that an import never ends that early. */
  static SurrenderedTask withTerms(StateMachine state, String zone, TaskInfo task) {
    NewTask terms = state.board().unlistedTermsOf(zone, task.getId());
    if (task.getState() == TaskState.DELAYED && task.hasDueAtMs()) {
      long wallMillis = state.checkpoint().timeMillis() + state.wallOffsetMillis();
      terms = terms.toBuilder().setDelayMs(Math.max(0, task.getDueAtMs() - wallMillis)).build();
    }
    return new SurrenderedTask(zone, task, terms);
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
        Optional<TaskInfo> task = taskOf(event);
        Change change =
            new Change(
                event,
                task.map(it -> it.toBuilder().clearPayload().clearResult().build()),
                task.filter(it -> isHeldUnder(event, it)).isPresent(),
                task.filter(it -> SurrenderedZones.UNFINISHED.contains(it.getState()))
                    .filter(it -> accountsFor(event, it))
                    .map(it -> withTerms(state, event.getZone(), it)));
        changes.add(change);
        bytes += change.task.map(TaskInfo::getSerializedSize).orElse(0);
        bytes += change.unfinished.map(it -> it.info().getSerializedSize()).orElse(0);
      }
      bytes += event.getSerializedSize();
      return ++events < MOST_EVENTS && bytes < MOST_BYTES;
    }

    private static boolean isHeldUnder(Event event, TaskInfo task) {
      return event.getKind() == Event.Kind.CLAIMED
          && (task.getState() == TaskState.CLAIMED || task.getState() == TaskState.OVERDUE)
          && task.getClaimedAtMs() == event.getAtMs()
          && task.getAttempt() == event.getAttempt();
    }

    private static boolean accountsFor(Event event, TaskInfo task) {
      return switch (event.getKind()) {
        case ENQUEUED -> task.getEnqueuedAtMs() == event.getAtMs(); // An id can be used again.
        case DEAD -> task.getState() == TaskState.DEAD;
        case CANCEL_REQUESTED -> task.getCancelRequested();
        case COMPLETED, CANCELLED -> true;
        default -> false;
      };
    }

    private Optional<TaskInfo> taskOf(Event event) {
      Request request =
          Request.newBuilder()
              .setZone(event.getZone())
              .setGetTask(GetTask.newBuilder().setTask(event.getTask()))
              .build();
      Reply.Builder reply = state.board().read(request, state.checkpoint().timeMillis());
      return reply.hasTask() ? Optional.of(reply.getTask()) : Optional.empty();
    }
  }
}
