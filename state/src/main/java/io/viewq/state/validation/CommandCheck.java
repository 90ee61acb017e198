package io.viewq.state.validation;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static io.viewq.state.validation.InvalidRequestException.tooLarge;

import com.google.protobuf.WireFormat;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.RowWriter;
import io.viewq.state.hashing.Fingerprint;
import io.viewq.state.hashing.JsonMeaning.RepeatedNames;
import io.viewq.state.tasks.Instructions;
import io.viewq.state.tasks.RepeatCheck;
import io.viewq.state.tasks.UnusedIdsHint;
import io.viewq.state.validation.LogDraft.Gap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Walks a write's command once: it checks each field, adds it to the fingerprint, and drafts the
 * command's instruction for the log.
 *
 * <p>Fingerprints are compared across versions, so the order of the fields here is a disk format. A
 * field that is introduced later must add nothing while it is absent.
 */
final class CommandCheck {
  private final Fingerprint fingerprint = new Fingerprint();
  private final CheckedWrite checked;
  private final LogDraft.Builder draft;
  private final RowWriter out;
  private final RepeatedNames repeats;

  // Not a lambda: under the node's compiler flags, making one is a call into the JVM.
  private final Runnable onRepeatedName =
      new Runnable() {
        @Override
        public void run() {
          checked.hasRepeatedNames = true;
        }
      };

  CommandCheck(CheckedWrite checked, LogDraft.Builder draft, RepeatedNames repeats) {
    this.checked = checked;
    this.draft = draft;
    this.out = draft.out;
    this.repeats = repeats;
  }

  void commandOf(WireMessage write) throws InvalidRequestException {
    int field = checked.command.getNumber();
    fingerprint.add(field);
    switch (checked.command) {
      case ENQUEUE -> enqueue(write.message(field, WireSchema.ENQUEUE));
      case CLAIM -> {
        out.unsigned(Instructions.TAKE);
        claim(write.message(field, WireSchema.CLAIM));
      }
      case COMPLETE -> complete(write.message(field, WireSchema.COMPLETE));
      case CLAIM_TASK -> claimTask(logWhole(write, WireSchema.CLAIM_TASK));
      case REQUEUE -> requeue(logWhole(write, WireSchema.REQUEUE));
      case EXTEND -> extend(logWhole(write, WireSchema.EXTEND));
      case CANCEL -> cancel(logWhole(write, WireSchema.CANCEL));
      case RELEASE -> release(logWhole(write, WireSchema.RELEASE));
      case UPDATE -> update(logWhole(write, WireSchema.UPDATE));
      case CONFIGURE -> configure(logWhole(write, WireSchema.CONFIGURE));
      case COMMAND_NOT_SET -> throw invalid("The write has no command. Set one.");
    }
    checked.fingerprint = fingerprint.value();
  }

  /** Logs the {@code Write} without its operation ID, and returns its command. */
  private WireMessage logWhole(WireMessage write, WireSchema type) throws InvalidRequestException {
    int command = checked.command.getNumber();
    int afterApplied = Write.AFTER_APPLIED_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    boolean hasOnlyFrom = write.has(Write.ONLY_FROM_FIELD_NUMBER);
    int size =
        sizeOfField(write, command)
            + (checked.afterApplied ? RowWriter.sizeOf(afterApplied) + 1 : 0)
            + (hasOnlyFrom ? sizeOfField(write, Write.ONLY_FROM_FIELD_NUMBER) : 0);
    out.unsigned(Instructions.OTHER).unsigned(size + 1L);
    logField(write, command);
    if (checked.afterApplied) {
      out.unsigned(afterApplied).flag(true);
    }
    if (hasOnlyFrom) {
      logField(write, Write.ONLY_FROM_FIELD_NUMBER);
    }
    return write.message(command, type);
  }

  private void logField(WireMessage message, int field) {
    out.unsigned(field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED).unsigned(message.length(field));
    draft.raw(message.frame(), message.offset(field), message.length(field));
  }

  private static int sizeOfField(WireMessage message, int field) {
    int length = message.length(field);
    return RowWriter.sizeOf(field << 3) + RowWriter.sizeOf(length) + length;
  }

