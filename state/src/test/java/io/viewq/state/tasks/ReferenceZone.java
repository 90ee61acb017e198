package io.viewq.state.tasks;

import static io.viewq.protocol.wire.TaskState.BLOCKED;
import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;
import static io.viewq.state.tasks.TestBoard.WALL_MILLIS;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.viewq.protocol.Limits;
import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Configured;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One zone as the API describes it, with no index: it searches all tasks for every answer. It draws
 * tickets at the same moments as the board, so that tokens and made-up ids can be compared as they
 * are. Its refusals have no message.
 */
final class ReferenceZone {
  private static final String LAPSE = "Its lease ran out";

  static final class Item {
    final TaskInfo.Builder info = TaskInfo.newBuilder();
    String replyTo = "";

    /** The request that made it, with only its own task. */
    Enqueue given = Enqueue.getDefaultInstance();

    /** The tasks that its {@code after} named. */
    List<Item> steps = List.of();

    long ticket;
    long dueMillis;
    long turn;
    long readyMillis;
    int uncounted;
    long delayMillis;

    /** The ids that updates have added to its {@code after}. */
    final Set<String> added = new HashSet<>();

    final List<Item> dependants = new ArrayList<>();
    final List<Event> history = new ArrayList<>();

    boolean is(TaskState state) {
      return info.getState() == state;
    }

    boolean isFinished() {
      return is(COMPLETED) || is(CANCELLED);
    }
  }

  private static final Comparator<Item> BY_DUE_TIME =
      Comparator.<Item>comparingLong(item -> item.dueMillis).thenComparingLong(item -> item.ticket);

  final Map<String, Item> items = new LinkedHashMap<>();
  final List<Event> events = new ArrayList<>();
  final Map<String, Integer> capacities = new TreeMap<>();
  long leasesHeldUntilMillis;

  /**
   * The ids that the board has granted for the present command. They settle what the API leaves
   * open.
   */
  List<String> granted = List.of();

  /** Likewise, the id that the board has named in a refusal. */
  String blamed = "";

  /** Whether entries have so little room that a claim of shared locks may end short. */
  boolean mayEndShort;

  /** Whether the replicas' limits are so tight that a {@code next} may have no room to begin. */
  boolean mayLeaveNextEmpty;

  /** The finished tasks whose dependants have yet to hear of it. */
  private final List<Item> ended = new ArrayList<>();

  private final Map<String, QueueInfo.Builder> queues = new TreeMap<>();

  /** When each queue last lost a task or was configured. */
  private final Map<String, Long> usedMillis = new TreeMap<>();

  private final String zone;
  private final long keepFinishedMillis;
  private long nowMillis;
  private long ticket;
  private boolean hasHadSteps;

  /** The worker whose command is being applied, or null for a timer. */
  private String by;

  /** Counts the times that a task has become ready. */
  private long turn;

  ReferenceZone(String zone, long keepFinishedMillis) {
    this.zone = zone;
    this.keepFinishedMillis = keepFinishedMillis;
  }

  /** For a run in which no task stays unfinished for as long as finished ones are kept. */
  void pass(long millis) {
    pass(millis, _ -> false);
  }

  /**
   * The API leaves open how much longer than it must a task is remembered, once any task has had a
   * finished step. So this asks the board, and fails if that has forgotten one too soon.
   */
  void pass(long millis, Predicate<String> isRemembered) {
    nowMillis += millis;
    Set<Item> needed = stepsOfUnfinished();
    items
        .values()
        .removeIf(
            item -> {
              if (!item.isFinished() || item.dueMillis > nowMillis) {
                return false;
              }
              boolean isKept = hasHadSteps && isRemembered.test(item.info.getId());
              BoardAudit.expect(isKept || !needed.contains(item), "forgotten", item.info.getId());
              return !isKept;
            });
  }

  /** Whether a task is remembered only as an earlier step, or while those are being renewed. */
  boolean isPastItsTime(Item item) {
    return item.isFinished() && item.dueMillis <= nowMillis;
  }

  private Set<Item> stepsOfUnfinished() {
    Set<Item> found = new HashSet<>();
    List<Item> left = new ArrayList<>(all().filter(item -> !item.isFinished()).toList());
    while (!left.isEmpty()) {
      for (Item step : left.removeLast().steps) {
        if (step.isFinished() && step.equals(items.get(step.info.getId())) && found.add(step)) {
          left.add(step);
        }
      }
    }
    return found;
  }

