package io.viewq.state.compatibility;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.GetHistory;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.state.tasks.Dice;
import io.viewq.state.tasks.EntryLimits;
import io.viewq.state.tasks.MixedCommands;
import io.viewq.state.tasks.VerbTally;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** The workers of one zone. They draw requests from what replies and events have told them. */
final class ZoneClients {
  private static final int WORKERS = 3;
  private static final int LONGEST_SHORT_NAME = 12;
  private static final String CHEAP_QUEUE = "unclaimed";
  private static final List<TaskState> LISTED_STATES =
      List.of(
          TaskState.READY,
          TaskState.DELAYED,
          TaskState.BLOCKED,
          TaskState.CLAIMED,
          TaskState.OVERDUE,
          TaskState.DEAD);

  private static final List<Sought> SOUGHT =
      List.of(
          Sought.ALL_QUEUES, Sought.OVERDUE_TASKS, Sought.DEAD_TASKS, Sought.CRASH_LOOPING_TASKS);

  private static final Set<Event.Kind> ENDS_OF_CLAIMS =
      Set.of(
          Event.Kind.COMPLETED,
          Event.Kind.REQUEUED,
          Event.Kind.RELEASED,
          Event.Kind.DEAD,
          Event.Kind.CANCELLED);

  private static final class Worker {
    final String name;
    String session = "";
    long lastSeq;

    Worker(String name) {
      this.name = name;
    }
  }

  final String zone;

  private final Dice dice;
  private final String padding;
  private final VerbTally tally;
  private final MixedCommands commands;
  private final Map<Write, MessageLite.Builder> commandsOfWrites = new HashMap<>();
  private final RareFields rareFields;
  private final List<Worker> workers = new ArrayList<>();
  private final List<ClaimedTask> claims = new ArrayList<>();
  private final Queue<MessageLite.Builder> planned = new ArrayDeque<>();
  private final List<Event> events = new ArrayList<>();

  private int percentWithoutSession;
  private int percentStories;
  private int stories;

  ZoneClients(String zone, Dice dice, EntryLimits limits, VerbTally tally) {
    this.tally = tally;
    this.zone = zone;
    this.dice = dice;
    padding = "~".repeat(dice.oneOf(0, 0, 0, 80, Limits.NAME_BYTES - LONGEST_SHORT_NAME));
    commands = new MixedCommands(dice, limits, padding);
    rareFields = new RareFields(dice);
    for (int i = 0; i < WORKERS; i++) {
      workers.add(new Worker("robot-" + i));
    }
  }

  /** From now on it also draws what needs level 3. */
  void useLevel3() {
    dice.sometimes(75, commands::shareLocks);
    dice.sometimes(75, commands::changeOrders);
    percentWithoutSession = dice.oneOf(0, 30);
    percentStories = dice.oneOf(0, 3, 10);
  }

  Request.Builder next() {
    Worker worker = dice.oneOf(workers);
    if (worker.session.isEmpty() || dice.chance(2)) {
      return opening(worker);
    } else if (dice.chance(2)) {
      return request()
          .setResolve(Resolve.newBuilder().setSession(worker.session).setSeq(nearbySeq(worker)));
    }
    if (planned.isEmpty() && dice.chance(2)) {
      planToUnblockTasksOfHeldLocks();
    } else if (planned.isEmpty() && percentStories > 0 && dice.chance(percentStories)) {
      dice.oneOf(List.<Runnable>of(this::planToKeepALock, this::planToResendAnOrder)).run();
    }
    MessageLite.Builder command =
        !planned.isEmpty()
            ? planned.remove()
            : dice.chance(3) ? commands.bulkOperation() : commands.next();
    rareFields.addTo(command);
    if (percentWithoutSession > 0
        && needsNoSession(command)
        && dice.chance(percentWithoutSession)) {
      return request().setWrite(MixedCommands.writeOf(command));
    }
    Write.Builder write = write(worker, command);
    if (write.getSeq() > 1) {
      dice.sometimes(1, () -> write.setSeq(write.getSeq() - 1));
    }
    if (write.getSeq() > 1) {
      dice.sometimes(5, () -> write.setAfter(write.getSeq() - 1).setAfterApplied(dice.chance(50)));
    }
    if ((write.hasUpdate() || write.hasClaimTask()) && dice.chance(15)) {
      write.setOnlyFrom(QueueSet.newBuilder().addPrefixes("queue-" + dice.below(2)));
    }
    commandsOfWrites.put(write.build(), command);
    Request.Builder request = request().setWrite(write);
    dice.sometimes(5, () -> request.setActingAs(dice.oneOf(workers).name));
    return request;
  }

