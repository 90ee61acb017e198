package io.viewq.group.local;

import io.viewq.group.AwakeClock;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.GroupConfig;
import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.log.GroupLog;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Message;
import io.viewq.group.message.ReplicaReport;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The parts of a replica that outlive its phases, and that all of them work with. */
public record Local(
    NodeId self,
    Tuning tuning,
    Environment environment,
    MemoryAccounts memory,
    GroupLog log,
    GroupLocation location,
    DurableState state,
    GroupClock groupClock,
    AwakeClock awake,
    SuspectedNodes suspicions,
    Outranked outranked) {

  public static Local recover(GroupConfig config, Environment environment, Checkpoint saved) {
    MemoryAccounts memory = MemoryAccounts.open(environment);
    GroupLog log = new GroupLog(environment.journal(), config.tuning(), memory.tail(), saved);
    DurableState state = new DurableState(environment);
    Clock clock = environment.clock();
    GroupClock groupClock = new GroupClock(clock, state);
    config.inheritance().ifPresent(it -> it.passTo(state, groupClock, saved));
    groupClock.start(log);
    environment
        .records()
        .storedWallLeadMillis()
        .ifPresent(lead -> groupClock.noteStoredAnchor(Mark.of(saved).epoch(), lead));
    if (state.isNew()) {
      state.save();
    }
    saved.view().ifPresent(view -> state.claimInheritedSeat(view, config.self()));
    if (log.outline().holds(state.stable())) {
      log.stabilize(state.stable().index());
      log.evict(0);
    }
    state.promise(log.outline().end().epoch());
    AwakeClock awake = new AwakeClock(clock);
    SuspectedNodes suspicions = new SuspectedNodes(config.self(), awake);
    GroupLocation location = new GroupLocation(config.self(), log, config.assignment());
    return new Local(
        config.self(),
        config.tuning(),
        environment,
        memory,
        log,
        location,
        state,
        groupClock,
        awake,
        suspicions,
        new Outranked(environment, log, state, awake));
  }

  /** Returns how many of the replicas with a seat this one trusts, itself included. */
  public int reach() {
    return suspicions.trustedAmong(location.latest().replicas());
  }

  /** Whether the node is slower than the others. */
  public boolean isPoorSequencer(NodeId node) {
    return suspicions.paceOf(node).isSlow();
  }

  public Flow flowTo(NodeId node) {
    return node.equals(self) ? Flow.CLEAR : environment.transport().flowTo(node);
  }

  public void send(NodeId to, Message message) {
    environment.transport().send(to, message);
  }

  public void sendToPeers(Message message) {
    location.peers().forEach(peer -> send(peer, message));
  }

  public ReplicaReport report(boolean willing) {
    return new ReplicaReport(
        state.incarnation(),
        state.standing(),
        state.promised(),
        willing,
        log.summary(),
        log.deliveredTimeMillis(),
        location.assignment().lineup(),
        location.isKnownFounded(),
        groupClock.timeReading(),
        groupClock.elapsedReading(),
        groupClock.vouchedServiceMillis());
  }

  /** See {@link Environment#await}. */
  public <T> void await(CompletableFuture<T> future, Consumer<T> done, Consumer<Throwable> failed) {
    environment.await(future, done, failed);
  }
}
