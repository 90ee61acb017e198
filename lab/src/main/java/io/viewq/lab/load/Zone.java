package io.viewq.lab.load;

import io.viewq.lab.check.Ledger;
import java.util.List;

/** A zone's share of a workload, with the queues that hold its backlog. */
record Zone(ZoneShare share, Ledger ledger, List<String> queues, Trickle trickle) {
  String name() {
    return share.zone();
  }

  long backlogOf(int queue) {
    return (share.backlog() + queue) / queues.size();
  }
}
