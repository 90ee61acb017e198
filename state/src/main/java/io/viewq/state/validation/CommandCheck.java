package io.viewq.state.validation;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static io.viewq.state.validation.InvalidRequestException.tooLarge;

import com.google.protobuf.ByteString;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.JsonText.RepeatedNames;
import java.util.HashSet;
import java.util.Set;

/**
 * Walks a write's command once, checking each field and adding it to the fingerprint.
 *
 * <p>Fingerprints are compared across versions, so the order of the fields here is a disk format. A
 * field that is introduced later must add nothing while it is absent.
 */
final class CommandCheck {
  private final Fingerprint fingerprint = new Fingerprint();

  private final RepeatedNames repeats;

  private CommandCheck(RepeatedNames repeats) {
    this.repeats = repeats;
  }

  static long fingerprintOf(Write write, RepeatedNames repeats) throws InvalidRequestException {
    CommandCheck check = new CommandCheck(repeats);
    check.fingerprint.add(write.getCommandCase().getNumber());
    switch (write.getCommandCase()) {
      case ENQUEUE -> check.enqueue(write.getEnqueue());
      case CLAIM -> check.claim(write.getClaim());
      case CLAIM_TASK -> check.claimTask(write.getClaimTask());
      case COMPLETE -> check.complete(write.getComplete());
      case REQUEUE -> check.requeue(write.getRequeue());
      case EXTEND -> check.extend(write.getExtend());
      case CANCEL -> check.cancel(write.getCancel());
      case RELEASE -> check.release(write.getRelease());
      case UPDATE -> check.update(write.getUpdate());
      case CONFIGURE -> check.configure(write.getConfigure());
      case COMMAND_NOT_SET -> throw invalid("The write has no command. Set one.");
    }
    return check.fingerprint.value();
  }

  static void check(NewTask task) throws InvalidRequestException {
    new CommandCheck(RepeatedNames.ORDERED).newTask(task);
  }

  private void enqueue(Enqueue enqueue) throws InvalidRequestException {
    Fields.allKnown(enqueue);
    name("queue", enqueue.getQueue());
    fingerprint.add(Fields.count("tasks", enqueue.getTasksCount(), Limits.TASKS_PER_REQUEST));
    if (enqueue.getSerializedSize() > Limits.REQUEST_BYTES) {
      throw tasksTooLarge();
    }
    for (int i = 0; i < enqueue.getTasksCount(); i++) {
      try {
        newTask(enqueue.getTasks(i));
      } catch (InvalidRequestException e) {
        throw e.within("tasks[" + i + "]");
      }
    }
    if (enqueue.getReopenCancelled()) {
      fingerprint.add(Enqueue.REOPEN_CANCELLED_FIELD_NUMBER);
    }
    if (enqueue.hasLabel()) {
      label(enqueue.getLabel(), enqueue.getTasksCount());
    }
  }

  private void label(Label label, int tasks) throws InvalidRequestException {
    Fields.allKnown(label);
    fingerprint.add(Enqueue.LABEL_FIELD_NUMBER).add(label.getName()).add(label.getFile());
    fingerprint.add(Fields.range("queues", label.getQueues(), 0, Integer.MAX_VALUE));
    fingerprint.add(label.getQueuesHash());
    fingerprint.add(Fields.range("tasks_seen", label.getTasksSeen(), 0, Long.MAX_VALUE));
    fingerprint.add(Fields.range("own_ids", label.getOwnIdsCount(), 0, tasks));
    for (int place : label.getOwnIdsList()) {
      fingerprint.add(Fields.range("own_ids", place, 0, tasks - 1));
    }
  }