  /** Returns a write that costs as little of an entry's work as any, and disturbs no other. */
  Request.Builder cheapWrite() {
    Worker worker = dice.oneOf(workers);
    NewTask.Builder task = NewTask.newBuilder().setPayload(RareFields.json(1));
    return worker.session.isEmpty()
        ? opening(worker)
        : request()
            .setWrite(write(worker, Enqueue.newBuilder().setQueue(CHEAP_QUEUE).addTasks(task)));
  }

  /**
   * Returns one of a series that the first releases could have logged. It leaves idle queues, and
   * tasks with large payloads whose ids later enqueues repeat.
   */
  Request.Builder ancientWrite(int number) {
    Worker worker = workers.getFirst();
    if (worker.session.isEmpty()) {
      return request().setOpenSession(OpenSession.newBuilder().setWorker(worker.name));
    }
    if (dice.chance(80)) {
      return request().setWrite(write(worker, Configure.newBuilder().setQueue("idle-" + number)));
    }
    NewTask.Builder task = NewTask.newBuilder().setId("ancient-" + number);
    Enqueue enqueue = Enqueue.newBuilder().setQueue("queue-0" + padding).build();
    planned.add(enqueue.toBuilder().addTasks(task));
    return request()
        .setWrite(
            write(worker, enqueue.toBuilder().addTasks(task.setPayload(RareFields.json(9_000)))));
  }

  static boolean isCheap(Write write) {
    return write.getEnqueue().getQueue().equals(CHEAP_QUEUE);
  }

  /** Returns a claim that may still be held, or one that never was. */
  ClaimedTask recentClaim() {
    return recent(claims, ClaimedTask.newBuilder().setId("none").setToken(1).build());
  }

  Request read() {
    Event event = recent(events, Event.newBuilder().setTask("none").setQueue("none").build());
    Worker worker = dice.oneOf(workers);
    Request.Builder read = request().setWithEpisodes(dice.chance(50));
    String lock = event.hasLock() ? event.getLock() : "none";
    String tag = event.hasTag() ? event.getTag() : "none";
    String session = worker.session.isEmpty() ? "none" : worker.session;
    return (switch (dice.below(10)) {
          case 0 -> read.setGetTask(GetTask.newBuilder().setTask(event.getTask()));
          case 1 -> read.setGetHistory(GetHistory.newBuilder().setTask(event.getTask()));
          case 2 ->
              read.setGetQueue(
                  GetQueue.newBuilder().setQueue(event.getQueue()).setLabel(dice.below(2)));
          case 3 -> read.setListQueues(ListQueues.getDefaultInstance());
          case 4 -> read.setGetWorker(GetWorker.newBuilder().setWorker(worker.name));
          case 5 -> read.setGetLock(GetLock.newBuilder().setLock(lock));
          case 6 -> read.setGetTag(GetTag.newBuilder().setTag(tag));
          case 7 ->
              read.setGetOperation(
                  GetOperation.newBuilder().setSession(session).setSeq(nearbySeq(worker)));
          case 8 -> read.clearZone().setSearch(Search.newBuilder().setSought(dice.oneOf(SOUGHT)));
          default ->
              read.setListTasks(
                  ListTasks.newBuilder()
                      .setQueue(event.getQueue())
                      .setState(dice.oneOf(LISTED_STATES)));
        })
        .build();
  }

  void learn(Request request, Reply reply) {
    MessageLite.Builder command = commandsOfWrites.get(request.getWrite());
    if (command != null) {
      tally.note(command, reply);
    }
    commands.learn(reply);
    claims.addAll(reply.getClaims().getTasksList());
    claims.addAll(reply.getCompleted().getNext().getTasksList());
    reply.getSessionOpened().getHeldList().forEach(commands::learn);
    ErrorCode code = reply.getFailure().getCode();
    for (Worker worker : workers) {
      if (reply.getSessionOpened().getWorker().equals(worker.name) && !reply.getReplayed()) {
        worker.session = reply.getSessionOpened().getSession();
        worker.lastSeq = 0;
      } else if (request.getWrite().getSession().equals(worker.session)
          && (code == ErrorCode.SESSION_EXPIRED || code == ErrorCode.SESSION_SUPERSEDED)) {
        worker.session = "";
      }
    }
  }

