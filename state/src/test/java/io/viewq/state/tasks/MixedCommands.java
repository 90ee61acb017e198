package io.viewq.state.tasks;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Draws commands of every verb for a zone that it knows only from replies, as a client does. The
 * seed also picks the zone's shape and the verbs' weights. It leaves some verbs out, since the
 * others then reach states that those would have cleared away.
 */
public final class MixedCommands {
  /** An enqueue of this many puts its tasks in runs, however large the cache is. */
  private static final int BULK_TASKS = 500;

  private final Dice dice;
  private final String padding;
  private final int queues;
  private final int locks;
  private final int tags;
  private final int priorities;
  private final int percentLocked;
  private final int percentDelayed;
  private final int percentAwaiting;
  private final int percentImitated;
  private final int percentBuried;
  private final int percentInBulk;
  private final int mostInBulk;
  private final List<Supplier<MessageLite.Builder>> verbs = new ArrayList<>();

  // What replies have told.
  private final List<String> ids = new ArrayList<>();
  private final List<String> cancelled = new ArrayList<>();
  private final List<String> dead = new ArrayList<>();
  private final List<String> locksOfDead = new ArrayList<>();
  private final List<ClaimedTask> claims = new ArrayList<>();
  private NewTask lastStep = TestBoard.task("none").addAfter("other").build();
  private String lastMadeUp = "vq-0-0";
  private long highestNumber;

  private int names;

  /** How many of the tasks with a lock get a list of them. */
  private int percentListed;

  private int percentContinuing;
  private int percentAwaitingMore;

  /** The padding ends the name of each task, queue, lock and tag. */
  public MixedCommands(Dice dice, EntryLimits limits, String padding) {
    this.dice = dice;
    this.padding = padding;
    // Under tiny limits, each task of a wave takes a message, and so an audit.
    mostInBulk = limits.equals(EntryLimits.DEFAULT) && dice.chance(15) ? BULK_TASKS : 20;
    queues = dice.oneOf(1, 2, 3, 12);
    locks = dice.oneOf(1, 3, 10, 50, 200, 200);
    tags = dice.oneOf(1, 3);
    priorities = dice.oneOf(1, 3);
    percentLocked = dice.oneOf(30, 90, 100);
    percentDelayed = dice.oneOf(0, 0, 10, 50);
    percentAwaiting = dice.oneOf(0, 20, 50);
    percentImitated = dice.oneOf(0, 30);
    percentBuried = dice.oneOf(10, 50, 90);
    percentInBulk = mostInBulk == BULK_TASKS ? 5 : dice.oneOf(0, 15);
    verbs.addAll(List.of(this::enqueue, this::enqueue, this::claim, this::claim));
    for (Supplier<MessageLite.Builder> verb :
        List.<Supplier<MessageLite.Builder>>of(
            this::claim,
            this::claimTask,
            this::complete,
            this::completeMany,
            this::requeue,
            this::requeue,
            this::extend,
            this::cancel,
            this::release,
            this::update,
            this::configure,
            this::releaseAll,
            this::bulkOperation)) {
      verbs.addAll(Collections.nCopies(dice.oneOf(0, 1, 1, 3), verb));
    }
  }

  /** From now on it also draws lists of locks, and capacities. Those need level 3. */
  public void shareLocks() {
    percentListed = dice.oneOf(10, 50, 100);
    verbs.addAll(Collections.nCopies(dice.oneOf(0, 1, 2), this::capacity));
  }

  /**
   * From now on it also draws {@code on_cancelled}, {@code add_after} and graces. Those need level
   * 3.
   */
  public void changeOrders() {
    percentContinuing = dice.oneOf(20, 60, 100);
    percentAwaitingMore = dice.oneOf(20, 50);
    verbs.addAll(Collections.nCopies(dice.oneOf(1, 4), this::addAfter));
    verbs.add(() -> configure().setRequeueGraceMs(dice.oneOf(0, 30)));
  }

  public static Write writeOf(MessageLite.Builder command) {
    Write.Builder write = Write.newBuilder();
    switch (command) {
      case Enqueue.Builder it -> write.setEnqueue(it);
      case Claim.Builder it -> write.setClaim(it);
      case ClaimTask.Builder it -> write.setClaimTask(it);
      case Complete.Builder it -> write.setComplete(it);
      case Requeue.Builder it -> write.setRequeue(it);
      case Extend.Builder it -> write.setExtend(it);
      case Cancel.Builder it -> write.setCancel(it);
      case Release.Builder it -> write.setRelease(it);
      case Update.Builder it -> write.setUpdate(it);
      case Configure.Builder it -> write.setConfigure(it);
      default -> throw new IllegalArgumentException("not a command: " + command.getClass());
    }
    return write.build();
  }

  public MessageLite.Builder next() {
    return dice.oneOf(verbs).get();
  }

