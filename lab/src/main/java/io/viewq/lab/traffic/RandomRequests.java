package io.viewq.lab.traffic;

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
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Draws a device's next command or read. Every device is producer, worker and supervisor. */
final class RandomRequests {
  static final int MAX_DELAY_MILLIS = 1_500;
  private static final int MAX_HELD = 6;
  private static final int FULL_BACKLOG = 120;
  private static final int LOCKS = 40;
  private static final int AISLES = 4;
  private static final int IDS_PER_WAVE = 40;

  private final Site site;
  private final SplittableRandom dice;
  private final List<ClaimedTask> held = new ArrayList<>();

  /** The tasks of its last enqueue that later ones may wait for. */
  private List<String> awaitable = List.of();

  /** The last task with an id that it has had wait for others. */
  private String lastStep = "missing";

  RandomRequests(Site site, SplittableRandom dice) {
    this.site = site;
    this.dice = dice;
  }

  Write.Builder command() {
    if (site.hasAisles && oneIn(50)) {
      int capacity = any(List.of(0, 1, 2, 3, 3, 5, 8, 20));
      return Write.newBuilder()
          .setConfigure(Configure.newBuilder().setLock(aisle()).setCapacity(capacity));
    }
    int roll = dice.nextInt(100);
    if (!held.isEmpty() && (roll < 42 || held.size() >= MAX_HELD)) {
      return oneIn(10) ? completeAll() : workOn(held.remove(dice.nextInt(held.size())));
    }
    if (roll >= 98) {
      return actOnWave();
    }
    if (roll >= 95 && site.isAtLevel3) {
      Update.Builder update = Update.newBuilder().setTask(lastStep);
      awaitable.stream().filter(id -> !id.equals(lastStep)).forEach(update::addAddAfter);
      return Write.newBuilder().setUpdate(update);
    }
    if (roll >= 86) {
      return meddleWith(site.anyRecent(dice));
    }
    if (roll >= 62 && site.backlog.get() < FULL_BACKLOG) {
      return Write.newBuilder().setEnqueue(enqueue());
    }
    return Write.newBuilder().setClaim(claim()).setWaitMs(oneIn(20) ? dice.nextInt(800) : 0);
  }

  Request read(String worker) {
    Request.Builder request = site.request();
    if (site.hasAisles && oneIn(8)) {
      return request.setGetLock(GetLock.newBuilder().setLock(aisle())).build();
    }
    switch (dice.nextInt(9)) {
      case 8 -> request.setGetTag(GetTag.newBuilder().setTag(recentWave()));
      case 0, 1 -> request.setGetTask(GetTask.newBuilder().setTask(site.anyRecent(dice).getId()));
      case 2 -> request.setGetTask(GetTask.newBuilder().setTask(anyEarlierId(any(Site.QUEUES))));
      case 3 -> request.setGetQueue(GetQueue.newBuilder().setQueue(any(Site.QUEUES)));
      case 4, 5 -> request.setListQueues(ListQueues.getDefaultInstance());
      case 6 ->
          request.setListTasks(
              (site.isAtLevel3 && oneIn(3)
                      ? ListTasks.newBuilder().setTag(recentWave())
                      : ListTasks.newBuilder().setQueue(any(Site.QUEUES)))
                  .setState(any(Site.UNFINISHED))
                  .setLimit(1 + dice.nextInt(30)));
      default -> request.setGetWorker(GetWorker.newBuilder().setWorker(worker));
    }
    return request.build();
  }

  void learn(Reply reply) {
    switch (reply.getKindCase()) {
      case CLAIMS -> take(reply.getClaims().getTasksList());
      case COMPLETED -> take(reply.getCompleted().getNext().getTasksList());
      case RESOLVED -> learn(reply.getResolved().getOriginal());
      case SESSION_OPENED -> resume(reply.getSessionOpened().getHeldList());
      case WORKER -> resume(reply.getWorker().getHeldList());
      case ENQUEUED -> {
        List<String> ids =
            reply.getEnqueued().getTasksList().stream().map(EnqueuedTask::getId).toList();
        ids.forEach(id -> site.remember(id, dice));
        awaitable = ids.stream().filter(RandomRequests::mayBeAwaited).toList();
      }
      case TASKS ->
          reply.getTasks().getTasksList().stream()
              .limit(4)
              .forEach(task -> site.remember(task.getId(), dice));
      case QUEUES ->
          site.backlog.set(
              reply.getQueues().getQueuesList().stream().mapToLong(QueueInfo::getReady).sum());
      default -> {}
    }
  }

