package io.viewq.simulator.clients;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetHistory;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.core.Dice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Makes up one zone's commands and reads, over few enough names for them to collide. */
final class Commands {
  private static final int LOCKS = 4;
  private static final int RECENT_TASKS = 12;

  private final Dice dice;
  private final int largestPayloadBytes;
  private final boolean isAtLevel3;

  /** Whether it may now give tasks several locks, and locks a capacity. */
  private final BooleanSupplier hasAisles;

  private final List<String> tasks = new ArrayList<>(List.of("never-enqueued"));
  private final List<String> steps = new ArrayList<>(List.of("never-enqueued"));
  private int named;

  /** Takes whether the cluster is at that level from its start, and so takes every field. */
  Commands(Dice dice, boolean isAtLevel3, BooleanSupplier hasAisles) {
    this.hasAisles = hasAisles;
    this.isAtLevel3 = isAtLevel3;
    this.dice = dice;
    this.largestPayloadBytes = dice.spread(8, 2_000);
  }

  /** Learns of a task, so that supervisors and scanners can name it. */
  void learn(String task) {
    tasks.add(task);
  }

  /** Returns a command that needs no held task. */
  Write.Builder any() {
    Write.Builder write = Write.newBuilder();
    return switch (dice.between(0, 16)) {
      case 0, 1, 2, 3, 4 -> write.setEnqueue(enqueue());
      case 5, 6, 7, 8, 9, 10 -> write.setClaim(claim());
      case 11 ->
          write.setClaimTask(ClaimTask.newBuilder().setTask(task()).setLeaseMs(leaseMillis()));
      case 12 -> write.setCancel(Cancel.newBuilder().setTask(task()));
      case 13 -> write.setRelease(release());
      case 14 ->
          write.setUpdate(
              isAtLevel3 && dice.chance(0.5)
                  ? addAfter()
                  : Update.newBuilder().setTask(task()).setPriority(priority()).setQueue(queue()));
      case 15 -> onMany();
      default -> write.setConfigure(configure());
    };
  }

  /** Returns a completion of them all. */
  Write.Builder completeAll(List<ClaimedTask> held) {
    Map<String, Long> tokens = new LinkedHashMap<>();
    held.forEach(task -> tokens.put(task.getId(), task.getToken()));
    Complete.Builder complete = Complete.newBuilder();
    tokens.forEach(
        (task, token) -> complete.addTasks(Completion.newBuilder().setTask(task).setToken(token)));
    return Write.newBuilder().setComplete(dice.chance(0.5) ? complete.setNext(claim()) : complete);
  }

  /** Returns what a holder does with its task. */
  Write.Builder about(ClaimedTask held) {
    Write.Builder write = Write.newBuilder();
    String id = held.getId();
    long token = held.getToken();
    Complete.Builder complete = Complete.newBuilder().setTask(id).setToken(token);
    return switch (dice.between(0, 5)) {
      case 0, 1 -> write.setComplete(complete.setResult(payload()));
      case 2, 3 -> write.setComplete(complete.setNext(claim()));
      case 4 -> write.setRequeue(requeue().setTask(id).setToken(token));
      default ->
          write.setExtend(
              Extend.newBuilder().setTask(id).setToken(token).setLeaseMs(leaseMillis()));
    };
  }

  Request.Builder read(String worker) {
    Request.Builder request = Request.newBuilder();
    return switch (dice.between(0, 9)) {
      case 0, 1, 2 -> request.setGetTask(GetTask.newBuilder().setTask(task()));
      case 3 -> request.setGetQueue(GetQueue.newBuilder().setQueue(queue()));
      case 4 -> request.setListQueues(ListQueues.getDefaultInstance());
      case 5 -> request.setGetWorker(GetWorker.newBuilder().setWorker(worker));
      case 6 -> request.setGetHistory(GetHistory.newBuilder().setTask(task()));
      case 7 -> request.setGetTag(GetTag.newBuilder().setTag(tag()));
      case 8 -> request.setGetLock(GetLock.newBuilder().setLock(lock()));
      default ->
          request.setListTasks(
              (isAtLevel3 && dice.chance(0.4)
                      ? ListTasks.newBuilder().setTag(tag())
                      : ListTasks.newBuilder().setQueue(queue()))
                  .setState(dice.pick(Audit.UNFINISHED))
                  .setLimit(5));
    };
  }

