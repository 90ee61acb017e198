package io.viewq.cli.zone;

import io.viewq.admin.text.Terminal;
import io.viewq.cli.text.Table;
import io.viewq.cluster.config.Durations;
import io.viewq.protocol.LockFields;
import io.viewq.protocol.Times;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Configured;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.WorkerInfo;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;

/** Prints replies for people. */
final class ReplyText {
  private static final int LISTED_PAYLOAD_CHARACTERS = 60;

  private final PrintWriter out;

  ReplyText(PrintWriter out) {
    this.out = out;
  }

  static String describe(Failure failure) {
    return Terminal.word(failure.getCode()) + ": " + failure.getMessage();
  }

  void print(Reply reply) {
    switch (reply.getKindCase()) {
      case FAILURE -> line(describe(reply.getFailure()));
      case ENQUEUED -> enqueued(reply.getEnqueued());
      case CLAIMS -> claims(reply.getClaims().getTasksList());
      case COMPLETED -> completed(reply.getCompleted());
      case CHANGED -> changed(reply.getChanged());
      case CONFIGURED -> configured(reply.getConfigured());
      case RESOLVED -> resolved(reply.getResolved());
      case TASK -> task(reply.getTask());
      case TASKS -> tasks(reply.getTasks());
      case QUEUE -> QueueTable.IN_A_ZONE.print(out, List.of(reply.getQueue()));
      case QUEUES -> QueueTable.IN_A_ZONE.print(out, reply.getQueues().getQueuesList());
      case WORKER -> worker(reply.getWorker());
      case RECALLED ->
          line(
              "%d cancelled, %d held and asked to stop"
                  .formatted(
                      reply.getRecalled().getCancelled(),
                      reply.getRecalled().getCancelRequested()));
      case UPDATED -> line(reply.getUpdated() + " updated");
      case RELEASED -> line(reply.getReleased() + " released");
      case TAG -> tag(reply.getTag());
      case LOCK -> lock(LockFields.withHolders(reply.getLock()));
      case FOUND -> FoundText.print(out, reply.getFound());
      case HISTORY -> EventText.printHistory(out, reply.getHistory().getEventsList());
      case EVENTS -> EventText.printFeed(out, reply.getEvents().getEventsList());
      case SESSION_OPENED, CLUSTER, RESUMED, KIND_NOT_SET ->
          throw new IllegalArgumentException("no command prints " + reply.getKindCase().name());
    }
    if (reply.getRevokedCount() > 0) {
      line("No longer held: " + String.join(", ", reply.getRevokedList()));
    }
  }

  private void enqueued(Enqueued enqueued) {
    Table table = new Table("TASK", "CREATED");
    for (EnqueuedTask task : enqueued.getTasksList()) {
      String existing =
          "no: it is "
              + Terminal.word(task.getState())
              + (task.getConflict() ? ", and differs" : "");
      table.row(task.getId(), task.hasState() ? existing : task.getCreated());
    }
    table.print(out);
  }

  private void claims(List<ClaimedTask> tasks) {
    if (tasks.isEmpty()) {
      line("No tasks.");
      return;
    }
    Table table =
        new Table("TASK", "TOKEN", "QUEUE", "PRIORITY", "ATTEMPT", "LEASE", "LOCK", "PAYLOAD");
    for (ClaimedTask task : tasks) {
      table.row(
          task.getId(),
          task.getToken(),
          task.getQueue(),
          task.getPriority(),
          task.getAttempt(),
          duration(task.getLeaseMs()),
          String.join(", ", LockFields.of(task)),
          task.getPayload().toStringUtf8());
    }
    table.print(out);
  }

  private void worker(WorkerInfo worker) {
    if (worker.getHeldCount() == 0) {
      line(
          "No tasks for exactly '%s' in this zone. 'viewq search' tries other spellings and zones."
              .formatted(worker.getWorker()));
      return;
    }
    claims(worker.getHeldList());
    if (worker.getHeldTruncated()) {
      line("It holds more. List them with 'viewq tasks', as --state=claimed and --state=overdue.");
    }
  }

  private void lock(LockInfo lock) {
    if (lock.getCapacity() != 1 || lock.getHeld() > 1) {
      line(capacityOf(lock.getLock(), lock.getCapacity()) + " Holders: " + lock.getHeld() + ".");
      if (lock.hasTask()) {
        Table table = new Table("TASK", "QUEUE", "STATE", "HOLDER", "LOCK");
        for (TaskInfo task : lock.getHoldersList()) {
          table.row(
              task.getId(),
              task.getQueue(),
              task.getState(),
              task.getHolder(),
              String.join(", ", LockFields.of(task)));
        }
        table.print(out);
      }
    } else if (lock.hasTask()) {
      line("%s is held by %s.".formatted(lock.getLock(), lock.getTask().getHolder()));
      task(lock.getTask());
    } else {
      line(
          "Nobody holds exactly '%s' in this zone. 'viewq holder' tries other spellings and zones."
              .formatted(lock.getLock()));
    }
  }