  private void resume(List<ClaimedTask> tasks) {
    held.clear();
    held.addAll(tasks);
  }

  private void take(List<ClaimedTask> tasks) {
    for (ClaimedTask task : tasks) {
      site.remember(task, dice);
      // The rest are forgotten, so that leases run out.
      if (!oneIn(12)) {
        held.add(task);
      }
    }
  }

  private Write.Builder workOn(ClaimedTask task) {
    int roll = dice.nextInt(100);
    if (roll < 12) {
      held.add(task);
      Extend.Builder extend = Extend.newBuilder().setTask(task.getId()).setToken(task.getToken());
      return Write.newBuilder().setExtend(oneIn(2) ? extend.setLeaseMs(leaseMillis()) : extend);
    }
    if (roll < 30) {
      Requeue.Builder requeue =
          Requeue.newBuilder().setTask(task.getId()).setToken(task.getToken());
      switch (dice.nextInt(12)) {
        case 0 -> requeue.setDead(true);
        case 1, 2 -> requeue.setCountAttempt(false);
        case 3, 4, 5 -> requeue.setCountAttempt(true);
        default -> requeue.setDelayMs(delayMillis());
      }
      return Write.newBuilder().setRequeue(oneIn(3) ? requeue.setPriority(priority()) : requeue);
    }
    Complete.Builder complete =
        Complete.newBuilder().setTask(task.getId()).setToken(task.getToken());
    if (oneIn(2)) {
      complete.setResult(json());
    }
    return Write.newBuilder().setComplete(oneIn(2) ? complete.setNext(claim()) : complete);
  }

  private Write.Builder completeAll() {
    Map<String, Long> tokens = new LinkedHashMap<>();
    held.forEach(task -> tokens.put(task.getId(), task.getToken()));
    held.clear();
    Complete.Builder complete = Complete.newBuilder();
    tokens.forEach(
        (id, token) ->
            complete.addTasks(
                Completion.newBuilder().setTask(id).setToken(token).setResult(json())));
    return Write.newBuilder().setComplete(oneIn(2) ? complete.setNext(claim()) : complete);
  }

  private Write.Builder meddleWith(ClaimedTask task) {
    String id = task.getId();
    boolean ordinary = neverLapses(id);
    Write.Builder write = Write.newBuilder();
    Update.Builder update = Update.newBuilder().setTask(id).setPriority(priority());
    ClaimTask.Builder scan = ClaimTask.newBuilder().setTask(id);
    return switch (dice.nextInt(12)) {
      case 0, 1 -> write.setCancel(Cancel.newBuilder().setTask(id));
      case 2, 3, 4 -> ordinary ? write.setRelease(release(task)) : write.setClaimTask(scan);
      case 5 -> write.setUpdate(update);
      case 6 ->
          write.setUpdate(ordinary ? update.setQueue(oneIn(2) ? Site.PICK : Site.LIFT) : update);
      case 7, 8 -> write.setClaimTask(scan.setLeaseMs(leaseMillis()));
      case 9 ->
          write.setConfigure(
              Configure.newBuilder()
                  .setQueue(any(Site.QUEUES))
                  .setPaused(oneIn(10))
                  .setLeaseMs(leaseMillis()));
      default -> workOn(task);
    };
  }

  private Write.Builder actOnWave() {
    Where where = Where.newBuilder().setTag(recentWave()).build();
    Write.Builder write = Write.newBuilder();
    return switch (dice.nextInt(3)) {
      case 0 -> write.setCancel(Cancel.newBuilder().setWhere(where));
      case 1 -> write.setUpdate(Update.newBuilder().setWhere(where).setPriority(priority()));
      default -> write.setRelease(Release.newBuilder().setWhere(where).setState(TaskState.DEAD));
    };
  }

  private String recentWave() {
    return "wave " + (site.lastTaskNumber.get() / IDS_PER_WAVE - dice.nextInt(3));
  }

  /** The limits on tasks that lapse are the model's; see ZoneModel. */
  private static boolean neverLapses(String id) {
    return id.startsWith(Site.PICK) || id.startsWith(Site.LIFT);
  }

