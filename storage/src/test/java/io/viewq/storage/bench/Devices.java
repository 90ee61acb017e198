package io.viewq.storage.bench;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/** Devices with one request in flight each, which take their turns in a random order. */
final class Devices {
  /** A request with the group that it is for, and who waits for it. */
  record Turn(int group, ValidRequest request, Caller caller) {}

  private final Workload workload;
  private final SplittableRandom random = new SplittableRandom(2);
  private final List<Device> idle = new ArrayList<>();

  Devices(Workload workload) {
    this.workload = workload;
  }

  /** Adds one device to each zone, which loads its backlog and then leaves. */
  void addLoaders() {
    for (int zone = 0; zone < workload.zones; zone++) {
      idle.add(new Loader(zone));
    }
  }

  void addWorkers() {
    for (int zone = 0; zone < workload.zones; zone++) {
      for (long left = Math.round(workload.devices * workload.shareOf(zone)); left > 0; left--) {
        idle.add(new Worker(zone, idle.size()));
      }
    }
  }

  List<Turn> nextTurns(int most) throws InvalidRequestException {
    List<Turn> turns = new ArrayList<>();
    while (turns.size() < most && !idle.isEmpty()) {
      Device device = idle.set(random.nextInt(idle.size()), idle.getLast());
      idle.removeLast();
      if (device.hasWork()) {
        turns.add(
            new Turn(device.zone % workload.groups, ValidRequest.of(device.nextRequest()), device));
      }
    }
    return turns;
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
      lastStep = mayFail ? lastStep : reply;
      Write.Builder aside = workload.byId(backlog);
      mayFail = aside != null;
      Write.Builder write = Write.newBuilder();
      if (aside != null) {
        return aside;
      } else if (lastStep.hasEnqueued()) {
        return write.setClaim(Workload.claim(queue, 1));
      } else if (lastStep.getClaims().getTasksCount() > 0) {
        ClaimedTask task = lastStep.getClaims().getTasks(0);
        return write.setComplete(
            Complete.newBuilder().setTask(task.getId()).setToken(task.getToken()));
      }
      queue = workload.anyQueue();
      return write.setEnqueue(
          Enqueue.newBuilder().setQueue(queue).addTasks(workload.task(name + "-" + seq)));
    }
  }

  private final class Loader extends Device {
    private final Queue<Write.Builder> script = new ArrayDeque<>();
    private long tasksLeft;
    private long loadedTasks;

    Loader(int zone) {
      super(zone, "loader");
      tasksLeft = workload.backlogOf(zone);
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
