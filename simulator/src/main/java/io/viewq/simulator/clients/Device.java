package io.viewq.simulator.clients;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.observe.Observation.Answered;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A worker in one zone. It sends a few operations, waits for them all, thinks, and goes on. */
final class Device {
  /** Of devices whose openings do not say what they replace, as those of earlier releases. */
  private static final double BARE_RATE = 0.4;

  private final Workload workload;
  private final Clients clients;
  private final Dice dice;
  private final String zone;
  private final String worker;
  private final Commands commands;
  private final List<ClaimedTask> held = new ArrayList<>();
  private final List<Call> pending = new ArrayList<>();
  private final boolean opensBare;
  private NodeId node;
  private @Nullable String session;
  private long seq;
  private int openings;

  Device(Workload workload, String zone, String worker, Commands commands) {
    this.workload = workload;
    this.clients = workload.clients;
    this.dice = clients.world.newDice();
    this.zone = zone;
    this.worker = worker;
    this.commands = commands;
    this.opensBare = dice.chance(BARE_RATE);
    this.node = clients.anyNode(zone);
  }

  void act() {
    if (workload.isStopped()) {
      return;
    }
    if (session == null) {
      OpenSession.Builder open =
          OpenSession.newBuilder().setWorker(worker).setKey("k" + ++openings);
      call(Request.newBuilder().setOpenSession(opensBare ? open : open.setReplaces(0)));
    } else if (dice.chance(0.2)) {
      call(commands.read(worker));
    } else {
      write(session, dice.chance(0.25) ? dice.between(2, 5) : 1);
    }
    if (dice.chance(workload.rebootRate)) {
      clients.world.scheduler().afterMicros(dice.spread(100, 500_000), this::reboot);
    }
  }

  private void write(String inSession, int count) {
    Call previous = null;
    for (int i = 0; i < count; i++) {
      Write.Builder write = held.isEmpty() || dice.chance(0.3) ? commands.any() : aboutHeld();
      if (previous != null) {
        write.setAfter(seq);
      } else if (count == 1 && write.hasClaim() && dice.chance(0.4)) {
        write.setWaitMs(dice.spread(10, 2_000));
      }
      seq += dice.chance(0.05) ? 2 : 1;
      Call call = call(Request.newBuilder().setWrite(write.setSession(inSession).setSeq(seq)));
      if (previous != null) {
        call.follow(previous);
      }
      previous = call;
    }
  }

  private Write.Builder aboutHeld() {
    if (held.size() > 1 && dice.chance(0.15)) {
      Write.Builder write = commands.completeAll(held);
      held.clear();
      return write;
    }
    return commands.about(held.remove(dice.between(0, held.size() - 1)));
  }

  private Call call(Request.Builder request) {
    Call call = clients.call(request.setZone(zone).build(), node);
    pending.add(call);
    call.whenDecided(
        answer -> {
          if (pending.remove(call)) {
            hear(answer);
          }
        });
    return call;
  }

  private void hear(Answered answer) {
    node = dice.chance(0.1) ? clients.anyNode(zone) : answer.attempt().node();
    if (answer.code() == ErrorCode.GENERATION_MISMATCH) {
      OpenSession.Builder open = answer.attempt().request().getOpenSession().toBuilder();
      open.setReplaces(answer.reply().getFailure().getGeneration());
      call(Request.newBuilder().setOpenSession(open));
    }
    if (answer.code() == ErrorCode.SESSION_SUPERSEDED) {
      session = null;
    }
    answer.result().ifPresent(reply -> learn(answer.attempt().operation().request(), reply));
    if (pending.isEmpty()) {
      clients.world.scheduler().afterMicros(workload.thinkMicros(), this::act);
    }
  }

  private void learn(Request request, Reply reply) {
    if (reply.hasSessionOpened()) {
      session = reply.getSessionOpened().getSession();
      seq = 0;
      held.clear();
      held.addAll(reply.getSessionOpened().getHeldList());
    }
    if (request.getWrite().hasExtend() && reply.hasChanged()) {
      Extend extend = request.getWrite().getExtend();
      held.add(
          ClaimedTask.newBuilder().setId(extend.getTask()).setToken(extend.getToken()).build());
    }
    held.addAll(reply.getClaims().getTasksList());
    held.addAll(reply.getCompleted().getNext().getTasksList());
    reply.getEnqueued().getTasksList().forEach(task -> commands.learn(task.getId()));
  }

  /** Forgets all but the IDs of the operations under way, which it goes on to resolve. */
  private void reboot() {
    session = null;
    clients.world.trace().reach("device rebooted");
    if (!pending.isEmpty()) {
      pending.forEach(Call::abandon);
      pending.clear();
      act();
    }
  }
}