  private Release.Builder release(ClaimedTask task) {
    Release.Builder release = Release.newBuilder().setTask(task.getId());
    Expected.Builder expected = Expected.newBuilder();
    return switch (dice.nextInt(3)) {
      case 0 -> release;
      case 1 -> release.setExpect(expected.setState(TaskState.CLAIMED));
      default -> release.setExpect(expected.setAttempt(Math.max(1, task.getAttempt())));
    };
  }

  /** The model keeps steps and waves apart, and an id may be used again, so the id decides. */
  private static boolean mayBeAwaited(String id) {
    return neverLapses(id) && id.hashCode() % 3 == 0;
  }

  private Enqueue enqueue() {
    String queue = any(List.of(Site.PICK, Site.PICK, Site.LIFT, Site.FLASH));
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(queue).setReopenCancelled(oneIn(2));
    for (int left = 1 + dice.nextInt(4); left > 0; left--) {
      NewTask.Builder task =
          NewTask.newBuilder().setPayload(json()).setPriority(priority()).setDelayMs(delayMillis());
      if (oneIn(30)) {
        task.setId(anyEarlierId(queue));
      } else if (!oneIn(4)) {
        task.setId(id(queue, site.lastTaskNumber.incrementAndGet()));
      }
      if (site.hasAisles && oneIn(2)) {
        // The limits on tasks that lapse are the model's; see Locks.
        Stream<String> more =
            Stream.generate(queue.equals(Site.FLASH) ? this::pallet : this::aisle);
        task.addAllLocks(
            Stream.concat(Stream.of(pallet()), more.limit(oneIn(4) ? 2 : 1)).distinct().toList());
      } else if (oneIn(3)) {
        task.setLock(site.hasAisles && !queue.equals(Site.FLASH) && oneIn(3) ? aisle() : pallet());
      }
      while (!awaitable.isEmpty() && oneIn(3)) {
        task.addAfter(any(awaitable));
      }
      if (site.isAtLevel3 && task.getAfterCount() > 0) {
        lastStep = task.hasId() ? task.getId() : lastStep;
        task.setOnCancelled(oneIn(2) ? OnCancelled.CONTINUE : OnCancelled.CANCEL);
      }
      boolean isStep = task.getAfterCount() > 0 || mayBeAwaited(task.getId());
      if (!queue.equals(Site.FLASH) && oneIn(5)) {
        task.setReplyTo(Site.DONE);
      } else if (!queue.equals(Site.FLASH) && !isStep && oneIn(2)) {
        task.setTag(recentWave());
      }
      enqueue.addTasks(task);
      if (oneIn(30)) {
        enqueue.addTasks(task);
      }
    }
    return enqueue.build();
  }

  private Claim claim() {
    List<String> queues = new ArrayList<>(Site.QUEUES);
    Collections.shuffle(queues, dice);
    Claim.Builder claim = Claim.newBuilder().addAllQueues(queues.subList(0, 1 + dice.nextInt(3)));
    if (oneIn(3)) {
      claim.setMax(1 + dice.nextInt(4));
    }
    if (oneIn(4)) {
      claim.setOrder(ClaimOrder.PRIORITY);
    }
    return (oneIn(2) ? claim.setLeaseMs(leaseMillis()) : claim).build();
  }

  private String pallet() {
    return "pallet-" + dice.nextInt(LOCKS);
  }

  private String aisle() {
    return "aisle-" + dice.nextInt(AISLES);
  }

  private String anyEarlierId(String queue) {
    return id(queue, dice.nextLong(site.lastTaskNumber.get() + 1));
  }

  private static String id(String queue, long number) {
    return queue + "/é " + number;
  }

  private ByteString json() {
    return ByteString.copyFromUtf8("{\"n\":" + dice.nextInt() + ",\"kg\":1.10}");
  }

  private long priority() {
    return dice.nextInt(-1, 2);
  }

  private long delayMillis() {
    return oneIn(5) ? dice.nextInt(1, MAX_DELAY_MILLIS) : 0;
  }

  private long leaseMillis() {
    return oneIn(4) ? 60_000 : dice.nextInt(20, 1_000);
  }

  private <T> T any(List<T> choices) {
    return choices.get(dice.nextInt(choices.size()));
  }

  private boolean oneIn(int times) {
    return dice.nextInt(times) == 0;
  }
}
