package io.viewq.fleet.load;

import io.viewq.fleet.check.Ledger;
import java.util.List;

/** A zone's share of a workload. */
record Zone(String name, Ledger ledger, List<String> queues, int devices) {}