  void runTimers() {
    by = null;
    for (Item item : due(DELAYED)) {
      item.info.setState(READY).clearDueAtMs();
      item.turn = ++turn;
    }
    for (Item item : endingLeases()) {
      if (settings(item).getOnOverdue() == OnOverdue.REQUEUE) {
        giveBack(item, Requeue.getDefaultInstance(), LAPSE);
      } else {
        item.info.setState(OVERDUE);
        record(item, Kind.OVERDUE);
      }
    }
    passOutcomesOn();
    queues.keySet().removeIf(this::isForgotten);
  }

  private boolean isForgotten(String queue) {
    return queues.get(queue).getSettings().equals(TaskQueue.DEFAULT_SETTINGS)
        && all()
            .allMatch(
                item ->
                    item.isFinished()
                        || !List.of(item.info.getQueue(), item.given.getQueue()).contains(queue))
        && isLongAgo(usedMillis.get(queue));
  }

  /** Forgetting may be a sixteenth late. */
  private boolean isLongAgo(long millis) {
    long unit = Math.max(1, keepFinishedMillis / 16);
    return millis + keepFinishedMillis < nowMillis / unit * unit;
  }

  boolean hasDueTimer() {
    return !due(DELAYED).isEmpty() || !endingLeases().isEmpty();
  }

  private List<Item> endingLeases() {
    if (nowMillis >= leasesHeldUntilMillis) {
      return due(CLAIMED);
    }
    ToLongFunction<Item> graceEnd = item -> item.dueMillis + settings(item).getRequeueGraceMs();
    return due(CLAIMED).stream()
        .filter(item -> limitsGrace(item) && graceEnd.applyAsLong(item) <= nowMillis)
        .sorted(Comparator.comparingLong(graceEnd).thenComparingLong(item -> item.ticket))
        .toList();
  }

  private boolean limitsGrace(Item item) {
    return settings(item).hasRequeueGraceMs() && settings(item).getOnOverdue() == OnOverdue.REQUEUE;
  }

  private List<Item> due(TaskState state) {
    return all()
        .filter(item -> item.is(state) && item.dueMillis <= nowMillis)
        .sorted(BY_DUE_TIME)
        .toList();
  }

  Reply apply(String worker, MessageLite command) {
    by = worker;
    Reply.Builder reply = Reply.newBuilder();
    try {
      switch (command) {
        case Enqueue it -> reply.setEnqueued(enqueue(it));
        case Claim it -> reply.setClaims(claim(worker, it, Set.of(), /* isNext= */ false));
        case ClaimTask it -> reply.setClaims(claimTask(worker, it));
        case Complete it -> reply.setCompleted(complete(worker, it));
        case Requeue it -> reply.setChanged(requeue(it));
        case Extend it -> reply.setChanged(extend(it));
        case Cancel it -> reply.setChanged(cancel(it));
        case Release it -> reply.setChanged(release(it));
        case Update it -> reply.setChanged(update(it));
        case Configure it -> reply.setConfigured(configure(it));
        default -> throw new IllegalArgumentException("not a command: " + command.getClass());
      }
    } catch (Refused refused) {
      reply.setFailure(refused.failure);
    }
    passOutcomesOn();
    return reply.build();
  }

  void open(String worker) {
    for (Item item : all().filter(it -> it.info.getHolder().equals(worker)).toList()) {
      item.info.setResumed(item.info.getResumed() + 1);
      setIf(
          item.info.getResumed() > settings(item).getMaxAttempts(),
          item.info::setCrashLooping,
          true);
    }
  }

  /** Takes a command that was deferred. */
  void defer(MessageLite command) {
    switch (command) {
      case Complete it when it.getTasksCount() > 0 ->
          it.getTasksList().forEach(each -> keepLease(each.getTask(), each.getToken()));
      case Complete it -> keepLease(it.getTask(), it.getToken());
      case Requeue it -> keepLease(it.getTask(), it.getToken());
      case Extend it -> keepLease(it.getTask(), it.getToken());
      default -> {}
    }
  }

  private void keepLease(String id, long token) {
    Item item = items.get(id);
    if (item != null
        && item.info.getState() == CLAIMED
        && item.ticket == token
        && !limitsGrace(item)
        && item.dueMillis <= nowMillis + 10_000) {
      lease(item, 10_000);
    }
  }

  private static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient Failure.Builder failure = Failure.newBuilder();

