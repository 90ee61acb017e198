package io.viewq.bench.apply;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Caller;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Devices with one request in flight each, which take their turns in a random order. */
final class Devices {
  /** A request with the group that it is for, and who waits for it. */
  record Turn(int group, ValidRequest request, Caller caller) {}

  private static final int FINISHERS_PER_ZONE = 16;
  private static final int FINISHED_PER_BATCH = 20;

  private final Workload workload;
  private final int[] zones;
  private final SplittableRandom random = new SplittableRandom(2);
  private final List<Device> idle = new ArrayList<>();
  private int unanswered;

  Devices(Workload workload, IntPredicate isOwnZone) {
    this.workload = workload;
    this.zones = IntStream.range(0, workload.zones).filter(isOwnZone).toArray();
  }

  /** Returns how many requests the finishers take for that many tasks. */
  static long requestsToFinish(long tasks) {
    return tasks * (FINISHED_PER_BATCH + 2) / FINISHED_PER_BATCH;
  }

  /** Adds one device to each zone, which loads its backlog and then leaves. */
  void addLoaders() {
    for (int zone : zones) {
      idle.add(new Loader(zone));
    }
  }

  void addWorkers() {
    add(workload.devices, Worker::new);
  }

  void addFinishers() {
    add(FINISHERS_PER_ZONE * workload.zones, Finisher::new);
  }

  private void add(int count, BiFunction<Integer, Integer, Device> make) {
    for (int zone : zones) {
      for (long left = Math.round(count * workload.shareOf(zone)); left > 0; left--) {
        idle.add(make.apply(zone, idle.size()));
      }
    }
  }

  /** Only true of those that are not waiting for an answer. */
  boolean haveWork() {
    return idle.stream().anyMatch(Device::hasWork);
  }

  boolean areWaiting() {
    return unanswered > 0;
  }

  List<Turn> nextTurns(int most) throws InvalidRequestException {
    List<Turn> turns = new ArrayList<>();
    while (turns.size() < most && !idle.isEmpty()) {
      Device device = idle.set(random.nextInt(idle.size()), idle.getLast());
      idle.removeLast();
      if (device.hasWork()) {
        unanswered++;
        turns.add(
            new Turn(device.zone % workload.groups, ValidRequest.of(device.nextRequest()), device));
      }
    }
    return turns;
  }

  private static Complete.Builder completionOf(ClaimedTask task) {
    return Complete.newBuilder().setTask(task.getId()).setToken(task.getToken());
  }

  private abstract class Device implements Caller {
    final int zone;
    final String name;
    long seq;
    Reply reply;
    boolean mayFail;
    private String session;

    Device(int zone, String name) {
      this.zone = zone;
      this.name = name;
    }

    abstract boolean hasWork();

    abstract Write.Builder nextCommand();

    Request nextRequest() {
      Request.Builder request = Request.newBuilder().setZone("warehouse-" + zone);
      if (workload.shape == Workload.Shape.WAREHOUSE) {
        request.setActingAs(name);
      }
      if (reply == null) {
        return request.setOpenSession(OpenSession.newBuilder().setWorker(name)).build();
      } else if (reply.hasFailure() && !mayFail) {
        throw new IllegalStateException(reply.getFailure().getMessage());
      } else if (reply.hasSessionOpened()) {
        session = reply.getSessionOpened().getSession();
      }
      return request.setWrite(nextCommand().setSession(session).setSeq(++seq)).build();
    }

    @Override
    public void reply(Reply reply) {
      this.reply = reply;
      unanswered--;
      idle.add(this);
    }

    @Override
    public boolean isGone() {
      return false;
    }
  }

  /** Enqueues a task, claims one, completes it, and starts again. */
  private final class Worker extends Device {
    private final long backlog;
    private String queue;
    private Reply lastStep;
    private int renewed;

    /** What the last completion has claimed. It is worked on after the next enqueue. */
    private Claims next = Claims.getDefaultInstance();

    Worker(int zone, int number) {
      super(zone, "robot-" + number);
      backlog = workload.backlogOf(zone);
    }

    @Override
    boolean hasWork() {
      return true;
    }