  private void enqueue(WireMessage enqueue) throws InvalidRequestException {
    enqueue.requireAllKnown();
    name("queue", enqueue.text(Enqueue.QUEUE_FIELD_NUMBER));
    int count = tasksOf(enqueue);
    requireSmall(enqueue);
    out.unsigned(Instructions.ADD);
    draft.leave(Gap.TICKET);
    draft.copy(enqueue, Enqueue.QUEUE_FIELD_NUMBER);
    out.unsigned(count);
    UnusedIdsHint.Names[] names = new UnusedIdsHint.Names[count];
    for (int i = 0; i < count; i++) {
      try {
        names[i] = newTask(enqueue.messageEntry(i, WireSchema.NEW_TASK));
      } catch (InvalidRequestException e) {
        throw e.within("tasks[" + i + "]");
      }
    }
    checked.newTasks = List.of(names);
    boolean reopens = enqueue.bool(Enqueue.REOPEN_CANCELLED_FIELD_NUMBER);
    boolean hasLabel = enqueue.has(Enqueue.LABEL_FIELD_NUMBER);
    if (checked.isSessionless) {
      requireHarmlessToRepeat(reopens || hasLabel);
    }
    out.unsigned(
        (reopens ? Instructions.REOPENS_CANCELLED : 0) | (hasLabel ? Instructions.HAS_LABEL : 0));
    if (reopens) {
      fingerprint.add(Enqueue.REOPEN_CANCELLED_FIELD_NUMBER);
    }
    if (hasLabel) {
      label(enqueue.message(Enqueue.LABEL_FIELD_NUMBER, WireSchema.LABEL), count);
    }
  }

  private void requireHarmlessToRepeat(boolean hasOptions) throws InvalidRequestException {
    if (hasOptions || checked.newTasks.stream().anyMatch(task -> task.id() == null)) {
      throw invalid(
          "Without an operation ID, every task needs an `id`, and `reopen_cancelled` is refused, or a repeat could add tasks twice."
              + " Otherwise open a session, and send SESSION:SEQ, over HTTP as the Idempotency-Key header.");
    }
    checked.level3Field = "enqueue without an operation ID";
  }

  private void label(WireMessage label, int tasks) throws InvalidRequestException {
    label.requireAllKnown();
    fingerprint
        .add(Enqueue.LABEL_FIELD_NUMBER)
        .add(label.int64(Label.NAME_FIELD_NUMBER))
        .add(label.int64(Label.FILE_FIELD_NUMBER));
    range("queues", label.int32(Label.QUEUES_FIELD_NUMBER), 0, Integer.MAX_VALUE);
    fingerprint.add(label.int64(Label.QUEUES_HASH_FIELD_NUMBER));
    range("tasks_seen", label.int64(Label.TASKS_SEEN_FIELD_NUMBER), 0, Long.MAX_VALUE);
    range("own_ids", label.packedCount(Label.OWN_IDS_FIELD_NUMBER), 0, tasks);
    for (int place : label.packed(Label.OWN_IDS_FIELD_NUMBER)) {
      range("own_ids", place, 0, tasks - 1);
    }
    draft.copy(label);
  }