  private void tag(TagInfo tag) {
    new Table(
            "TAG",
            "READY",
            "DELAYED",
            "BLOCKED",
            "CLAIMED",
            "OVERDUE",
            "DEAD",
            "COMPLETED",
            "CANCELLED")
        .row(
            tag.getTag(),
            tag.getReady(),
            tag.getDelayed(),
            tag.getBlocked(),
            tag.getClaimed(),
            tag.getOverdue(),
            tag.getDead(),
            tag.getCompleted(),
            tag.getCancelled())
        .print(out);
  }

  private void completed(Completed completed) {
    line(completed.getCount() > 0 ? completed.getCount() + " completed" : "completed");
    if (completed.hasNext()) {
      claims(completed.getNext().getTasksList());
    }
  }

  private void changed(Changed changed) {
    boolean isPending = changed.getCancelRequested() && changed.getState() != TaskState.CANCELLED;
    line(Terminal.word(changed.getState()) + (isPending ? ", cancel requested" : ""));
  }

  private static String capacityOf(String lock, int capacity) {
    return lock + (capacity == 0 ? " is closed." : " has a capacity of " + capacity + ".");
  }

  private void configured(Configured configured) {
    if (configured.hasLock()) {
      line(capacityOf(configured.getLock(), configured.getCapacity()));
      return;
    }
    QueueInfo.Builder queue =
        QueueInfo.newBuilder()
            .setQueue(configured.getQueue())
            .setSettings(configured.getSettings());
    QueueTable.SETTINGS.print(out, List.of(queue.build()));
  }

  private void resolved(Resolved resolved) {
    if (resolved.hasOriginal()) {
      line("done, with this result:");
      print(resolved.getOriginal());
    } else if (resolved.getUndecided()) {
      line("undecided: it has not happened, but may yet if its worker sends it");
    } else {
      line("aborted: it did not happen, and now never will");
    }
  }

  private void task(TaskInfo task) {
    new Table()
        .row("task", task.getId())
        .row("queue", task.getQueue())
        .row("state", task.getState())
        .row("waiting for", String.join(", ", task.getWaitingForList()))
        .row("on cancelled", task.getOnCancelled() == OnCancelled.CONTINUE ? "continue" : "")
        .row("priority", task.getPriority())
        .row("attempt", task.getAttempt())
        .row("holder", task.getHolder())
        .row("resumed", resumed(task))
        .row("lock", String.join(", ", LockFields.of(task)))
        .row("tag", task.getTag())
        .row("cancel requested", task.getCancelRequested())
        .row("reason", task.getReason())
        .row("enqueued", time(task.hasEnqueuedAtMs(), task.getEnqueuedAtMs()))
        .row("claimed", time(task.hasClaimedAtMs(), task.getClaimedAtMs()))
        .row("due", time(task.hasDueAtMs(), task.getDueAtMs()))
        .row("finished", time(task.hasFinishedAtMs(), task.getFinishedAtMs()))
        .row("payload", task.getPayload().toStringUtf8())
        .row("result", task.getResult().toStringUtf8())
        .print(out);
  }

  private void tasks(TaskPage page) {
    Table table =
        new Table("TASK", "QUEUE", "STATE", "PRIORITY", "ATTEMPT", "HOLDER", "LOCK", "PAYLOAD");
    boolean hasSeveralQueues =
        page.getTasksList().stream().map(TaskInfo::getQueue).distinct().count() > 1;
    for (TaskInfo task : page.getTasksList()) {
      table.row(
          task.getId(),
          hasSeveralQueues ? task.getQueue() : "",
          task.getState(),
          task.getPriority(),
          task.getAttempt(),
          task.getHolder(),
          String.join(", ", LockFields.of(task)),
          shortened(task.getPayload().toStringUtf8()));
    }
    table.withoutEmpty("QUEUE").print(out);
    if (page.hasNext()) {
      line("For more, add --after=" + page.getNext());
    }
  }

  private static String resumed(TaskInfo task) {
    return task.getResumed() == 0
        ? ""
        : task.getResumed() + (task.getCrashLooping() ? ", in a crash loop" : "");
  }

  private void line(String text) {
    out.println(Terminal.escape(text));
  }

  /** Rounds down to a unit that a person takes in at a glance. */
  static String age(long millis) {
    long unitMillis = millis < 120_000 ? 1_000 : millis < 7_200_000 ? 60_000 : 3_600_000;
    return duration(millis - millis % unitMillis);
  }

  static String duration(long millis) {
    return millis == 0 ? "0s" : Durations.format(Duration.ofMillis(millis));
  }

  /** Returns nothing for a time that is absent. */
  static String time(boolean isPresent, long millis) {
    return isPresent ? Times.format(millis) : "";
  }

  static String shortened(String text) {
    return text.codePointCount(0, text.length()) <= LISTED_PAYLOAD_CHARACTERS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, LISTED_PAYLOAD_CHARACTERS)) + "...";
  }
}