  private Enqueue.Builder enqueue() {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(queue());
    for (int count = dice.spread(1, 4); count > 0; count--) {
      NewTask.Builder task =
          NewTask.newBuilder()
              .setPayload(payload())
              .setPriority(priority())
              .setDelayMs(delayMillis());
      if (dice.chance(0.5)) {
        task.setId("t" + ++named);
        while (dice.chance(0.3)) {
          task.addAfter(dice.chance(0.5) ? task() : "t" + (named - 1));
        }
      } else if (dice.chance(0.1)) {
        task.addAfter(task());
      }
      if (isAtLevel3 && task.hasId() && task.getAfterCount() > 0) {
        steps.add(task.getId());
        task.setOnCancelled(dice.chance(0.4) ? OnCancelled.CONTINUE : OnCancelled.CANCEL);
      }
      if (hasAisles.getAsBoolean() && dice.chance(0.6)) {
        task.addAllLocks(Stream.generate(this::lock).limit(dice.between(1, 3)).distinct().toList());
      } else if (dice.chance(0.3)) {
        task.setLock(lock());
      }
      if (dice.chance(0.2)) {
        task.setReplyTo(Queues.OUTCOMES);
      }
      if (dice.chance(0.6)) {
        task.setTag(tag());
      }
      enqueue.addTasks(task);
      if (task.hasId() && dice.chance(0.05)) {
        enqueue.addTasks(task.setPayload(payload()));
      }
    }
    return enqueue;
  }

  private Update.Builder addAfter() {
    String step = dice.pick(steps.subList(Math.max(0, steps.size() - 3), steps.size()));
    Update.Builder update = Update.newBuilder().setTask(step);
    for (int count = dice.spread(1, 3); count > 0; count--) {
      String id = dice.chance(0.3) ? steps.getLast() : task();
      if (!id.equals(step)) {
        update.addAddAfter(id);
      }
    }
    return update;
  }

  private Requeue.Builder requeue() {
    Requeue.Builder requeue = Requeue.newBuilder();
    return switch (dice.between(0, 7)) {
      case 0 -> requeue.setDead(true);
      case 1, 2 -> requeue.setCountAttempt(dice.chance(0.5));
      default -> requeue.setDelayMs(delayMillis());
    };
  }

  private Write.Builder onMany() {
    Write.Builder write = Write.newBuilder();
    Where.Builder where = Where.newBuilder().setTag(tag()).setQueue(queue());
    where = dice.chance(0.4) ? where.clearQueue() : dice.chance(0.7) ? where.clearTag() : where;
    return switch (dice.between(0, 3)) {
      case 0 -> write.setCancel(Cancel.newBuilder().setWhere(where));
      case 1 ->
          write.setUpdate(
              Update.newBuilder().setWhere(where).setPriority(priority()).setQueue(queue()));
      default ->
          write.setRelease(
              Release.newBuilder()
                  .setWhere(where)
                  .setState(dice.chance(0.5) ? TaskState.DEAD : TaskState.OVERDUE)
                  .setReason("release " + ++named));
    };
  }

  private String lock() {
    return "pallet" + dice.between(1, LOCKS);
  }

  private String tag() {
    return "wave" + dice.between(1, 2);
  }

  private Release.Builder release() {
    Release.Builder release = Release.newBuilder().setTask(task());
    return dice.chance(0.5)
        ? release.setExpect(Expected.newBuilder().setState(TaskState.CLAIMED))
        : release;
  }

  private Claim.Builder claim() {
    return Claim.newBuilder()
        .addAllQueues(dice.pick(dice.between(1, Queues.WORK.size()), Queues.WORK))
        .setMax(dice.spread(1, 4))
        .setOrder(dice.chance(0.3) ? ClaimOrder.PRIORITY : ClaimOrder.QUEUES)
        .setLeaseMs(leaseMillis());
  }

  private Configure.Builder configure() {
    if (hasAisles.getAsBoolean() && dice.chance(0.7)) {
      return Configure.newBuilder()
          .setLock(lock())
          .setCapacity(dice.pick(List.of(0, 1, 2, 2, 3, 3)));
    }
    String queue = queue();
    return Configure.newBuilder()
        .setQueue(queue)
        .setPaused(dice.chance(0.1))
        .setMaxAttempts(dice.between(1, 5))
        .setBackoffMs(delayMillis())
        .setOnOverdue(queue.equals(Queues.LAPSING) ? OnOverdue.REQUEUE : OnOverdue.HOLD);
  }

  private String task() {
    int oldest = dice.chance(0.8) ? Math.max(0, tasks.size() - RECENT_TASKS) : 0;
    return dice.pick(tasks.subList(oldest, tasks.size()));
  }

  private String queue() {
    return dice.pick(Queues.WORK);
  }

  private int priority() {
    return dice.between(-1, 1);
  }

  private int leaseMillis() {
    return dice.spread(20, 10_000);
  }

  private int delayMillis() {
    return dice.chance(0.25) ? dice.spread(10, 5_000) : 0;
  }

  /** Most fill logs and links, and the rest have their bundles compressed. */
  private ByteString payload() {
    int characters = dice.spread(1, largestPayloadBytes);
    return characters % 4 == 0
        ? ByteString.copyFromUtf8('"' + "x".repeat(characters) + '"')
        : Noise.payload(characters, characters);
  }
}