  UnusedIdsHint.Names newTask(WireMessage task) throws InvalidRequestException {
    task.requireAllKnown();
    String id = optionalName("id", task, NewTask.ID_FIELD_NUMBER);
    long meaning = json("payload", task, NewTask.PAYLOAD_FIELD_NUMBER);
    long priority = priority(task.sint64(NewTask.PRIORITY_FIELD_NUMBER));
    long delayMillis = delay(task.int64(NewTask.DELAY_MS_FIELD_NUMBER));
    String lock = optionalName("lock", task, NewTask.LOCK_FIELD_NUMBER);
    List<String> locks = task.has(NewTask.LOCKS_FIELD_NUMBER) ? locksOf(task) : List.of();
    String replyTo = optionalName("reply_to", task, NewTask.REPLY_TO_FIELD_NUMBER);
    int awaited = task.entryCount();
    boolean hasTag = task.has(NewTask.TAG_FIELD_NUMBER);
    boolean survivesCancelled = survivesCancelled(task);

    draft.copyOptional(task, NewTask.ID_FIELD_NUMBER);
    draft.copy(task, NewTask.PAYLOAD_FIELD_NUMBER);
    out.signed(priority).unsigned(delayMillis);
    if (locks.isEmpty()) {
      draft.copyOptional(task, NewTask.LOCK_FIELD_NUMBER);
    } else {
      out.text(locks.getFirst());
    }
    draft.leave(
        Gap.TASK_BITS,
        (hasTag ? Instructions.HAS_TAG : 0)
            | (awaited > 0 ? Instructions.HAS_AFTER : 0)
            | (survivesCancelled ? Instructions.SURVIVES_CANCELLED : 0)
            | (locks.isEmpty() ? 0 : Instructions.HAS_LOCKS));
    draft.copyOptional(task, NewTask.REPLY_TO_FIELD_NUMBER);
    if (hasTag) {
      draft.copy(task, NewTask.TAG_FIELD_NUMBER);
    }
    if (awaited > 0) {
      fingerprint
          .add(NewTask.AFTER_FIELD_NUMBER)
          .add(Fields.count("after", awaited, Limits.AWAITED_TASKS));
      out.unsigned(awaited);
      for (int i = 0; i < awaited; i++) {
        fingerprint.add(Fields.taskReference("after", task.textEntry(i)));
        draft.copyEntry(task, i);
      }
      checked.listedNames += awaited;
      checked.links += awaited;
    }
    if (hasTag) {
      fingerprint.add(NewTask.TAG_FIELD_NUMBER);
      name("tag", task.text(NewTask.TAG_FIELD_NUMBER));
    }
    if (!locks.isEmpty()) {
      out.unsigned(locks.size() - 1L);
      locks.subList(1, locks.size()).forEach(out::text);
    }
    draft.leave(Gap.TASK_DIGEST, RepeatCheck.digestOf(meaning, replyTo));
    return new UnusedIdsHint.Names(id, locks.size() == 1 ? locks.getFirst() : lock);
  }

  private boolean survivesCancelled(WireMessage task) throws InvalidRequestException {
    int onCancelled = task.int32(NewTask.ON_CANCELLED_FIELD_NUMBER);
    if (onCancelled == OnCancelled.CANCEL_VALUE) {
      return false;
    } else if (onCancelled != OnCancelled.CONTINUE_VALUE) {
      throw invalid("`on_cancelled` must be \"cancel\" or \"continue\".");
    }
    fingerprint.add(NewTask.ON_CANCELLED_FIELD_NUMBER);
    checked.level3Field = "on_cancelled";
    return task.entryCount() > 0;
  }

  private List<String> locksOf(WireMessage task) throws InvalidRequestException {
    if (task.has(NewTask.LOCK_FIELD_NUMBER)) {
      throw invalid("Give either `lock` or `locks`, not both.");
    }
    List<String> locks = task.texts("locks", NewTask.LOCKS_FIELD_NUMBER, Limits.LOCKS_PER_TASK);
    fingerprint.add(NewTask.LOCKS_FIELD_NUMBER).add(locks.size());
    for (String lock : locks) {
      if (locks.indexOf(name("locks", lock)) != locks.lastIndexOf(lock)) {
        throw invalid("`locks` has '" + lock + "' twice. Give each lock once.");
      }
    }
    checked.listedNames += locks.size();
    checked.level3Field = "locks";
    return locks;
  }

  private void claim(WireMessage claim) throws InvalidRequestException {
    claim.requireAllKnown();
    String[] queues =
        new String[Fields.count("queues", claim.entryCount(), Limits.QUEUES_PER_CLAIM)];
    fingerprint.add(queues.length);
    out.unsigned(queues.length);
    for (int i = 0; i < queues.length; i++) {
      queues[i] = name("queues", claim.textEntry(i));
      draft.copyEntry(claim, i);
    }
    int max = claim.has(Claim.MAX_FIELD_NUMBER) ? claim.int32(Claim.MAX_FIELD_NUMBER) : 1;
    range("max", max, 1, Limits.TASKS_PER_REQUEST);
    optionalLease(claim, Claim.LEASE_MS_FIELD_NUMBER);
    int order = claim.int32(Claim.ORDER_FIELD_NUMBER);
    if (order == ClaimOrder.PRIORITY_VALUE) {
      fingerprint.add(Claim.ORDER_FIELD_NUMBER);
    } else if (order != ClaimOrder.QUEUES_VALUE) {
      throw invalid("`order` must be \"queues\" or \"priority\".");
    }
    // A lease of 0 stands for the queue's own.
    out.unsigned(max)
        .unsigned(claim.int64(Claim.LEASE_MS_FIELD_NUMBER))
        .flag(order == ClaimOrder.PRIORITY_VALUE);
    checked.claimQueues = List.of(queues);
    checked.claimMax = max;
  }

