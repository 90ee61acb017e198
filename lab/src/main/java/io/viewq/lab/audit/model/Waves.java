package io.viewq.lab.audit.model;

import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;

import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.Recalled;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import java.util.List;

/**
 * Checks the operations on all tasks of a tag. The fleet's waves are small enough for one entry,
 * and no timer changes whether one of their tasks is covered.
 */
final class Waves {
  private final Board board;

  Waves(Board board) {
    this.board = board;
  }

  void recall(String tag, Reply reply) {
    List<Task> waiting = tasks(tag, READY, DELAYED, DEAD);
    List<Task> held = tasks(tag, CLAIMED, OVERDUE);
    begin(
        Reply.newBuilder()
            .setRecalled(
                Recalled.newBuilder().setCancelled(waiting.size()).setCancelRequested(held.size())),
        reply);
    for (Task task : waiting) {
      board.events.add(Kind.CANCELLED, task);
      board.move(task, CANCELLED, 0);
    }
    for (Task task : held) {
      if (!task.cancelRequested) {
        board.events.add(Kind.CANCEL_REQUESTED, task);
        task.cancelRequested = true;
      }
    }
  }

  void reprioritize(Update update, Reply reply) {
    List<Task> waiting = tasks(update.getWhere().getTag(), READY, DELAYED);
    begin(Reply.newBuilder().setUpdated(waiting.size()), reply);
    waiting.forEach(task -> board.refile(task, task.queue, update.getPriority()));
  }

  void releaseDead(String tag, Reply reply) {
    List<Task> dead = tasks(tag, DEAD);
    begin(Reply.newBuilder().setReleased(dead.size()), reply);
    for (Task task : dead) {
      task.forgetAttempts();
      board.events.add(Kind.RELEASED, task);
      board.move(task, READY, 0);
      task.readyFromTick = dead.getFirst().readyFromTick; // They have no order among them.
    }
  }

  /** Counts do not say which timers have ended, so states on either side of one are added up. */
  void checkCounts(String tag, TagInfo shown) {
    Objection.requireSame(
        TagInfo.newBuilder()
            .setTag(tag)
            .setReady(tasks(tag, READY, DELAYED).size())
            .setClaimed(tasks(tag, CLAIMED, OVERDUE).size())
            .setDead(tasks(tag, DEAD).size())
            .setCompleted(tasks(tag, COMPLETED).size())
            .setCancelled(tasks(tag, CANCELLED).size())
            .build(),
        shown.toBuilder()
            .setReady(shown.getReady() + shown.getDelayed())
            .clearDelayed()
            .setClaimed(shown.getClaimed() + shown.getOverdue())
            .clearOverdue()
            .build());
  }

  private void begin(Reply.Builder expected, Reply reply) {
    Objection.requireSame(
        expected.build(),
        reply.toBuilder().clearId().clearSequencer().clearPosition().clearReplayed().build());
    board.events.allowAnyOrder();
  }

  private List<Task> tasks(String tag, TaskState... states) {
    return board.tagged(tag).stream().filter(task -> List.of(states).contains(task.state)).toList();
  }
}