    Refused(ErrorCode code) {
      failure.setCode(code);
    }
  }

  private Item known(String id) {
    if (!items.containsKey(id)) {
      throw new Refused(ErrorCode.TASK_NOT_FOUND);
    }
    return items.get(id);
  }

  private Item heldWith(String id, long token) {
    Item item = known(id);
    if (!item.info.hasHolder() || item.ticket != token) {
      throw new Refused(ErrorCode.STALE_TOKEN);
    }
    return item;
  }

  private Item available(String id, Predicate<Item> allowed) {
    Item item = known(id);
    if (allowed.test(item)) {
      return item;
    }
    Refused refused = new Refused(ErrorCode.TASK_UNAVAILABLE);
    refused.failure.setState(item.info.getState());
    ReferenceLocks locks = locks();
    List<String> full = item.isFinished() ? List.of(item.info.getLock()) : locks.fullOf(item);
    (item.info.hasHolder()
            ? Stream.of(item)
            : full.stream().flatMap(it -> locks.holdersOf(it).stream()))
        .findFirst()
        .ifPresent(holder -> refused.failure.setHolder(holder.info.getHolder()));
    setIf(!item.isFinished() && !item.info.hasHolder(), refused.failure::addAllLocks, full);
    throw refused;
  }

  private Claims.Builder claimTask(String worker, ClaimTask claim) {
    Item item = available(claim.getTask(), locks()::isClaimable);
    return Claims.newBuilder().addTasks(take(worker, item, claim.getLeaseMs()));
  }

  private Completed.Builder complete(String worker, Complete complete) {
    if (complete.getTasksCount() > 0) {
      return completeMany(worker, complete);
    }
    Item item = heldWith(complete.getTask(), complete.getToken());
    setIf(complete.hasResult(), item.info::setResult, complete.getResult());
    record(item, Kind.COMPLETED);
    end(item, COMPLETED);
    passOutcomesOn();
    Completed.Builder completed = Completed.newBuilder();
    return complete.hasNext()
        ? completed.setNext(
            claim(
                worker,
                complete.getNext(),
                Set.copyOf(ReferenceLocks.of(item)),
                /* isNext= */ true))
        : completed;
  }

  private Completed.Builder completeMany(String worker, Complete complete) {
    Set<String> locks = new HashSet<>();
    complete
        .getTasksList()
        .forEach(it -> locks.addAll(ReferenceLocks.of(heldWith(it.getTask(), it.getToken()))));
    complete
        .getTasksList()
        .forEach(
            it ->
                complete(
                    worker,
                    Complete.newBuilder().setTask(it.getTask()).setToken(it.getToken()).build()));
    passOutcomesOn();
    Completed.Builder completed = Completed.newBuilder().setCount(complete.getTasksCount());
    return complete.hasNext()
        ? completed.setNext(claim(worker, complete.getNext(), locks, /* isNext= */ true))
        : completed;
  }

  private Changed.Builder requeue(Requeue requeue) {
    Item item = heldWith(requeue.getTask(), requeue.getToken());
    setIf(requeue.hasPriority(), item.info::setPriority, requeue.getPriority());
    giveBack(item, requeue, "It was requeued");
    return changed(item);
  }

  private Changed.Builder extend(Extend extend) {
    Item item = heldWith(extend.getTask(), extend.getToken());
    lease(item, extend.getLeaseMs());
    return changed(item).setCancelRequested(item.info.getCancelRequested());
  }

  private Changed.Builder cancel(Cancel cancel) {
    Item item = available(cancel.getTask(), it -> !it.isFinished());
    boolean wasRequested = item.info.getCancelRequested();
    if (!item.info.setCancelRequested(true).hasHolder()) {
      record(item, Kind.CANCELLED);
      end(item, CANCELLED);
    } else if (!wasRequested) {
      record(item, Kind.CANCEL_REQUESTED);
    }
    return changed(item).setCancelRequested(true);
  }

  /** Returns all that a release could expect of the item as it is. */
  static Expected.Builder sight(Item item) {
    Expected.Builder sight =
        Expected.newBuilder().setState(item.info.getState()).setAttempt(item.info.getAttempt());
    return item.info.hasHolder() ? sight.setHolder(item.info.getHolder()) : sight;
  }

  private Changed.Builder release(Release release) {
    available(release.getTask(), it -> it.info.hasHolder() || it.is(DEAD));
    Expected seen = release.getExpect();
    available(
        release.getTask(), it -> !it.is(CLAIMED) || !seen.equals(Expected.getDefaultInstance()));
    Item item =
        available(
            release.getTask(), it -> sight(it).mergeFrom(seen).build().equals(sight(it).build()));
    setIf(release.hasReason(), item.info.clearReason()::setReason, release.getReason());
    if (item.info.getCancelRequested()) {
      recordWithReason(item, Kind.CANCELLED);
      end(item, CANCELLED);
    } else {
      setIf(item.is(DEAD), item.info::setAttempt, 0);
      item.uncounted = item.is(DEAD) ? 0 : item.uncounted;
      recordWithReason(item, Kind.RELEASED);
      becomeReady(item, 0);
    }
    return changed(item);
  }

  private Changed.Builder update(Update update) {
    if (update.getAddAfterCount() > 0) {
      checkAddedSteps(
          available(update.getTask(), it -> !it.isFinished()), update.getAddAfterList());
    }
    Item item = available(update.getTask(), it -> it.is(READY) || it.is(DELAYED) || it.is(BLOCKED));
    usedMillis.put(item.info.getQueue(), nowMillis);
    setIf(update.hasPriority(), item.info::setPriority, update.getPriority());
    setIf(update.hasQueue(), item.info::setQueue, update.getQueue());
    queue(item.info.getQueue());
    record(item, Kind.UPDATED);
    if (update.getAddAfterCount() > 0) {
      List<Item> steps = update.getAddAfterList().stream().distinct().map(items::get).toList();
      item.steps = Stream.concat(item.steps.stream(), steps.stream()).toList();
      item.added.addAll(update.getAddAfterList());
      item.given.getTasks(0).getAfterList().forEach(item.added::remove);
      block(
          item,
          awaitedAmong(steps, item.info.getOnCancelled()).stream()
              .filter(it -> !it.dependants.contains(item) || it.isFinished())
              .toList(),
          item.delayMillis);
    }
    return changed(item);
  }

  private void checkAddedSteps(Item item, List<String> ids) {
    Refused refused = new Refused(ErrorCode.TASK_UNAVAILABLE);
    refused.failure.setState(item.info.getState()).setCause(FailureCause.NOT_BLOCKED);
    if (!item.is(BLOCKED)) {
      throw refused;
    }
    for (String id : ids) {
      if (!items.containsKey(id)) {
        Refused unknown = new Refused(ErrorCode.TASK_NOT_FOUND);
        unknown.failure.setTask(id);
        throw unknown;
      }
    }
    List<Item> steps =
        awaitedAmong(ids.stream().map(items::get).toList(), item.info.getOnCancelled());
    List<String> closing = ids.stream().filter(id -> waitsFor(items.get(id), item)).toList();
    if (!closing.isEmpty() && steps.stream().noneMatch(it -> it.is(CANCELLED))) {
      refused
          .failure
          .setCause(FailureCause.CYCLE)
          .setTask(closing.contains(blamed) ? blamed : closing.getFirst());
      throw refused;
    }
  }

  private boolean waitsFor(Item item, Item other) {
    return item.equals(other)
        || item.info.getWaitingForList().stream().anyMatch(id -> waitsFor(items.get(id), other));
  }

  /** Returns those that block or cancel a task. */
  private static List<Item> awaitedAmong(List<Item> steps, OnCancelled onCancelled) {
    return steps.stream()
        .filter(it -> onCancelled == OnCancelled.CONTINUE ? !it.isFinished() : !it.is(COMPLETED))
        .toList();
  }

  private static Changed.Builder changed(Item item) {
    return Changed.newBuilder().setState(item.info.getState());
  }

  private Enqueued.Builder enqueue(Enqueue enqueue) {
    requireAwaitedIds(enqueue);
    List<String> given = enqueue.getTasksList().stream().map(NewTask::getId).toList();
    Enqueued.Builder enqueued = Enqueued.newBuilder();
    for (NewTask task : enqueue.getTasksList()) {
      String id = task.hasId() ? task.getId() : madeUpId(++ticket);
      if (!task.hasId() && (items.containsKey(id) || given.contains(id))) {
        id += "-" + Long.toString(nowMillis, 36);
      }
      Item earlier = items.get(id);
      if (earlier != null && !(earlier.is(CANCELLED) && enqueue.getReopenCancelled())) {
        enqueued.addTasks(
            EnqueuedTask.newBuilder()
                .setId(id)
                .setState(earlier.info.getState())
                .setConflict(!isSameWork(earlier, enqueue.getQueue(), task)));
      } else {
        enqueued.addTasks(EnqueuedTask.newBuilder().setId(id).setCreated(true));
        List<Item> steps = task.getAfterList().stream().distinct().map(items::get).toList();
        List<Item> awaited = awaitedAmong(steps, task.getOnCancelled());
        hasHadSteps |= !steps.isEmpty();
        Item item = add(id, enqueue.getQueue(), task.getPayload(), task.getDelayMs());
        item.info.setPriority(task.getPriority()).addAllLocks(task.getLocksList());
        LockFields.of(task).stream().findFirst().ifPresent(item.info::setLock);
        item.replyTo = task.getReplyTo();
        item.given = Enqueue.newBuilder().setQueue(enqueue.getQueue()).addTasks(task).build();
        item.steps = steps;
        setIf(!steps.isEmpty(), item.info::setOnCancelled, task.getOnCancelled());
        record(item, Kind.ENQUEUED);
        if (!awaited.isEmpty()) {
          block(item, awaited, task.getDelayMs());
        }
      }
    }
    return enqueued;
  }

  private boolean isSameWork(Item earlier, String queue, NewTask repeat) {
    NewTask first = earlier.given.getTasks(0);
    UnaryOperator<NewTask> work =
        task ->
            task.toBuilder()
                .clearId()
                .clearPriority()
                .clearDelayMs()
                .clearAfter()
                .clearOnCancelled()
                .clearLock()
                .clearLocks()
                .addAllLocks(new TreeSet<>(LockFields.of(task)))
                .build();
    return List.of(earlier.given.getQueue(), earlier.info.getQueue()).contains(queue)
        && work.apply(first).equals(work.apply(repeat))
        && repeat.getDelayMs() <= first.getDelayMs()
        && (repeat.getAfterCount() == 0 || repeat.getOnCancelled() == earlier.info.getOnCancelled())
        && repeat.getAfterList().stream()
            .allMatch(id -> first.getAfterList().contains(id) || earlier.added.contains(id))
        && earlier.info.getWaitingForList().stream()
            .allMatch(id -> repeat.getAfterList().contains(id) || earlier.added.contains(id))
        && (earlier.is(CANCELLED)
            || repeat.getAfterList().stream()
                .map(items::get)
                .allMatch(
                    step ->
                        step == null
                            || step.is(COMPLETED)
                            || step.is(CANCELLED)
                            || earlier.info.getWaitingForList().contains(step.info.getId())));
  }

  private void requireAwaitedIds(Enqueue enqueue) {
    Map<String, Boolean> isCancelled = new TreeMap<>();
    items.forEach((id, item) -> isCancelled.put(id, item.is(CANCELLED)));
    for (NewTask task : enqueue.getTasksList()) {
      Boolean earlier = task.hasId() ? isCancelled.get(task.getId()) : null;
      if (earlier == null || (earlier && enqueue.getReopenCancelled())) {
        for (String id : task.getAfterList()) {
          if (!isCancelled.containsKey(id)) {
            Refused refused = new Refused(ErrorCode.TASK_NOT_FOUND);
            refused.failure.setTask(id);
            throw refused;
          }
        }
        isCancelled.put(
            task.getId(),
            task.getOnCancelled() == OnCancelled.CANCEL
                && task.getAfterList().stream().anyMatch(isCancelled::get));
      }
    }
  }

  private void block(Item item, List<Item> awaited, long delayMillis) {
    item.info.setState(BLOCKED).clearDueAtMs();
    item.delayMillis = delayMillis;
    Optional<Item> cancelled = awaited.stream().filter(it -> it.is(CANCELLED)).findFirst();
    if (cancelled.isPresent()) {
      cancelAfter(cancelled.get(), item);
      return;
    }
    for (Item each : awaited) {
      ticket += each.dependants.isEmpty() ? 1 : 0;
      each.dependants.add(item);
      item.info.addWaitingFor(each.info.getId());
    }
  }

  private void cancelAfter(Item cause, Item item) {
    item.info
        .setCancelRequested(true)
        .setReason("It waited for the task '" + cause.info.getId() + "', which was cancelled.");
    recordWithReason(item, Kind.CANCELLED);
    end(item, CANCELLED);
  }

  private void passOutcomesOn() {
    while (!ended.isEmpty()) {
      Item cause = ended.removeFirst();
      for (Item item :
          cause.dependants.stream()
              .filter(it -> it.is(BLOCKED))
              .sorted(Comparator.comparingLong(it -> it.ticket))
              .toList()) {
        List<String> left = new ArrayList<>(item.info.getWaitingForList());
        left.remove(cause.info.getId());
        item.info.clearWaitingFor().addAllWaitingFor(left);
        if (cause.is(CANCELLED) && item.info.getOnCancelled() == OnCancelled.CANCEL) {
          cancelAfter(cause, item);
        } else if (left.isEmpty()) {
          record(item, Kind.UNBLOCKED);
          becomeReady(item, item.delayMillis);
        }
      }
    }
  }

  /** Returns an id that may be made up soon. */
  String comingId(int ticketsAhead) {
    return madeUpId(ticket + ticketsAhead);
  }

  private String madeUpId(long number) {
    return "vq-" + Integer.toUnsignedString(zone.hashCode(), 36) + "-" + Long.toString(number, 36);
  }

  private Item add(String id, String queue, ByteString payload, long delayMillis) {
    Item item = new Item();
    item.given = Enqueue.newBuilder().setQueue(queue).build();
    item.info
        .setId(id)
        .setQueue(queue(queue).getQueue())
        .setPayload(payload)
        .setEnqueuedAtMs(WALL_MILLIS + nowMillis);
    items.put(id, item);
    becomeReady(item, delayMillis);
    return item;
  }

  private Claims.Builder claim(String worker, Claim claim, Set<String> freedLocks, boolean isNext) {
    Claims.Builder claims = Claims.newBuilder();
    while (claims.getTasksCount() < Math.max(1, claim.getMax())) {
      ReferenceLocks locks = locks();
      int index = claims.getTasksCount();
      String chosen = index < granted.size() ? granted.get(index) : null;
      if (chosen == null
          && ((mayEndShort && (index > 0 || isNext))
              || (mayLeaveNextEmpty && isNext && index == 0))) {
        break;
      }
      Optional<Item> first =
          claim.getQueuesList().stream()
              .flatMap(queue -> in(queue, READY))
              .sorted(
                  Comparator.comparingLong(
                      it -> claim.getOrder() == ClaimOrder.PRIORITY ? it.info.getPriority() : 0))
              .filter(it -> locks.isClaimable(it) && !locks.mustYield(it, freedLocks))
              .filter(it -> it.info.getId().equals(chosen) || !locks.mayYield(it, freedLocks))
              .findFirst();
      if (first.isEmpty()) {
        break;
      }
      claims.addTasks(take(worker, first.get(), claim.getLeaseMs()));
    }
    return claims;
  }

  /** Returns a task that a claim must find. */
  Optional<Item> next(String queue) {
    ReferenceLocks locks = locks();
    return in(queue, READY)
        .filter(item -> locks.isClaimable(item) && !locks.mayYield(item, Set.of()))
        .findFirst();
  }

  ReferenceLocks locks() {
    return new ReferenceLocks(all(), capacities, item -> settings(item).getPaused());
  }

  private ClaimedTask take(String worker, Item item, long leaseMillis) {
    item.info.setHolder(worker).setAttempt(item.info.getAttempt() + 1);
    item.ticket = ++ticket;
    item.info.setClaimedAtMs(WALL_MILLIS + nowMillis);
    record(item, Kind.CLAIMED);
    lease(item, leaseMillis);
    return asClaim(item);
  }

  /** A lease of 0 stands for the queue's. */
  private void lease(Item item, long millis) {
    item.info.setState(CLAIMED);
    item.dueMillis = nowMillis + (millis == 0 ? settings(item).getLeaseMs() : millis) + 1;
    item.info.setDueAtMs(WALL_MILLIS + item.dueMillis - 1);
  }

  private void giveBack(Item item, Requeue requeue, String cause) {
    String reason = requeue.hasReason() ? requeue.getReason() : null;
    boolean counts = requeue.getCountAttempt() || !requeue.hasCountAttempt();
    item.uncounted += counts ? 0 : 1;
    int counted = item.info.getAttempt() - item.uncounted;
    String earlier = item.info.getReason();
    if (!cause.equals(LAPSE)) {
      setIf(reason != null, item.info.clearReason()::setReason, reason);
    }
    if (item.info.getCancelRequested()) {
      record(item, Kind.CANCELLED, reason);
      end(item, CANCELLED);
    } else if (requeue.getDead() || (counts && counted >= settings(item).getMaxAttempts())) {
      if (reason == null || reason.isEmpty()) {
        item.info.setReason(
            (requeue.getDead() ? "Its holder gave it up." : cause + " on its last attempt.")
                + (earlier.isEmpty() ? "" : " Before that: " + earlier));
      }
      recordWithReason(item, Kind.DEAD);
      end(item, DEAD);
    } else {
      record(item, Kind.REQUEUED, reason);
      double doubled = counts ? Math.scalb((double) settings(item).getBackoffMs(), counted - 1) : 0;
      long backoff = Math.min((long) doubled, settings(item).getMaxBackoffMs());
      becomeReady(item, requeue.hasDelayMs() ? requeue.getDelayMs() : backoff);
    }
  }

  private void becomeReady(Item item, long delayMillis) {
    item.info
        .clearHolder()
        .clearResumed()
        .clearCrashLooping()
        .setState(delayMillis == 0 ? READY : DELAYED);
    item.ticket = ++ticket;
    item.turn = ++turn;
    item.dueMillis = nowMillis + delayMillis + 1;
    item.readyMillis = delayMillis == 0 ? nowMillis : item.dueMillis;
    setIf(delayMillis > 0, item.info.clearDueAtMs()::setDueAtMs, WALL_MILLIS + item.dueMillis - 1);
  }

  private void end(Item item, TaskState state) {
    item.info.setState(state).clearDueAtMs();
    if (!item.replyTo.isEmpty()) {
      String id = "reply\u0001" + Long.toString(++ticket, 36);
      record(add(id, item.replyTo, outcome(item.info), 0), Kind.ENQUEUED);
    }
    item.info.clearHolder().clearResumed().clearCrashLooping();
    if (state == DEAD) {
      item.ticket = ++ticket;
      return;
    }
    ended.add(item);
    item.info.clearWaitingFor().clearPayload().setFinishedAtMs(WALL_MILLIS + nowMillis);
    item.dueMillis = nowMillis + keepFinishedMillis + 1;
    usedMillis.put(item.given.getQueue(), nowMillis);
    usedMillis.put(item.info.getQueue(), nowMillis);
    QueueInfo.Builder totals = queue(item.info.getQueue());
    totals.setCompleted(totals.getCompleted() + (state == COMPLETED ? 1 : 0));
    totals.setCancelled(totals.getCancelled() + (state == CANCELLED ? 1 : 0));
  }

  private void record(Item item, Kind kind) {
    record(item, kind, null);
  }

  private void recordWithReason(Item item, Kind kind) {
    record(item, kind, item.info.hasReason() ? item.info.getReason() : null);
  }

  private void record(Item item, Kind kind, String reason) {
    Event.Builder event =
        Event.newBuilder()
            .setZone(zone)
            .setTask(item.info.getId())
            .setQueue(item.info.getQueue())
            .setKind(kind)
            .addAllLocks(item.info.getLocksList())
            .setAtMs(WALL_MILLIS + nowMillis)
            .setAttempt(item.info.getAttempt());
    setIf(item.info.hasHolder(), event::setWorker, item.info.getHolder());
    setIf(by != null, event::setBy, by);
    setIf(item.info.hasLock(), event::setLock, item.info.getLock());
    setIf(reason != null, event::setReason, reason);
    setIf(item.info.hasResult(), event::setResult, item.info.getResult());
    item.history.add(event.build());
    events.add(event.build());
  }

  private static ByteString outcome(TaskInfo.Builder info) {
    return ByteString.copyFromUtf8(
        "{\"task\":\"%s\",\"state\":\"%s\"%s%s}"
            .formatted(
                info.getId(),
                info.getState().name().toLowerCase(Locale.ROOT),
                info.hasHolder() ? ",\"worker\":\"" + info.getHolder() + "\"" : "",
                info.hasResult() ? ",\"result\":" + info.getResult().toStringUtf8() : ""));
  }

  private Configured.Builder configure(Configure given) {
    if (given.hasLock()) {
      ticket++;
      capacities.put(given.getLock(), given.getCapacity());
      return Configured.newBuilder().setLock(given.getLock()).setCapacity(given.getCapacity());
    }
    QueueSettings.Builder settings = queue(given.getQueue()).getSettings().toBuilder();
    setIf(given.hasPaused(), settings::setPaused, given.getPaused());
    setIf(given.hasLeaseMs(), settings::setLeaseMs, given.getLeaseMs());
    setIf(given.hasMaxAttempts(), settings::setMaxAttempts, given.getMaxAttempts());
    setIf(given.hasBackoffMs(), settings::setBackoffMs, given.getBackoffMs());
    setIf(given.hasMaxBackoffMs(), settings::setMaxBackoffMs, given.getMaxBackoffMs());
    setIf(given.hasRequeueGraceMs(), settings::setRequeueGraceMs, given.getRequeueGraceMs());
    if (settings.getRequeueGraceMs() == Limits.EXACT_INTEGER) {
      settings.clearRequeueGraceMs();
    }
    setIf(given.hasOnOverdue(), settings::setOnOverdue, given.getOnOverdue());
    queue(given.getQueue()).setSettings(settings);
    usedMillis.put(given.getQueue(), nowMillis);
    return Configured.newBuilder().setQueue(given.getQueue()).setSettings(settings);
  }

  List<QueueInfo> queues() {
    return queues.values().stream()
        .map(
            queue ->
                withOldestReady(queue)
                    .setReady(in(queue.getQueue(), READY).count())
                    .setDelayed(in(queue.getQueue(), DELAYED).count())
                    .setClaimed(in(queue.getQueue(), CLAIMED).count())
                    .setOverdue(in(queue.getQueue(), OVERDUE).count())
                    .setCrashLooping(
                        all()
                            .filter(
                                it ->
                                    it.info.getCrashLooping()
                                        && it.info.getQueue().equals(queue.getQueue()))
                            .count())
                    .setDead(in(queue.getQueue(), DEAD).count())
                    .setBlocked(in(queue.getQueue(), BLOCKED).count())
                    .build())
        .toList();
  }

  private QueueInfo.Builder withOldestReady(QueueInfo.Builder queue) {
    queue.clearOldestReadyMs();
    List<Long> urgent =
        in(queue.getQueue(), READY).map(it -> it.info.getPriority()).distinct().limit(100).toList();
    queue.setOldestReadyIsBound(
        in(queue.getQueue(), READY).anyMatch(item -> !urgent.contains(item.info.getPriority())));
    in(queue.getQueue(), READY)
        .filter(item -> urgent.contains(item.info.getPriority()))
        .min(Comparator.comparingLong(item -> item.turn))
        .ifPresent(item -> queue.setOldestReadyMs(nowMillis - item.readyMillis));
    return queue;
  }

  /** Returns the tasks in the order of a listing. */
  Stream<Item> in(String queue, TaskState state) {
    return all()
        .filter(item -> item.is(state) && item.info.getQueue().equals(queue))
        .sorted(
            switch (state) {
              case READY ->
                  Comparator.<Item>comparingLong(item -> item.info.getPriority())
                      .thenComparingLong(item -> item.turn);
              case DEAD, BLOCKED, CLAIMED -> Comparator.comparingLong(item -> item.ticket);
              default -> BY_DUE_TIME;
            });
  }

  List<ClaimedTask> held(String worker) {
    return all()
        .filter(item -> item.info.getHolder().equals(worker))
        .sorted(Comparator.comparingLong(item -> item.ticket))
        .map(item -> asClaim(item).toBuilder().setResumed(item.info.getResumed()).build())
        .toList();
  }

  private ClaimedTask asClaim(Item item) {
    ClaimedTask.Builder claim =
        ClaimedTask.newBuilder()
            .setId(item.info.getId())
            .setQueue(item.info.getQueue())
            .setPayload(item.info.getPayload())
            .setPriority(item.info.getPriority())
            .setAttempt(item.info.getAttempt())
            .setEnqueuedAtMs(item.info.getEnqueuedAtMs())
            .addAllLocks(item.info.getLocksList())
            .setToken(item.ticket);
    setIf(item.info.hasLock(), claim::setLock, item.info.getLock());
    return claim.setLeaseMs(Math.max(0, item.dueMillis - 1 - nowMillis)).build();
  }

  Stream<Item> all() {
    return items.values().stream();
  }

  private QueueSettings settings(Item item) {
    return queue(item.info.getQueue()).getSettings();
  }

  private QueueInfo.Builder queue(String name) {
    return queues.computeIfAbsent(
        name,
        _ ->
            QueueInfo.newBuilder()
                .setQueue(name)
                .setSettings(
                    QueueSettings.newBuilder()
                        .setLeaseMs(300_000)
                        .setMaxAttempts(25)
                        .setBackoffMs(0)
                        .setMaxBackoffMs(3_600_000)));
  }

  private static <T> void setIf(boolean given, Consumer<T> setter, T value) {
    if (given) {
      setter.accept(value);
    }
  }
}