    @Override
    Write.Builder nextCommand() {
      lastStep = mayFail || renewed > 0 ? lastStep : reply;
      if (lastStep.hasCompleted()) {
        next = lastStep.getCompleted().getNext();
      } else if (lastStep.hasEnqueued() && next.getTasksCount() > 0) {
        lastStep = Reply.newBuilder().setClaims(next).build();
        next = Claims.getDefaultInstance();
      }
      Write.Builder aside = workload.byId(backlog);
      mayFail = aside != null;
      Write.Builder write = Write.newBuilder();
      if (aside != null) {
        return aside;
      } else if (lastStep.hasEnqueued()) {
        return write.setClaim(Workload.claim(queue, 1));
      } else if (lastStep.getClaims().getTasksCount() > 0) {
        return workOn(lastStep.getClaims().getTasks(0), write);
      }
      queue = workload.anyQueue();
      return write.setEnqueue(
          Enqueue.newBuilder().setQueue(queue).addTasks(workload.task(name + "-" + seq)));
    }

    private Write.Builder workOn(ClaimedTask task, Write.Builder write) {
      if (renewed < workload.renewals) {
        renewed++;
        return write.setExtend(Extend.newBuilder().setTask(task.getId()).setToken(task.getToken()));
      }
      renewed = 0;
      if (workload.renewals > 0 && random.nextInt(4) == 0) {
        return write.setRequeue(
            Requeue.newBuilder().setTask(task.getId()).setToken(task.getToken()).setDelayMs(0));
      }
      Complete.Builder complete = completionOf(task);
      return write.setComplete(
          workload.claimsNext ? complete.setNext(Workload.claim(queue, 1)) : complete);
    }
  }

  /** Does as a worker does, with a batch of tasks. */
  private final class Finisher extends Device {
    private final Queue<ClaimedTask> held = new ArrayDeque<>();
    private String queue;

    Finisher(int zone, int number) {
      super(zone, "picker-" + number);
    }

    @Override
    boolean hasWork() {
      return true;
    }

    @Override
    Write.Builder nextCommand() {
      Write.Builder write = Write.newBuilder();
      held.addAll(reply.getClaims().getTasksList());
      if (reply.hasEnqueued()) {
        return write.setClaim(Workload.claim(queue, FINISHED_PER_BATCH));
      } else if (!held.isEmpty()) {
        return write.setComplete(completionOf(held.remove()));
      }
      queue = workload.anyQueue();
      Enqueue.Builder batch = Enqueue.newBuilder().setQueue(queue);
      for (int task = 0; task < FINISHED_PER_BATCH; task++) {
        batch.addTasks(workload.task(name + "-" + (seq + task)));
      }
      return write.setEnqueue(batch);
    }
  }

  private final class Loader extends Device {
    private final Queue<Write.Builder> script = new ArrayDeque<>();
    private long tasksLeft;
    private long loadedTasks;

    Loader(int zone) {
      super(zone, "loader");
      tasksLeft = workload.backlogOf(zone);
      if (workload.shape == Workload.Shape.AISLE) {
        int capacity = (int) Math.round(workload.devices * workload.shareOf(zone));
        script.add(
            Write.newBuilder()
                .setConfigure(Configure.newBuilder().setLock("aisle").setCapacity(capacity)));
      }
    }

    @Override
    boolean hasWork() {
      return tasksLeft > 0 || !script.isEmpty();
    }

    @Override
    Write.Builder nextCommand() {
      if (script.isEmpty()) {
        planBatch((int) Math.min(tasksLeft, workload.tasksPerBatch()));
      }
      return script.remove();
    }

    private void planBatch(int count) {
      Enqueue batch = workload.backlogTasks(loadedTasks, count).build();
      loadedTasks += count;
      tasksLeft -= count;
      plan().setEnqueue(batch);
      switch (workload.shape) {
        case ONE_LOCK, HELD -> plan().setClaim(Workload.claim(batch.getQueue(), count));
        case CANCELLED ->
            batch
                .getTasksList()
                .forEach(task -> plan().setCancel(Cancel.newBuilder().setTask(task.getId())));
        default -> {}
      }
    }

    private Write.Builder plan() {
      Write.Builder write = Write.newBuilder();
      script.add(write);
      return write;
    }
  }
}
