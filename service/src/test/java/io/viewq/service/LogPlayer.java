package io.viewq.service;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.View;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.MemoryStore;
import io.viewq.state.DispatchConfig;
import io.viewq.state.Ordered;
import io.viewq.state.Outcome;
import io.viewq.state.StateMachine;
import io.viewq.state.tasks.EntryLimits;
import java.util.List;

/** Applies the messages of a sample log to a state of its own. */
final class LogPlayer {
  /** Its limits are small, so that a short log has deferrals. It also spills all the time. */
  static final DispatchConfig SMALL_LIMITS =
      new DispatchConfig(
          42, 7, FakeGroup.RETRY_WINDOW_MILLIS, 60_000, new EntryLimits(1, 4, 24), 0, 0, 0);

  final StateMachine state;
  private long position;

  LogPlayer(DispatchConfig config) {
    state = new StateMachine(config, new MemoryStore(), new Waiters(new WaitingClaimLimit(0, 0)));
  }

  /** Takes the time as a sample log writes it. */
  Outcome deliver(Ordered message, String time) {
    position++;
    if (!time.equals("+")) {
      String[] millis = time.split("/", -1);
      long downtimeMillis = millis.length > 1 ? Long.parseLong(millis[1]) : 0;
      List<NodeId> members = List.of(new NodeId(1));
      View view =
          new View(
              1,
              1,
              Epoch.NONE,
              members.getFirst(),
              members,
              Roster.vacant(members),
              View.Cause.RESUMED,
              "a test",
              true,
              0,
              downtimeMillis);
      state.advanceTo(
          new Checkpoint(
              position,
              position,
              Long.parseLong(millis[0]),
              0,
              List.of(new Checkpoint.DeliveredView(view, 0, 0))));
    }
    return state.apply(message, position);
  }

  static Reply unworded(Reply reply) {
    return reply != null && reply.hasFailure()
        ? reply.toBuilder().setFailure(reply.getFailure().toBuilder().clearMessage()).build()
        : reply;
  }
}