  private void newTask(NewTask task) throws InvalidRequestException {
    Fields.allKnown(task);
    optionalName("id", task.hasId(), task.getId());
    fingerprint.add(JsonText.hashOf("payload", task.getPayload(), repeats));
    priority(task.getPriority());
    delay(task.getDelayMs());
    optionalName("lock", task.hasLock(), task.getLock());
    optionalName("reply_to", task.hasReplyTo(), task.getReplyTo());
    if (task.getAfterCount() > 0) {
      fingerprint.add(NewTask.AFTER_FIELD_NUMBER);
      fingerprint.add(Fields.count("after", task.getAfterCount(), Limits.AWAITED_TASKS));
      for (String id : task.getAfterList()) {
        fingerprint.add(Fields.taskReference("after", id));
      }
    }
    if (task.hasTag()) {
      fingerprint.add(NewTask.TAG_FIELD_NUMBER);
      name("tag", task.getTag());
    }
  }

  private void claim(Claim claim) throws InvalidRequestException {
    Fields.allKnown(claim);
    fingerprint.add(Fields.count("queues", claim.getQueuesCount(), Limits.QUEUES_PER_CLAIM));
    for (String queue : claim.getQueuesList()) {
      name("queues", queue);
    }
    int max = claim.hasMax() ? claim.getMax() : 1;
    fingerprint.add(Fields.range("max", max, 1, Limits.TASKS_PER_REQUEST));
    optionalLease(claim.hasLeaseMs(), claim.getLeaseMs());
    switch (claim.getOrder()) {
      case QUEUES -> {}
      case PRIORITY -> fingerprint.add(Claim.ORDER_FIELD_NUMBER);
      case UNRECOGNIZED -> throw invalid("`order` must be \"queues\" or \"priority\".");
    }
  }

  private void claimTask(ClaimTask claim) throws InvalidRequestException {
    Fields.allKnown(claim);
    task(claim.getTask());
    optionalLease(claim.hasLeaseMs(), claim.getLeaseMs());
  }

  private void complete(Complete complete) throws InvalidRequestException {
    Fields.allKnown(complete);
    if (complete.getTasksCount() > 0) {
      completions(complete);
    } else {
      task(complete.getTask());
      fingerprint.add(complete.getToken());
      optionalResult(complete.hasResult(), complete.getResult());
    }
    if (fingerprint.flag(complete.hasNext())) {
      try {
        claim(complete.getNext());
      } catch (InvalidRequestException e) {
        throw e.within("next");
      }
    }
  }

  private void completions(Complete complete) throws InvalidRequestException {
    if (!complete.getTask().isEmpty() || complete.getToken() != 0 || complete.hasResult()) {
      throw Fields.outsideTasks();
    }
    if (complete.getSerializedSize() > Limits.REQUEST_BYTES) {
      throw tasksTooLarge();
    }
    fingerprint
        .add("")
        .add(Fields.count("tasks", complete.getTasksCount(), Limits.TASKS_PER_REQUEST));
    Set<String> ids = new HashSet<>();
    for (int i = 0; i < complete.getTasksCount(); i++) {
      Completion each = complete.getTasks(i);
      try {
        Fields.allKnown(each);
        task(each.getTask());
        if (!ids.add(each.getTask())) {
          throw invalid("`task` is in the list twice. Give each task once.");
        }
        fingerprint.add(each.getToken());
        optionalResult(each.hasResult(), each.getResult());
      } catch (InvalidRequestException e) {
        throw e.within("tasks[" + i + "]");
      }
    }
  }

  private static InvalidRequestException tasksTooLarge() {
    return tooLarge(
        "`tasks` take over " + Limits.REQUEST_BYTES + " bytes. Split them over more requests.");
  }

  private void optionalResult(boolean present, ByteString result) throws InvalidRequestException {
    if (fingerprint.flag(present)) {
      fingerprint.add(JsonText.hashOf("result", result, repeats));
    }
  }