  private void claimTask(WireMessage claim) throws InvalidRequestException {
    claim.requireAllKnown();
    checked.namedTask = task(claim.text(ClaimTask.TASK_FIELD_NUMBER));
    optionalLease(claim, ClaimTask.LEASE_MS_FIELD_NUMBER);
  }

  private void complete(WireMessage complete) throws InvalidRequestException {
    complete.requireAllKnown();
    if (complete.entryCount() > 0) {
      completions(complete);
    } else {
      task(complete.text(Complete.TASK_FIELD_NUMBER));
      fingerprint.add(complete.int64(Complete.TOKEN_FIELD_NUMBER));
      optionalResult(complete, Complete.RESULT_FIELD_NUMBER);
      out.unsigned(Instructions.FINISH);
      draft.copy(complete, Complete.TASK_FIELD_NUMBER);
      out.unsigned(complete.int64(Complete.TOKEN_FIELD_NUMBER));
      draft.copyOptional(complete, Complete.RESULT_FIELD_NUMBER);
    }
    out.flag(complete.has(Complete.NEXT_FIELD_NUMBER));
    if (fingerprint.flag(complete.has(Complete.NEXT_FIELD_NUMBER))) {
      try {
        claim(complete.message(Complete.NEXT_FIELD_NUMBER, WireSchema.CLAIM));
      } catch (InvalidRequestException e) {
        throw e.within("next");
      }
    }
  }

  private void completions(WireMessage complete) throws InvalidRequestException {
    if (complete.length(Complete.TASK_FIELD_NUMBER) > 0
        || complete.int64(Complete.TOKEN_FIELD_NUMBER) != 0
        || complete.has(Complete.RESULT_FIELD_NUMBER)) {
      throw Fields.outsideTasks();
    }
    requireSmall(complete);
    fingerprint.add("");
    int count = tasksOf(complete);
    out.unsigned(Instructions.FINISH_MANY).unsigned(count);
    Set<String> ids = HashSet.newHashSet(count);
    for (int i = 0; i < count; i++) {
      try {
        WireMessage each = complete.messageEntry(i, WireSchema.COMPLETION);
        each.requireAllKnown();
        if (!ids.add(task(each.text(Completion.TASK_FIELD_NUMBER)))) {
          throw invalid("`task` is in the list twice. Give each task once.");
        }
        fingerprint.add(each.int64(Completion.TOKEN_FIELD_NUMBER));
        optionalResult(each, Completion.RESULT_FIELD_NUMBER);
        draft.copy(each);
      } catch (InvalidRequestException e) {
        throw e.within("tasks[" + i + "]");
      }
    }
  }

  private int tasksOf(WireMessage command) throws InvalidRequestException {
    checked.taskCount = Fields.count("tasks", command.entryCount(), Limits.TASKS_PER_REQUEST);
    fingerprint.add(checked.taskCount);
    return checked.taskCount;
  }

  private static void requireSmall(WireMessage command) throws InvalidRequestException {
    if (command.length() > Limits.REQUEST_BYTES) {
      throw tooLarge(
          "`tasks` take over " + Limits.REQUEST_BYTES + " bytes. Split them over more requests.");
    }
  }

