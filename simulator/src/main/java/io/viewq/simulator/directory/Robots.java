package io.viewq.simulator.directory;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.directory.TwoErasChecker.Sent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Devices that enqueue and claim, and that repeat their operations at any replica, on either side
 * of any cut.
 */
final class Robots {
  private static final int PERIOD_MILLIS = 120;

  /** Of so many operations, any may be sent again. */
  private static final int REMEMBERED = 60;

  private final Machines machines;
  private final Supplier<List<String>> zones;
  private final TwoErasChecker checker;
  private final Dice dice;
  private final List<Request> operations = new ArrayList<>();
  private int robots;

  Robots(Machines machines, Supplier<List<String>> zones, TwoErasChecker checker) {
    this.machines = machines;
    this.zones = zones;
    this.checker = checker;
    this.dice = machines.world.newDice();
  }

  void start() {
    List<RunningNode> running = machines.running();
    checker.look();
    if (!running.isEmpty()) {
      RunningNode node = dice.pick(running);
      String zone = dice.pick(zones.get());
      node.groups().forEach(group -> open(node, group, zone));
      if (!operations.isEmpty()) {
        Request again = dice.pick(operations);
        RunningNode other = dice.pick(running);
        other.groups().forEach(group -> send(other, group, again));
      }
    }
    machines.world.scheduler().afterMillis(PERIOD_MILLIS, this::start);
  }

  private void open(RunningNode node, int group, String zone) {
    String name = "robot-" + ++robots;
    OpenSession.Builder open = OpenSession.newBuilder().setWorker(name).setKey(name);
    ZoneProbes.send(
        node,
        group,
        Request.newBuilder().setZone(zone).setOpenSession(open),
        reply -> {
          if (reply.hasSessionOpened()) {
            work(node, group, zone, reply.getSessionOpened().getSession(), name);
          }
        });
  }

  private void work(RunningNode node, int group, String zone, String session, String task) {
    NewTask.Builder job = NewTask.newBuilder().setId(task).setPayload(ByteString.copyFromUtf8("1"));
    List<Write.Builder> writes =
        List.of(
            Write.newBuilder()
                .setSeq(1)
                .setEnqueue(Enqueue.newBuilder().setQueue("jobs").addTasks(job)),
            Write.newBuilder().setSeq(2).setClaim(Claim.newBuilder().addQueues("jobs")));
    for (Write.Builder write : writes) {
      Request request =
          Request.newBuilder().setZone(zone).setWrite(write.setSession(session)).build();
      operations.add(request);
      if (operations.size() > REMEMBERED) {
        operations.remove(dice.between(0, REMEMBERED));
      }
      // Some are first sent later, and so perhaps to the other side.
      if (dice.chance(0.85)) {
        send(node, group, request);
      }
    }
  }

  private void send(RunningNode node, int group, Request request) {
    Sent sent = checker.sending(node, group, request);
    ZoneProbes.send(node, group, request.toBuilder(), reply -> checker.answered(sent, reply));
  }
}