  public MessageLite.Builder bulkOperation() {
    return switch (dice.below(5)) {
      case 0 -> Cancel.newBuilder().setWhere(where());
      case 1, 2 -> change().setWhere(where());
      default -> releaseAll();
    };
  }

  public void learn(Reply reply) {
    for (EnqueuedTask task : reply.getEnqueued().getTasksList()) {
      if (task.getCreated() && task.getId().matches("vq-\\w+-\\w+")) {
        lastMadeUp = task.getId();
        String number = lastMadeUp.substring(lastMadeUp.lastIndexOf('-') + 1);
        highestNumber = Long.parseLong(number, Character.MAX_RADIX);
      }
      highestNumber += task.getCreated() ? 1 : 0;
    }
    Claims granted = reply.hasCompleted() ? reply.getCompleted().getNext() : reply.getClaims();
    granted.getTasksList().forEach(this::learn);
  }

  public void learn(ClaimedTask claim) {
    claims.removeIf(earlier -> earlier.getId().equals(claim.getId()));
    claims.add(claim);
    highestNumber = claim.getToken();
  }

  public void learn(Event event) {
    String id = event.getTask();
    switch (event.getKind()) {
      case ENQUEUED -> ids.add(id);
      case CANCELLED -> cancelled.add(id);
      case DEAD -> {
        dead.add(id);
        locksOfDead.addAll(event.hasLock() ? List.of(event.getLock()) : List.of());
      }
      case COMPLETED, REQUEUED, RELEASED -> {}
      default -> {
        return;
      }
    }
    claims.removeIf(claim -> claim.getId().equals(id));
  }

  private Enqueue.Builder enqueue() {
    Enqueue.Builder enqueue =
        Enqueue.newBuilder().setQueue(queue()).setReopenCancelled(dice.chance(30));
    boolean isInBulk = dice.chance(percentInBulk);
    int most = isInBulk ? mostInBulk : 8;
    List<String> given = new ArrayList<>();
    for (int left = 1 + dice.below(most); left > 0; left--) {
      enqueue.addTasks(task(given));
    }
    // Repeats of one id make the batch large, and leave the board small enough to audit.
    while (isInBulk && enqueue.getTasksCount() < BULK_TASKS) {
      enqueue.addTasks(TestBoard.task("repeated"));
    }
    return enqueue;
  }

  /** Takes the ids of the request's earlier tasks, and adds this one's. */
  private NewTask.Builder task(List<String> given) {
    NewTask.Builder task = TestBoard.task().setPriority(dice.below(priorities));
    task.setDelayMs(dice.chance(percentDelayed) ? millis() : 0);
    dice.sometimes(
        2, () -> task.setPayload(TestBoard.jsonOfBytes(LiveTasks.INLINE_PAYLOAD_BYTES + 1)));
    dice.sometimes(percentLocked, () -> task.setLock(lock()));
    if (percentListed > 0 && task.hasLock() && dice.chance(percentListed)) {
      Stream<String> more = Stream.generate(this::sharedLock).limit(dice.oneOf(0, 1, 1, 2, 7));
      List<String> all = Stream.concat(Stream.of(task.getLock()), more).distinct().toList();
      task.clearLock().addAllLocks(all);
    }
    dice.sometimes(75, () -> task.setTag(tag()));
    dice.sometimes(5, () -> task.setReplyTo(queue()));
    if (percentContinuing > 0 && dice.chance(percentContinuing)) {
      task.setOnCancelled(OnCancelled.CONTINUE);
    }
    while (dice.chance(Math.max(percentAwaiting, percentAwaitingMore))) {
      task.addAfter(!given.isEmpty() && dice.chance(50) ? recent(given) : knownId());
    }
    if (dice.chance(60)) {
      String id =
          dice.chance(percentImitated)
              ? comingId()
              : dice.chance(20) ? knownId() : dice.chance(5) ? recent(given) : newId();
      given.add(id.chars().anyMatch(Character::isISOControl) ? newId() : id);
      task.setId(given.getLast());
      lastStep = task.getAfterCount() > 0 ? task.build() : lastStep;
    }
    return task;
  }

  private Claim.Builder claim() {
    Claim.Builder claim = TestBoard.claimOf(queue()).setMax(dice.oneOf(1, 1, 1, 4));
    while (dice.chance(40)) {
      claim.addQueues(queue());
    }
    dice.sometimes(20, () -> claim.setOrder(ClaimOrder.PRIORITY));
    return dice.chance(60) ? claim.setLeaseMs(millis()) : claim;
  }

  private ClaimTask.Builder claimTask() {
    return ClaimTask.newBuilder().setTask(recent(ids)).setLeaseMs(millis());
  }

  private Complete.Builder complete() {
    Complete.Builder complete = TestBoard.completion(held());
    return dice.chance(60) ? complete.setNext(claim()) : complete;
  }