  private void requeue(WireMessage requeue) throws InvalidRequestException {
    requeue.requireAllKnown();
    task(requeue.text(Requeue.TASK_FIELD_NUMBER));
    fingerprint.add(requeue.int64(Requeue.TOKEN_FIELD_NUMBER));
    long delayMillis = delay(requeue.int64(Requeue.DELAY_MS_FIELD_NUMBER));
    optionalPriority(requeue, Requeue.PRIORITY_FIELD_NUMBER);
    optionalReason(requeue, Requeue.REASON_FIELD_NUMBER);
    boolean isDead = requeue.bool(Requeue.DEAD_FIELD_NUMBER);
    boolean isUncounted =
        requeue.has(Requeue.COUNT_ATTEMPT_FIELD_NUMBER)
            && !requeue.bool(Requeue.COUNT_ATTEMPT_FIELD_NUMBER);
    if (isDead && (isUncounted || delayMillis > 0)) {
      throw invalid(
          "A task that is given up as `dead` is not tried again. Leave out `delay_ms` and"
              + " `count_attempt`, or `dead`.");
    } else if (isDead) {
      fingerprint.add(Requeue.DEAD_FIELD_NUMBER);
    } else if (isUncounted) {
      fingerprint.add(Requeue.COUNT_ATTEMPT_FIELD_NUMBER);
    }
  }

  private void extend(WireMessage extend) throws InvalidRequestException {
    extend.requireAllKnown();
    task(extend.text(Extend.TASK_FIELD_NUMBER));
    fingerprint.add(extend.int64(Extend.TOKEN_FIELD_NUMBER));
    optionalLease(extend, Extend.LEASE_MS_FIELD_NUMBER);
  }

  private void cancel(WireMessage cancel) throws InvalidRequestException {
    cancel.requireAllKnown();
    checked.namedTask = target(cancel, Cancel.TASK_FIELD_NUMBER, Cancel.WHERE_FIELD_NUMBER);
  }

  /**
   * Returns the task's id, or the empty string for a {@code where}. No id is empty, so that also
   * tells their fingerprints apart.
   */
  private String target(WireMessage command, int taskField, int whereField)
      throws InvalidRequestException {
    checked.hasWhere = command.has(whereField);
    if (!checked.hasWhere) {
      return task(command.text(taskField));
    } else if (command.length(taskField) > 0) {
      throw invalid("Give either `task` or `where`, not both.");
    }
    WireMessage where = command.message(whereField, WireSchema.WHERE);
    if (!where.has(Where.TAG_FIELD_NUMBER) && !where.has(Where.QUEUE_FIELD_NUMBER)) {
      throw invalid("`where` is empty. Give it a `tag`, a `queue` or both.");
    }
    try {
      where.requireAllKnown();
      fingerprint.add("");
      optionalName("tag", where, Where.TAG_FIELD_NUMBER);
      optionalName("queue", where, Where.QUEUE_FIELD_NUMBER);
      if (where.has(Where.ARRIVALS_FIELD_NUMBER)) {
        fingerprint.add("arrivals");
        range("arrivals", where.int64(Where.ARRIVALS_FIELD_NUMBER), 0, Long.MAX_VALUE);
      }
      if (where.has(Where.DEATHS_FIELD_NUMBER)) {
        fingerprint.add("deaths");
        range("deaths", where.int64(Where.DEATHS_FIELD_NUMBER), 0, Long.MAX_VALUE);
      }
      return "";
    } catch (InvalidRequestException e) {
      throw e.within("where");
    }
  }

  private void release(WireMessage release) throws InvalidRequestException {
    release.requireAllKnown();
    target(release, Release.TASK_FIELD_NUMBER, Release.WHERE_FIELD_NUMBER);
    if (checked.hasWhere) {
      releasedState(release);
    } else if (release.has(Release.STATE_FIELD_NUMBER)) {
      throw invalid("`state` goes with `where`. For one `task`, put it in `expect`.");
    }
    optionalReason(release, Release.REASON_FIELD_NUMBER);
    // An empty expectation means the same as none.
    if (release.length(Release.EXPECT_FIELD_NUMBER) > 0) {
      try {
        expected(release.message(Release.EXPECT_FIELD_NUMBER, WireSchema.EXPECTED));
      } catch (InvalidRequestException e) {
        throw e.within("expect");
      }
    }
  }

  private void releasedState(WireMessage release) throws InvalidRequestException {
    int state = release.int32(Release.STATE_FIELD_NUMBER);
    if (release.has(Release.EXPECT_FIELD_NUMBER)) {
      throw invalid("`expect` goes with one `task`. With `where`, give only a `state`.");
    } else if (state != TaskState.DEAD_VALUE && state != TaskState.OVERDUE_VALUE) {
      throw invalid("With `where`, `state` must be dead or overdue.");
    }
    fingerprint.add(state);
  }

