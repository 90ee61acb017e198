package io.viewq.state.tasks;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.state.tasks.ReferenceZone.Item;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Draws valid commands, most of which succeed. The seed also picks the shape of the zone. */
final class RandomCommands {
  private final Random random;
  private final ReferenceZone zone;
  private final int queues;
  private final int locks;
  private final int percentLocked;
  private final int percentDelayed;
  private final int priorities;
  private final int batchTasks;
  private final boolean imitatesIds;
  private int lastLock;
  private int pallets;

  /** Whether it gives tasks an {@code after}. */
  boolean hasSteps;

  /** Whether it gives tasks {@code locks}, and locks a capacity. */
  boolean sharesLocks;

  RandomCommands(Random random, ReferenceZone zone) {
    this.random = random;
    this.zone = zone;
    int manyQueues = 3 * EntryLimits.DEFAULT.lanesPerLock();
    queues = oneOf(1, 3, 6, manyQueues, manyQueues);
    locks = oneOf(1, 3, 10, 100, 1_000);
    percentLocked = oneOf(10, 60, 100);
    percentDelayed = oneOf(15, 15, 80);
    priorities = oneOf(1, 3, 1_000_000);
    batchTasks = oneOf(2, 8);
    imitatesIds = random.nextBoolean();
  }

  int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  String queue() {
    return "queue-" + random.nextInt(queues);
  }

  String worker() {
    return "worker-" + random.nextInt(3);
  }

  String anyId() {
    return pick(_ -> true).info.getId();
  }