  private Complete.Builder completeMany() {
    Complete.Builder complete = Complete.newBuilder();
    Stream.generate(this::held)
        .limit(4)
        .collect(toMap(ClaimedTask::getId, ClaimedTask::getToken, Math::max, TreeMap::new))
        .forEach(
            (id, token) -> complete.addTasks(Completion.newBuilder().setTask(id).setToken(token)));
    return dice.chance(60) ? complete.setNext(claim()) : complete;
  }

  private Requeue.Builder requeue() {
    Requeue.Builder requeue = TestBoard.requeueOf(held());
    if (dice.chance(percentBuried)) {
      return requeue.setDead(true);
    }
    dice.sometimes(percentDelayed, () -> requeue.setDelayMs(millis()));
    dice.sometimes(30, () -> requeue.setPriority(dice.below(priorities)));
    return requeue.setCountAttempt(dice.chance(80));
  }

  private Extend.Builder extend() {
    ClaimedTask claim = held();
    return Extend.newBuilder()
        .setTask(claim.getId())
        .setToken(claim.getToken())
        .setLeaseMs(millis());
  }

  private Cancel.Builder cancel() {
    return Cancel.newBuilder().setTask(knownId());
  }

  private Release.Builder release() {
    ClaimedTask claim = held();
    return dice.chance(50)
        ? Release.newBuilder().setTask(recent(dead))
        : Release.newBuilder()
            .setTask(claim.getId())
            .setExpect(Expected.newBuilder().setAttempt(Math.max(1, claim.getAttempt())));
  }

  private Release.Builder releaseAll() {
    return Release.newBuilder()
        .setWhere(where())
        .setState(dice.chance(65) ? TaskState.DEAD : TaskState.OVERDUE);
  }

  private Update.Builder update() {
    return change().setTask(recent(ids));
  }

  private Update.Builder addAfter() {
    if (dice.chance(30)
        && !lastStep.getAfter(0).equals(lastStep.getId())) { // A cycle, if both are still blocked.
      return Update.newBuilder().setTask(lastStep.getAfter(0)).addAddAfter(lastStep.getId());
    }
    Update.Builder update = (dice.chance(20) ? change() : Update.newBuilder()).setTask(recent(ids));
    Stream.generate(() -> dice.chance(70) ? recent(ids) : knownId())
        .limit(dice.oneOf(1, 1, 3))
        .filter(id -> !id.equals(update.getTask()))
        .forEach(update::addAddAfter);
    return update;
  }

  private Update.Builder change() {
    Update.Builder update = Update.newBuilder();
    dice.sometimes(60, () -> update.setQueue(queue()));
    return update.hasQueue() && dice.chance(50)
        ? update
        : update.setPriority(dice.below(priorities));
  }

  private Configure.Builder configure() {
    return Configure.newBuilder()
        .setQueue(queue())
        .setPaused(dice.chance(15))
        .setMaxAttempts(dice.oneOf(1, 2, 25))
        .setBackoffMs(dice.chance(percentDelayed) ? millis() : 0)
        .setOnOverdue(dice.chance(60) ? OnOverdue.HOLD : OnOverdue.REQUEUE);
  }

  private Configure.Builder capacity() {
    return Configure.newBuilder().setLock(sharedLock()).setCapacity(dice.oneOf(0, 1, 2, 2, 3, 9));
  }

  private String sharedLock() {
    return dice.chance(60) ? "aisle-" + dice.below(3) + padding : lock();
  }

  private Where where() {
    Where.Builder where = Where.newBuilder().setTag(tag()).setQueue(queue());
    return (dice.chance(40) ? where.clearQueue() : dice.chance(70) ? where.clearTag() : where)
        .build();
  }

  private ClaimedTask held() {
    return claims.isEmpty() || dice.chance(3)
        ? ClaimedTask.newBuilder().setId(recent(ids)).setToken(1).build()
        : dice.oneOf(claims);
  }

  private String knownId() {
    return dice.chance(30)
        ? held().getId()
        : recent(!cancelled.isEmpty() && dice.chance(30) ? cancelled : ids);
  }

  /** Made-up ids and tokens count up together, so a client can guess the next. */
  private String comingId() {
    return lastMadeUp.substring(0, lastMadeUp.lastIndexOf('-') + 1)
        + Long.toString(highestNumber + 1 + dice.below(5), Character.MAX_RADIX);
  }

  private String recent(List<String> some) {
    return some.isEmpty() ? newId() : some.reversed().get(dice.below(Math.min(some.size(), 20)));
  }

  private String newId() {
    return "task-" + names++ + padding;
  }

  private String queue() {
    return "queue-" + dice.below(queues) + padding;
  }

  private String lock() {
    return locksOfDead.isEmpty() || dice.chance(80)
        ? "lock-" + dice.below(locks) + padding
        : recent(locksOfDead);
  }

  private String tag() {
    return "wave-" + dice.below(tags) + padding;
  }

  private long millis() {
    return 1L + dice.below(dice.oneOf(5, 100, 2_000));
  }
}
