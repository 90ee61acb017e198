package io.viewq.client.worker;

import io.viewq.client.Session;
import io.viewq.protocol.wire.ClaimedTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the cluster says that a worker holds. */
final class Holdings {
  final Session session;
  final List<HeldTask> tasks = new ArrayList<>();

  private Holdings(Session session) {
    this.session = session;
  }

  /** Blocks. A new session has brought the list with it. */
  static Holdings read(Plan plan, Session session, boolean isNew) {
    Holdings found = new Holdings(session);
    Map<String, Long> leases = new HashMap<>();
    for (ClaimedTask task : isNew ? session.held() : plan.zone.heldBy(plan.name).run()) {
      // A held task has only what remains of its lease.
      long lease =
          plan.claim.hasLeaseMs()
              ? plan.claim.getLeaseMs()
              : leases.computeIfAbsent(
                  task.getQueue(),
                  queue -> plan.zone.queue(queue).run().getSettings().getLeaseMs());
      found.tasks.add(new HeldTask(task, lease));
    }
    return found;
  }
}
