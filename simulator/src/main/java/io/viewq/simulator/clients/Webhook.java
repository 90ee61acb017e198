package io.viewq.simulator.clients;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.core.Dice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A producer without a session, whose requests overlap and repeat each other's tasks. The checkers
 * follow writes by their IDs, so it has a zone of its own, and judges its answers itself.
 */
final class Webhook {
  private final Workload workload;
  private final String zone;
  private final Dice dice;
  private final Set<String> acknowledged = new HashSet<>();
  private final Set<String> created = new HashSet<>();
  private final List<String> refused = new ArrayList<>();
  private int newest;
  private int packs;

  Webhook(Workload workload, String zone, Dice dice) {
    this.workload = workload;
    this.zone = zone;
    this.dice = dice;
  }

  void act() {
    if (workload.isStopped()) {
      return;
    } else if (workload.hasAisles()) {
      enqueue();
      if (dice.chance(0.2)) {
        sendPackBeforeItsPick();
      }
    }
    workload.clients.world.scheduler().afterMicros(workload.thinkMicros(), this::act);
  }

  /** Every enqueue must have had its answer. */
  void audit() {
    for (String id : refused) {
      send(
          Request.newBuilder().setGetTask(GetTask.newBuilder().setTask(id)),
          reply -> require(!reply.hasTask(), "a task exists that was refused", reply));
    }
    send(
        Request.newBuilder().setListQueues(ListQueues.getDefaultInstance()),
        reply ->
            require(
                reply.getQueues().getQueuesList().stream().mapToLong(QueueInfo::getReady).sum()
                    == acknowledged.size(),
                "a task was lost or added twice",
                reply));
  }

  private void enqueue() {
    int first = dice.chance(0.3) ? dice.between(0, newest) : newest++;
    enqueue(first, first + dice.between(0, 2));
  }

  private void enqueue(int first, int last) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(Queues.PICK);
    for (int number = last; number >= first; number--) {
      enqueue.addTasks(task("order-", number));
    }
    Set<String> known = Set.copyOf(acknowledged);
    send(requestFor(enqueue), reply -> check(reply, known));
  }

  /** It sends one copy, so a refusal must be final, though the missing pick follows at once. */
  private void sendPackBeforeItsPick() {
    int number = - ++packs;
    NewTask.Builder pack = task("pack", number).addAfter("order-" + number);
    Request.Builder request = requestFor(Enqueue.newBuilder().setQueue(Queues.PICK).addTasks(pack));
    Retrying.sendOneCopy(
        workload.clients,
        request.setZone(zone).build(),
        reply -> {
          if (reply.getFailure().getCode() == ErrorCode.TASK_NOT_FOUND && !workload.isStopped()) {
            refused.add(pack.getId());
            enqueue(number, number);
          }
        });
  }

  private static NewTask.Builder task(String prefix, int number) {
    return NewTask.newBuilder()
        .setId(prefix + number)
        .setPayload(ByteString.copyFromUtf8(Integer.toString(number)));
  }

  private static Request.Builder requestFor(Enqueue.Builder enqueue) {
    return Request.newBuilder().setWrite(Write.newBuilder().setEnqueue(enqueue));
  }

  /** Takes the ids that had been acknowledged when the request was first sent. */
  private void check(Reply reply, Set<String> known) {
    require(reply.hasEnqueued(), "an enqueue was refused for good", reply);
    for (EnqueuedTask task : reply.getEnqueued().getTasksList()) {
      require(!task.getConflict(), "an exact repeat was called a conflict", reply);
      require(
          !task.getCreated() || (!known.contains(task.getId()) && created.add(task.getId())),
          "a task was created again",
          reply);
      acknowledged.add(task.getId());
    }
  }

  private void send(Request.Builder request, Consumer<Reply> then) {
    new Retrying(workload.clients, request.setZone(zone).build(), then).send();
  }

  private static void require(boolean holds, String rule, Reply reply) {
    if (!holds) {
      throw new CheckFailure(
          "Webhook: " + rule,
          "at position %d, %s".formatted(reply.getPosition(), reply.getFailure().getCode().name()));
    }
  }
}