  private void requeue(Requeue requeue) throws InvalidRequestException {
    Fields.allKnown(requeue);
    task(requeue.getTask());
    fingerprint.add(requeue.getToken());
    delay(requeue.getDelayMs());
    if (fingerprint.flag(requeue.hasPriority())) {
      priority(requeue.getPriority());
    }
    optionalReason(requeue.hasReason(), requeue.getReason());
    boolean isUncounted = requeue.hasCountAttempt() && !requeue.getCountAttempt();
    if (requeue.getDead() && (isUncounted || requeue.getDelayMs() > 0)) {
      throw invalid(
          "A task that is given up as `dead` is not tried again. Leave out `delay_ms` and"
              + " `count_attempt`, or `dead`.");
    } else if (requeue.getDead()) {
      fingerprint.add(Requeue.DEAD_FIELD_NUMBER);
    } else if (isUncounted) {
      fingerprint.add(Requeue.COUNT_ATTEMPT_FIELD_NUMBER);
    }
  }

  private void extend(Extend extend) throws InvalidRequestException {
    Fields.allKnown(extend);
    task(extend.getTask());
    fingerprint.add(extend.getToken());
    optionalLease(extend.hasLeaseMs(), extend.getLeaseMs());
  }

  private void cancel(Cancel cancel) throws InvalidRequestException {
    Fields.allKnown(cancel);
    target(cancel.getTask(), cancel.hasWhere(), cancel.getWhere());
  }

  /** No task's id is empty, so an empty one tells the fingerprint of a {@code where} apart. */
  private void target(String task, boolean hasWhere, Where where) throws InvalidRequestException {
    if (!hasWhere) {
      task(task);
      return;
    } else if (!task.isEmpty()) {
      throw invalid("Give either `task` or `where`, not both.");
    } else if (!where.hasTag() && !where.hasQueue()) {
      throw invalid("`where` is empty. Give it a `tag`, a `queue` or both.");
    }
    try {
      Fields.allKnown(where);
      fingerprint.add("");
      optionalName("tag", where.hasTag(), where.getTag());
      optionalName("queue", where.hasQueue(), where.getQueue());
      if (where.hasArrivals()) {
        fingerprint
            .add("arrivals")
            .add(Fields.range("arrivals", where.getArrivals(), 0, Long.MAX_VALUE));
      }
      if (where.hasDeaths()) {
        fingerprint.add("deaths").add(Fields.range("deaths", where.getDeaths(), 0, Long.MAX_VALUE));
      }
    } catch (InvalidRequestException e) {
      throw e.within("where");
    }
  }

  private void release(Release release) throws InvalidRequestException {
    Fields.allKnown(release);
    target(release.getTask(), release.hasWhere(), release.getWhere());
    if (release.hasWhere()) {
      releasedState(release);
    } else if (release.hasState()) {
      throw invalid("`state` goes with `where`. For one `task`, put it in `expect`.");
    }
    optionalReason(release.hasReason(), release.getReason());
    // An empty expectation means the same as none.
    if (!release.getExpect().equals(Expected.getDefaultInstance())) {
      try {
        expected(release.getExpect());
      } catch (InvalidRequestException e) {
        throw e.within("expect");
      }
    }
  }

  private void releasedState(Release release) throws InvalidRequestException {
    if (release.hasExpect()) {
      throw invalid("`expect` goes with one `task`. With `where`, give only a `state`.");
    } else if (release.getState() != TaskState.DEAD && release.getState() != TaskState.OVERDUE) {
      throw invalid("With `where`, `state` must be dead or overdue.");
    }
    fingerprint.add(release.getStateValue());
  }