  void learn(Event event) {
    if (!event.getQueue().equals(CHEAP_QUEUE)) {
      commands.learn(event);
      events.add(event);
      if (ENDS_OF_CLAIMS.contains(event.getKind())) {
        claims.removeIf(claim -> claim.getId().equals(event.getTask()));
      }
    }
  }

  /** The claim that follows such a completion meets lanes that it could not tidy beforehand. */
  private void planToUnblockTasksOfHeldLocks() {
    List<ClaimedTask> recent = claims.reversed().stream().limit(5).toList();
    if (recent.size() < 2) {
      return;
    }
    ClaimedTask awaited = recent.getFirst();
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(awaited.getQueue());
    for (ClaimedTask other : recent.subList(1, recent.size())) {
      NewTask.Builder task = NewTask.newBuilder().addAfter(awaited.getId()).setPriority(-1);
      enqueue.addTasks(other.hasLock() ? task.setLock(other.getLock()) : task);
    }
    planned.add(enqueue);
    planned.add(
        Complete.newBuilder()
            .setTask(awaited.getId())
            .setToken(awaited.getToken())
            .setNext(Claim.newBuilder().addQueues(awaited.getQueue())));
  }

  /** An urgent task waits for a held pallet, so its aisle is kept from a routine one. */
  private void planToKeepALock() {
    String name = "keeping-" + stories++;
    String pallet = name + "-pallet";
    String aisle = name + "-aisle";
    planned.add(enqueueOf(name, NewTask.newBuilder().setLock(pallet)));
    planned.add(Claim.newBuilder().addQueues(name));
    NewTask.Builder urgent = NewTask.newBuilder().addLocks(pallet).addLocks(aisle).setPriority(-1);
    planned.add(enqueueOf(name, urgent, NewTask.newBuilder().setLock(aisle)));
    planned.add(Claim.newBuilder().addQueues(name));
    planned.add(Claim.newBuilder().addQueues(name));
  }

  /** One of its picks is cancelled meanwhile. */
  private void planToResendAnOrder() {
    String name = "order-" + stories++;
    NewTask.Builder pack =
        NewTask.newBuilder().setId(name).addAfter(name + "a").addAfter(name + "b");
    Enqueue.Builder order =
        enqueueOf(
            name,
            NewTask.newBuilder().setId(name + "a"),
            NewTask.newBuilder().setId(name + "b"),
            pack.setOnCancelled(dice.chance(70) ? OnCancelled.CONTINUE : OnCancelled.CANCEL));
    planned.add(order.clone());
    planned.add(Cancel.newBuilder().setTask(name + "a"));
    planned.add(order.setReopenCancelled(dice.chance(70)));
  }

  private static Enqueue.Builder enqueueOf(String queue, NewTask.Builder... tasks) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(queue);
    Stream.of(tasks).forEach(enqueue::addTasks);
    return enqueue;
  }

  private Request.Builder opening(Worker worker) {
    OpenSession.Builder opening = OpenSession.newBuilder();
    if (dice.chance(95)) {
      opening.setWorker(worker.name);
      String number = worker.session.substring(worker.session.lastIndexOf('-') + 1);
      dice.sometimes(20, () -> opening.setReplaces(number.isEmpty() ? 0 : Long.parseLong(number)));
    }
    dice.sometimes(50, () -> opening.setKey("key-" + dice.below(20)));
    return request().setOpenSession(opening);
  }

  private static boolean needsNoSession(MessageLite.Builder command) {
    return command instanceof Enqueue.Builder enqueue
        && !enqueue.getReopenCancelled()
        && !enqueue.hasLabel()
        && enqueue.getTasksList().stream().allMatch(NewTask::hasId);
  }

  private static Write.Builder write(Worker worker, MessageLite.Builder command) {
    return MixedCommands.writeOf(command).toBuilder()
        .setSession(worker.session)
        .setSeq(++worker.lastSeq);
  }

  private long nearbySeq(Worker worker) {
    return Math.max(1, worker.lastSeq + 1 - dice.below(5));
  }

  private <T> T recent(List<T> some, T otherwise) {
    return some.isEmpty() ? otherwise : some.reversed().get(dice.below(Math.min(some.size(), 20)));
  }

  private Request.Builder request() {
    return Request.newBuilder().setZone(zone);
  }
}
