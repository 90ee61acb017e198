package io.viewq.simulator.clients;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Setup;
import java.util.ArrayList;
import java.util.List;

/** Reads the whole state from every replica, for the checkers to compare and add up. */
public final class Audit {
  static final List<TaskState> UNFINISHED =
      List.of(
          TaskState.READY,
          TaskState.DELAYED,
          TaskState.BLOCKED,
          TaskState.CLAIMED,
          TaskState.OVERDUE,
          TaskState.DEAD);

  private Audit() {}

  public static void begin(Clients clients) {
    Setup setup = clients.cluster.setup();
    clients.settlers.forEach(Settler::audit);
    clients.webhooks.forEach(Webhook::audit);
    for (String zone : setup.allZones()) {
      for (Request.Builder read : reads()) {
        Request request = read.setZone(zone).build();
        clients.replicasOf(zone).forEach(node -> clients.call(request, node));
      }
    }
  }

  private static List<Request.Builder> reads() {
    List<Request.Builder> reads = new ArrayList<>();
    reads.add(Request.newBuilder().setListQueues(ListQueues.getDefaultInstance()));
    reads.add(
        Request.newBuilder()
            .setReadEvents(ReadEvents.newBuilder().setLimit(Limits.EVENTS_PER_PAGE)));
    reads.add(list(Queues.OUTCOMES, TaskState.READY));
    Queues.WORK.forEach(queue -> UNFINISHED.forEach(state -> reads.add(list(queue, state))));
    return reads;
  }

  private static Request.Builder list(String queue, TaskState state) {
    return Request.newBuilder()
        .setListTasks(ListTasks.newBuilder().setQueue(queue).setState(state).setLimit(1_000));
  }
}
