package io.viewq.simulator.directory;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Caller;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.core.Dice;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Clients that write to every zone, and read it back. They go by no map, but ask every replica of a
 * node, so that any group which would answer for a zone is found.
 */
final class ZoneProbes {
  private static final int PERIOD_MILLIS = 150;

  private final Machines machines;
  private final Set<String> zones;
  private final SingleOwnerChecker checker;
  private final Dice dice;
  private int tasks;

  ZoneProbes(Machines machines, List<String> zones, SingleOwnerChecker checker) {
    this.machines = machines;
    this.zones = new TreeSet<>(zones);
    this.checker = checker;
    this.dice = machines.world.newDice();
  }

  List<String> zones() {
    return List.copyOf(zones);
  }

  void start() {
    List<RunningNode> running = machines.running();
    if (!running.isEmpty()) {
      // A site's own zone is used only once it is open, since one that has tasks stays where it is.
      running.forEach(node -> node.map().sites().forEach(site -> zones.add(site.name() + "-dock")));
      String zone = dice.pick(zones());
      RunningNode writer = dice.pick(running);
      writer.groups().forEach(group -> write(writer, group, zone));
      read(dice.pick(running), zone);
    }
    machines.world.scheduler().afterMillis(PERIOD_MILLIS, this::start);
  }

  /** Tells the checker of the answers, if there is a task that the node must have. */
  private void read(RunningNode node, String zone) {
    for (SingleOwnerChecker.Written task : checker.dueAt(node, zone)) {
      for (int group : node.groups()) {
        find(node, group, task, isFound -> checker.read(node, group, task, isFound));
      }
    }
  }

  /** {@code answer} is called only if the group answers for the task's zone. */
  void find(
      RunningNode node, int group, SingleOwnerChecker.Written task, Consumer<Boolean> answer) {
    Request.Builder read = Request.newBuilder().setGetTask(GetTask.newBuilder().setTask(task.id()));
    send(
        node,
        group,
        read.setZone(task.zone()),
        reply -> {
          if (reply.hasTask() || reply.getFailure().getCode() == ErrorCode.TASK_NOT_FOUND) {
            answer.accept(reply.hasTask());
          }
        });
  }

  private void write(RunningNode node, int group, String zone) {
    String id = "task-" + ++tasks + ".";
    OpenSession.Builder open = OpenSession.newBuilder().setWorker(id).setKey(id);
    send(
        node,
        group,
        Request.newBuilder().setZone(zone).setOpenSession(open),
        reply -> {
          if (reply.hasSessionOpened()) {
            enqueue(node, group, zone, reply.getSessionOpened().getSession(), id);
          }
        });
  }

  private void enqueue(RunningNode node, int group, String zone, String session, String id) {
    NewTask.Builder task = NewTask.newBuilder().setId(id).setPayload(ByteString.copyFromUtf8("1"));
    Write.Builder write =
        Write.newBuilder()
            .setSession(session)
            .setSeq(1)
            .setEnqueue(Enqueue.newBuilder().setQueue("pick").addTasks(task));
    send(
        node,
        group,
        Request.newBuilder().setZone(zone).setWrite(write),
        reply -> {
          if (!reply.hasFailure()) {
            checker.written(node, group, zone, id);
          }
        });
  }

  static void send(RunningNode node, int group, Request.Builder request, Consumer<Reply> answer) {
    Caller caller =
        new Caller() {
          @Override
          public void reply(Reply reply) {
            answer.accept(reply);
          }

          @Override
          public boolean isGone() {
            return false;
          }
        };
    try {
      node.submit(group, ValidRequest.of(request.build()), caller);
    } catch (InvalidRequestException e) {
      throw new IllegalStateException(e);
    }
  }
}