  private void expected(WireMessage expected) throws InvalidRequestException {
    expected.requireAllKnown();
    if (fingerprint.flag(expected.has(Expected.STATE_FIELD_NUMBER))) {
      int state = expected.int32(Expected.STATE_FIELD_NUMBER);
      switch (state) {
        case TaskState.CLAIMED_VALUE, TaskState.OVERDUE_VALUE, TaskState.DEAD_VALUE ->
            fingerprint.add(state);
        default -> throw invalid("`state` must be claimed, overdue or dead.");
      }
    }
    optionalName("holder", expected, Expected.HOLDER_FIELD_NUMBER);
    if (fingerprint.flag(expected.has(Expected.ATTEMPT_FIELD_NUMBER))) {
      range("attempt", expected.int32(Expected.ATTEMPT_FIELD_NUMBER), 1, Integer.MAX_VALUE);
    }
    if (expected.has(Expected.CANCEL_REQUESTED_FIELD_NUMBER)) {
      fingerprint
          .add(Expected.CANCEL_REQUESTED_FIELD_NUMBER)
          .flag(expected.bool(Expected.CANCEL_REQUESTED_FIELD_NUMBER));
    }
    if (expected.has(Expected.EPISODE_FIELD_NUMBER)) {
      fingerprint.add(Expected.EPISODE_FIELD_NUMBER);
      range("episode", expected.int64(Expected.EPISODE_FIELD_NUMBER), 1, Limits.EXACT_INTEGER);
    }
  }

  private void update(WireMessage update) throws InvalidRequestException {
    update.requireAllKnown();
    checked.namedTask = target(update, Update.TASK_FIELD_NUMBER, Update.WHERE_FIELD_NUMBER);
    if (update.entryCount() > 0) {
      addedSteps(update);
    } else if (checked.hasWhere
        && !update.has(Update.PRIORITY_FIELD_NUMBER)
        && !update.has(Update.QUEUE_FIELD_NUMBER)) {
      throw invalid("The update would change nothing. Give a `priority`, a `queue` or both.");
    }
    optionalPriority(update, Update.PRIORITY_FIELD_NUMBER);
    optionalName("queue", update, Update.QUEUE_FIELD_NUMBER);
  }

  private void addedSteps(WireMessage update) throws InvalidRequestException {
    if (checked.hasWhere) {
      throw invalid("`add_after` goes with one `task`, and not with `where`.");
    }
    int count = Fields.count("add_after", update.entryCount(), Limits.AWAITED_TASKS);
    fingerprint.add(Update.ADD_AFTER_FIELD_NUMBER).add(count);
    for (int i = 0; i < count; i++) {
      String id = Fields.taskReference("add_after", update.textEntry(i));
      if (id.equals(checked.namedTask)) {
        throw invalid("`add_after` has the `task` itself, which would be a cycle. Leave it out.");
      }
      fingerprint.add(id);
    }
    checked.listedNames += count;
    checked.level3Field = "add_after";
  }

  private void configure(WireMessage configure) throws InvalidRequestException {
    configure.requireAllKnown();
    if (configure.has(Configure.LOCK_FIELD_NUMBER)
        || configure.has(Configure.CAPACITY_FIELD_NUMBER)) {
      capacity(configure);
      return;
    }
    name("queue", configure.text(Configure.QUEUE_FIELD_NUMBER));
    if (fingerprint.flag(configure.has(Configure.PAUSED_FIELD_NUMBER))) {
      fingerprint.flag(configure.bool(Configure.PAUSED_FIELD_NUMBER));
    }
    optionalLease(configure, Configure.LEASE_MS_FIELD_NUMBER);
    if (fingerprint.flag(configure.has(Configure.MAX_ATTEMPTS_FIELD_NUMBER))) {
      range(
          "max_attempts",
          configure.int32(Configure.MAX_ATTEMPTS_FIELD_NUMBER),
          1,
          Integer.MAX_VALUE);
    }
    if (fingerprint.flag(configure.has(Configure.ON_OVERDUE_FIELD_NUMBER))) {
      int onOverdue = configure.int32(Configure.ON_OVERDUE_FIELD_NUMBER);
      if (OnOverdue.forNumber(onOverdue) == null) {
        throw invalid("`on_overdue` must be \"hold\" or \"requeue\".");
      }
      fingerprint.add(onOverdue);
    }
    optionalMillis("backoff_ms", configure, Configure.BACKOFF_MS_FIELD_NUMBER);
    optionalMillis("max_backoff_ms", configure, Configure.MAX_BACKOFF_MS_FIELD_NUMBER);
    optionalMillis("requeue_grace_ms", configure, Configure.REQUEUE_GRACE_MS_FIELD_NUMBER);
    if (configure.has(Configure.REQUEUE_GRACE_MS_FIELD_NUMBER)) {
      checked.level3Field = "requeue_grace_ms";
    }
    if (configure.bool(Configure.IF_PAUSED_BY_RESTORE_FIELD_NUMBER)) {
      fingerprint.add(Configure.IF_PAUSED_BY_RESTORE_FIELD_NUMBER);
    }
  }

