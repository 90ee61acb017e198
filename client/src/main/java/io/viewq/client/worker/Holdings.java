package io.viewq.client.worker;

import io.viewq.client.Call;
import io.viewq.client.Session;
import io.viewq.protocol.wire.ClaimedTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the cluster says that a worker holds. */
final class Holdings {
  final Session session;
  final List<HeldTask> tasks = new ArrayList<>();

  private Holdings(Session session) {
    this.session = session;
  }

  /** Blocks. It runs the opening if it is given no session. */
  static Holdings read(Plan plan, @Nullable Session open, Call<Session> opening) {
    Holdings found = new Holdings(open != null ? open : opening.run());
    Map<String, Long> leases = new HashMap<>();
    for (ClaimedTask task :
        open != null ? plan.zone.heldBy(plan.name).run() : found.session.held()) {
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
