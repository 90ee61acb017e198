package io.viewq.client.worker;

import io.viewq.client.Session;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the cluster says that a worker holds. */
final class Holdings {
  final Session session;
  final boolean isNew;
  final boolean isTruncated;
  final List<HeldTask> tasks = new ArrayList<>();

  private Holdings(Session session, boolean isNew, boolean isTruncated) {
    this.session = session;
    this.isNew = isNew;
    this.isTruncated = isTruncated;
  }

  /** Blocks. A new session has brought the list with it. */
  static Holdings read(Plan plan, Session session, boolean isNew) {
    if (isNew) {
      return new Holdings(session, isNew, session.isHeldTruncated()).with(session.held(), plan);
    }
    WorkerInfo worker = plan.zone.heldBy(plan.name).wholeReply().run().getWorker();
    return new Holdings(session, isNew, worker.getHeldTruncated()).with(worker.getHeldList(), plan);
  }

  private Holdings with(List<ClaimedTask> held, Plan plan) {
    Map<String, Long> leases = new HashMap<>();
    for (ClaimedTask task : held) {
      // A held task has only what remains of its lease.
      long lease =
          plan.claim.hasLeaseMs()
              ? plan.claim.getLeaseMs()
              : leases.computeIfAbsent(
                  task.getQueue(),
                  queue -> plan.zone.queue(queue).run().getSettings().getLeaseMs());
      tasks.add(new HeldTask(task, lease));
    }
    return this;
  }
}