  /** No queue has an empty name, so that tells the fingerprint from a queue's. */
  private void capacity(WireMessage configure) throws InvalidRequestException {
    if (!configure.has(Configure.LOCK_FIELD_NUMBER)) {
      throw invalid("`capacity` is a setting of a lock. Give a `lock`, and no `queue`.");
    } else if (!configure.has(Configure.CAPACITY_FIELD_NUMBER)) {
      throw invalid("`capacity` is missing. Say how many tasks may hold the `lock` at once.");
    } else if (Long.bitCount(configure.fields()) > 2) {
      throw invalid("A `lock` takes only a `capacity`. Configure a `queue` in another request.");
    }
    fingerprint.add("");
    name("lock", configure.text(Configure.LOCK_FIELD_NUMBER));
    range("capacity", configure.int32(Configure.CAPACITY_FIELD_NUMBER), 0, Limits.LOCK_CAPACITY);
    checked.level3Field = "capacity";
  }

  private String name(String label, String name) throws InvalidRequestException {
    fingerprint.add(Fields.name(label, name));
    return name;
  }

  private String task(String id) throws InvalidRequestException {
    fingerprint.add(Fields.taskReference("task", id));
    return id;
  }

  private long range(String label, long value, long min, long max) throws InvalidRequestException {
    fingerprint.add(Fields.range(label, value, min, max));
    return value;
  }

  private long priority(long priority) throws InvalidRequestException {
    return range("priority", priority, -Limits.EXACT_INTEGER, Limits.EXACT_INTEGER);
  }

  private long delay(long millis) throws InvalidRequestException {
    return range("delay_ms", millis, 0, Limits.EXACT_INTEGER);
  }

  private long json(String label, WireMessage message, int field) throws InvalidRequestException {
    long meaning =
        JsonText.hashOf(
            label,
            message.frame(),
            message.offset(field),
            message.length(field),
            repeats,
            onRepeatedName);
    fingerprint.add(meaning);
    return meaning;
  }

  private @Nullable String optionalName(String label, WireMessage message, int field)
      throws InvalidRequestException {
    return fingerprint.flag(message.has(field)) ? name(label, message.text(field)) : null;
  }

  private void optionalPriority(WireMessage message, int field) throws InvalidRequestException {
    if (fingerprint.flag(message.has(field))) {
      priority(message.sint64(field));
    }
  }

  /** An absent lease means the queue's setting, which no number spells out. */
  private void optionalLease(WireMessage message, int field) throws InvalidRequestException {
    if (fingerprint.flag(message.has(field))) {
      range("lease_ms", message.int64(field), 1, Limits.EXACT_INTEGER);
    }
  }

  private void optionalMillis(String label, WireMessage message, int field)
      throws InvalidRequestException {
    if (message.has(field)) {
      fingerprint.add(field);
      range(label, message.int64(field), 0, Limits.EXACT_INTEGER);
    }
  }

  private void optionalResult(WireMessage message, int field) throws InvalidRequestException {
    if (fingerprint.flag(message.has(field))) {
      json("result", message, field);
      checked.longestText = Math.max(checked.longestText, message.length(field));
    }
  }

  private void optionalReason(WireMessage message, int field) throws InvalidRequestException {
    if (fingerprint.flag(message.has(field))) {
      fingerprint.add(Fields.text("reason", message.text(field)));
      checked.longestText = message.length(field);
    }
  }
}