  private void expected(Expected expected) throws InvalidRequestException {
    Fields.allKnown(expected);
    if (fingerprint.flag(expected.hasState())) {
      switch (expected.getState()) {
        case CLAIMED, OVERDUE, DEAD -> fingerprint.add(expected.getStateValue());
        default -> throw invalid("`state` must be claimed, overdue or dead.");
      }
    }
    optionalName("holder", expected.hasHolder(), expected.getHolder());
    if (fingerprint.flag(expected.hasAttempt())) {
      fingerprint.add(Fields.range("attempt", expected.getAttempt(), 1, Integer.MAX_VALUE));
    }
    if (expected.hasCancelRequested()) {
      fingerprint.add(Expected.CANCEL_REQUESTED_FIELD_NUMBER).flag(expected.getCancelRequested());
    }
    if (expected.hasEpisode()) {
      fingerprint
          .add(Expected.EPISODE_FIELD_NUMBER)
          .add(Fields.range("episode", expected.getEpisode(), 1, Limits.EXACT_INTEGER));
    }
  }

  private void update(Update update) throws InvalidRequestException {
    Fields.allKnown(update);
    target(update.getTask(), update.hasWhere(), update.getWhere());
    if (update.hasWhere() && !update.hasPriority() && !update.hasQueue()) {
      throw invalid("The update would change nothing. Give a `priority`, a `queue` or both.");
    }
    if (fingerprint.flag(update.hasPriority())) {
      priority(update.getPriority());
    }
    optionalName("queue", update.hasQueue(), update.getQueue());
  }

  private void configure(Configure configure) throws InvalidRequestException {
    Fields.allKnown(configure);
    name("queue", configure.getQueue());
    if (fingerprint.flag(configure.hasPaused())) {
      fingerprint.flag(configure.getPaused());
    }
    optionalLease(configure.hasLeaseMs(), configure.getLeaseMs());
    if (fingerprint.flag(configure.hasMaxAttempts())) {
      fingerprint.add(
          Fields.range("max_attempts", configure.getMaxAttempts(), 1, Integer.MAX_VALUE));
    }
    if (fingerprint.flag(configure.hasOnOverdue())) {
      if (configure.getOnOverdue() == OnOverdue.UNRECOGNIZED) {
        throw invalid("`on_overdue` must be \"hold\" or \"requeue\".");
      }
      fingerprint.add(configure.getOnOverdueValue());
    }
    if (configure.hasBackoffMs()) {
      backoff("backoff_ms", Configure.BACKOFF_MS_FIELD_NUMBER, configure.getBackoffMs());
    }
    if (configure.hasMaxBackoffMs()) {
      backoff("max_backoff_ms", Configure.MAX_BACKOFF_MS_FIELD_NUMBER, configure.getMaxBackoffMs());
    }
    if (configure.getIfPausedByRestore()) {
      fingerprint.add(Configure.IF_PAUSED_BY_RESTORE_FIELD_NUMBER);
    }
  }

  private void backoff(String field, int number, long millis) throws InvalidRequestException {
    fingerprint.add(number).add(Fields.range(field, millis, 0, Limits.EXACT_INTEGER));
  }

  private void name(String field, String name) throws InvalidRequestException {
    fingerprint.add(Fields.name(field, name));
  }

  private void task(String id) throws InvalidRequestException {
    fingerprint.add(Fields.taskReference("task", id));
  }

  private void priority(long priority) throws InvalidRequestException {
    fingerprint.add(
        Fields.range("priority", priority, -Limits.EXACT_INTEGER, Limits.EXACT_INTEGER));
  }

  private void delay(long millis) throws InvalidRequestException {
    fingerprint.add(Fields.range("delay_ms", millis, 0, Limits.EXACT_INTEGER));
  }

  private void optionalName(String field, boolean present, String name)
      throws InvalidRequestException {
    if (fingerprint.flag(present)) {
      name(field, name);
    }
  }

  /** An absent lease means the queue's setting, which no number spells out. */
  private void optionalLease(boolean present, long millis) throws InvalidRequestException {
    if (fingerprint.flag(present)) {
      fingerprint.add(Fields.range("lease_ms", millis, 1, Limits.EXACT_INTEGER));
    }
  }

  private void optionalReason(boolean present, String reason) throws InvalidRequestException {
    if (fingerprint.flag(present)) {
      fingerprint.add(Fields.text("reason", reason));
    }
  }
}
