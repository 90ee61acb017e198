package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.state.tasks.Prerequisites.Awaited;
import io.viewq.state.tasks.SurveyPart.Note;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * Links each blocked task to those that it waits for, and passes their outcomes on to it.
 *
 * <p>A link is an entry in the awaited task's index of dependants. That index has a number, and not
 * the task's id, so it outlives the task and is not shared with a later one of that id.
 *
 * <p>Finishing a task only notes a {@link Cascade}, so a long chain takes no stack. The message
 * then works those off as far as its steps go, and leaves the rest as jobs.
 */
final class Dependants {
  private final Tables tables;
  private final Lifecycle lifecycle;

  /** Empty between messages. It gets at most one for each task that the message finishes. */
  private final Deque<Cascade> noted = new ArrayDeque<>();

  /** A job takes a step for each link that it removes, but a command only for each dependant. */
  private boolean doLinksTakeSteps = true;

  Dependants(Tables tables, Lifecycle lifecycle) {
    this.tables = tables;
    this.lifecycle = lifecycle;
  }

  static String reasonFor(String cancelledId) {
    return "It waited for the task '" + cancelledId + "', which was cancelled.";
  }

  /**
   * Whether a blocked task of the zone may be waiting for one that is already seen as finished. A
   * command whose result depends on that must be deferred.
   */
  boolean haveOutcomesToCome(String zone) {
    return tables.jobs().hasCascadeIn(zone) || tables.bulk().hasRecallIn(zone);
  }

  /** Takes a task with its ticket, and unfinished ones. Any row may leave the cache. */
  List<Awaited> link(Task task, List<String> ids) {
    List<Awaited> links = new ArrayList<>(ids.size());
    for (String id : ids) {
      tables.room().make();
      long number = numberOf(Invariant.present(tables.find(task.zone, id)), tables);
      tables.indexes().add(Keys.dependants(number), Rank.ofTicket(task.ticket), task.key);
      tables.budget().spendOnTask();
      links.add(new Awaited(id, number));
    }
    return links;
  }

  /** The same, but it leaves the indexes to {@link PendingLinks}, and reads no surveyed task. */
  List<Awaited> name(Name zone, List<String> ids, Map<String, Note> surveyed) {
    List<Awaited> links = new ArrayList<>(ids.size());
    for (String id : ids) {
      Note note = surveyed.get(id);
      if (note != null && !note.isFinished()) {
        links.add(new Awaited(id, note.dependants()));
      } else {
        tables.room().make();
        links.add(new Awaited(id, numberOf(Invariant.present(tables.find(zone, id)), tables)));
      }
    }
    return links;
  }

  /** Returns an unfinished task's {@link Task#dependants}, which it gives one if it has none. */
  static long numberOf(Task task, Tables tables) {
    if (task.dependants == 0) {
      task.dependants = tables.ledger().nextTicket();
      tables.live().changed(task);
      tables.indexes().noteEmpty(Keys.dependants(task.dependants));
    }
    return task.dependants;
  }

  /** Must hear of each task that is finishing. No row leaves the cache. */
  void noteEnd(Task task, TaskState last, long nowMillis) {
    if (task.prerequisites != null) {
      boolean mayBeUnlinked = tables.pendingLinks().hasAnyIn(task.zone.text());
      Rank rank = Rank.ofTicket(task.ticket);
      for (Awaited awaited : task.prerequisites.tasks()) {
        Key index = Keys.dependants(awaited.dependants());
        if (!mayBeUnlinked || tables.indexes().contains(index, rank)) {
          tables.indexes().remove(index, rank);
        }
        if (doLinksTakeSteps) {
          tables.budget().takeStep();
        }
        tables.budget().spendOnTask();
      }
    }
    tables.earlierSteps().noteEnd(task, nowMillis);
    if (task.dependants != 0) {
      tables.surveys().noteEnd(tables, task, last, nowMillis);
      String cancelledId = last == TaskState.CANCELLED ? task.id() : null;
      Rank alarm =
          tables.budget().version().isAtLeast(LogVersion.V8)
              ? tables.earlierSteps().handOver(task, nowMillis)
              : null;
      noted.add(
          new Cascade(
              task.zone.text(),
              task.dependants,
              cancelledId,
              Name.textOf(tables.events().by()),
              alarm));
    }
  }

  /**
   * Must follow a command's changes, and gives it steps of its own. Any row may leave the cache.
   */
  void settleAfterCommand(long nowMillis) {
    if (!noted.isEmpty()) {
      tables.budget().allowSteps(Integer.MAX_VALUE);
      doLinksTakeSteps = false;
      settle(nowMillis);
      doLinksTakeSteps = true;
    }
  }

  /** Keeps a completion's steps for its own dependants, after it has met recalled tasks. */
  void leaveNotedToJobs() {
    while (!noted.isEmpty()) {
      tables.jobs().add(noted.remove());
    }
  }

  /** The same, with the steps that the message has left. */
  void settle(long nowMillis) {
    while (!noted.isEmpty()) {
      Cascade cascade = noted.remove();
      if (!passOn(cascade, nowMillis)) {
        tables.jobs().add(cascade);
      } else if (cascade.alarm() != null) {
        tables.earlierSteps().remove(cascade.alarm());
      }
    }
  }

  /** Goes on with a job, and with those that follow from it. */
  void resume(Cascade cascade, long nowMillis) {
    noted.add(cascade);
    settle(nowMillis);
  }

  /** Returns whether it has reached all its dependants, which come oldest first. */
  private boolean passOn(Cascade cascade, long nowMillis) {
    Name actor = tables.events().actAs(Name.ofOptional(cascade.by()));
    Key index = Keys.dependants(cascade.dependants());
    IndexEntry link = tables.indexes().first(index);
    for (; link != null && tables.budget().takeStep(); link = tables.indexes().first(index)) {
      tables.room().make();
      tables.budget().spendOnTask();
      Task task = tables.live().get(link);
      if (!lifecycle.catchUp(task, nowMillis)) {
        continue; // A recall had it first, and counts it.
      }
      tables.indexes().remove(index, link.rank());
      Prerequisites before = Invariant.present(task.prerequisites);
      if (cascade.alarm() != null) {
        tables.earlierSteps().takeOver(task, before, cascade.alarm());
      }
      Prerequisites left = before.without(cascade.dependants());
      task.prerequisites = left;
      if (cascade.cancelledId() != null && !task.survivesCancelled) {
        lifecycle.cancelBlocked(task, reasonFor(cascade.cancelledId()), nowMillis);
      } else if (left.tasks().isEmpty()) {
        lifecycle.unblock(task, left.delayMillis(), nowMillis);
      } else {
        tables.live().changed(task);
      }
    }
    tables.events().actAs(actor);
    return link == null && !tables.pendingLinks().hasAnyIn(cascade.zone());
  }
}