  MessageLite.Builder next() {
    Item held = pick(item -> item.info.hasHolder());
    String heldId = held.info.getId();
    long token = chance(95) ? held.ticket : held.ticket - 1;
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> enqueue();
      case 3, 4, 5 -> claim();
      case 6 -> maybe(ClaimTask.newBuilder().setTask(anyId()), it -> it.setLeaseMs(millis()));
      case 7, 8 ->
          maybe(
              Complete.newBuilder().setTask(heldId).setToken(token),
              it ->
                  it.setResult(
                      chance(10)
                          ? TestBoard.jsonOfBytes(LiveTasks.INLINE_PAYLOAD_BYTES + 1)
                          : TestBoard.json("[1.10]")),
              it -> it.setNext(claim()));
      case 9, 10 ->
          maybe(
              requeue().setTask(heldId).setToken(token),
              it -> it.setPriority(priority()),
              it -> it.setReason("aisle blocked"));
      case 11 ->
          maybe(Extend.newBuilder().setTask(heldId).setToken(token), it -> it.setLeaseMs(millis()));
      case 12 -> Cancel.newBuilder().setTask(chance(30) ? heldId : anyId());
      case 13 ->
          maybe(
              Release.newBuilder().setTask(chance(30) ? heldId : anyId()),
              it -> it.setReason("flat battery"),
              it ->
                  it.setExpect(
                      maybe(
                          held.info.hasHolder() ? ReferenceZone.sight(held) : Expected.newBuilder(),
                          seen -> seen.setHolder(worker()),
                          seen -> seen.setAttempt(oneOf(1, 2)),
                          seen -> seen.setState(TaskState.OVERDUE))));
      case 14 ->
          maybe(
              hasSteps && chance(70) ? addAfter() : Update.newBuilder().setTask(anyId()),
              it -> it.setPriority(priority()),
              it -> it.setQueue(queue()));
      default -> sharesLocks && chance(50) ? capacity() : configure();
    };
  }

  private Enqueue.Builder enqueue() {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(queue()).setReopenCancelled(chance(50));
    if (chance(15)) {
      repeat(pick(_ -> true), enqueue);
    }
    for (int left = random.nextInt(batchTasks); left >= 0; left--) {
      NewTask.Builder task = NewTask.newBuilder().setPriority(priority());
      int size = chance(5) ? LiveTasks.INLINE_PAYLOAD_BYTES : 1;
      task.setPayload(TestBoard.jsonOfBytes(size + random.nextInt(2)));
      task.setDelayMs(chance(percentDelayed) ? millis() : 0);
      if (chance(70)) {
        task.setId(imitatesIds && chance(10) ? zone.comingId(random.nextInt(9)) : someId());
      }
      String earlier = anyId();
      if (chance(10) && earlier.startsWith("task-")) {
        task.setId(earlier);
      }
      if (chance(percentLocked)) {
        lastLock = chance(20) ? lastLock : random.nextInt(locks);
        task.setLock("lock-" + lastLock);
        if (sharesLocks && chance(30)) {
          task.setLock(mostlyNewLock());
        }
        if (sharesLocks && chance(60)) {
          Stream<String> more = Stream.generate(this::sharedLock).limit(oneOf(0, 1, 1, 2, 7));
          List<String> all = Stream.concat(Stream.of(task.getLock()), more).distinct().toList();
          task.clearLock().addAllLocks(chance(50) ? all : all.reversed());
        }
      }
      if (chance(15)) {
        task.setReplyTo(queue());
      }
      if (hasSteps && chance(40)) {
        task.setOnCancelled(OnCancelled.CONTINUE);
      }
      while (hasSteps && chance(35)) {
        String previous =
            enqueue.getTasksCount() == 0 ? "" : enqueue.getTasksList().getLast().getId();
        task.addAfter(
            !previous.isEmpty() && chance(50)
                ? previous
                : pick(chance(50) ? it -> it.info.hasHolder() : it -> !it.is(TaskState.CANCELLED))
                    .info
                    .getId());
      }
      enqueue.addTasks(task);
    }
    return enqueue;
  }

  /** A random task seldom is like an earlier one, or differs from it in only one way. */
  private void repeat(Item earlier, Enqueue.Builder enqueue) {
    if (earlier.given.getTasksCount() == 0) {
      return;
    }
    NewTask.Builder task = earlier.given.getTasks(0).toBuilder().setId(earlier.info.getId());
    enqueue.setQueue(chance(70) ? earlier.given.getQueue() : earlier.info.getQueue());
    switch (random.nextInt(10)) {
      case 0 -> enqueue.setQueue(queue());
      case 1 -> task.setPayload(TestBoard.json("2"));
      case 2 -> {
        List<String> others = List.copyOf(task.getLocksList()).reversed();
        task.clearLock()
            .clearLocks()
            .addAllLocks(others.size() > 2 && chance(50) ? others.subList(0, 2) : others);
      }
      case 3 -> task.setReplyTo(queue());
      case 4 -> task.setDelayMs(millis());
      case 5 -> task.clearAfter();
      case 7 ->
          task.setOnCancelled(hasSteps && chance(50) ? OnCancelled.CONTINUE : OnCancelled.CANCEL);
      case 6 -> task.addAllAfter(hasSteps ? List.of(anyId()) : List.of());
      default -> task.setPriority(priority());
    }
    enqueue.addTasks(task);
  }

  private Update.Builder addAfter() {
    Item item = pick(it -> it.is(TaskState.BLOCKED));
    Update.Builder update = Update.newBuilder().setTask(item.info.getId());
    do {
      String id =
          pick(chance(30)
                  ? item.dependants::contains
                  : chance(60) ? it -> !it.isFinished() : _ -> true)
              .info
              .getId();
      if (!id.equals(update.getTask())) {
        update.addAddAfter(id);
      }
    } while (chance(35));
    return update;
  }

  private Requeue.Builder requeue() {
    return chance(10)
        ? Requeue.newBuilder().setDead(true)
        : maybe(
            Requeue.newBuilder(),
            it -> it.setDelayMs(chance(10) ? 0 : millis()),
            it -> it.setCountAttempt(chance(50)));
  }

  private Claim.Builder claim() {
    return maybe(
        TestBoard.claimOf(queue(), queue(), queue()),
        it -> it.setMax(1 + random.nextInt(4)),
        it -> it.setOrder(ClaimOrder.PRIORITY),
        it -> it.setLeaseMs(millis()));
  }

  /** A task that has it beside an aisle can go into a joint run. */
  private String mostlyNewLock() {
    return "pallet-" + (chance(80) ? ++pallets : random.nextInt(pallets + 1));
  }

  String sharedLock() {
    return chance(60) ? "aisle-" + random.nextInt(4) : "lock-" + random.nextInt(locks);
  }

  private Configure.Builder capacity() {
    return Configure.newBuilder().setLock(sharedLock()).setCapacity(oneOf(0, 1, 2, 2, 3, 9));
  }

  private Configure.Builder configure() {
    return maybe(
        Configure.newBuilder().setQueue(queue()),
        it -> it.setPaused(chance(20)),
        it -> it.setLeaseMs(millis()),
        it -> it.setMaxAttempts(1 + random.nextInt(3)),
        it -> it.setBackoffMs(chance(50) ? 0 : millis()),
        it -> it.setMaxBackoffMs(millis()),
        it -> it.setRequeueGraceMs(chance(30) ? Limits.EXACT_INTEGER : oneOf(0, 0, 20, 100)),
        it -> it.setOnOverdue(chance(50) ? OnOverdue.HOLD : OnOverdue.REQUEUE));
  }

  /** Sets each option with even odds. */
  @SafeVarargs
  private <B> B maybe(B command, Consumer<B>... options) {
    for (Consumer<B> option : options) {
      if (chance(50)) {
        option.accept(command);
      }
    }
    return command;
  }

  /** Returns a task that fits, mostly; otherwise any, or one that need not exist. */
  private Item pick(Predicate<Item> wanted) {
    List<Item> items = zone.all().filter(chance(90) ? wanted : _ -> true).toList();
    if (!items.isEmpty() && chance(95)) {
      return items.get(random.nextInt(items.size()));
    }
    Item unknown = new Item();
    unknown.info.setId(someId());
    return unknown;
  }

  private String someId() {
    return "task-" + random.nextInt(500);
  }

  private long priority() {
    return random.nextInt(priorities) - priorities / 2L;
  }

  private long millis() {
    return 1L + random.nextInt(oneOf(5, 100, 2_000));
  }
}
