package io.viewq.node.host;

import io.viewq.group.Status;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says what groups are waiting for, once they have waited for a while, in a few lines. */
final class WaitLog {
  private static final Logger LOG = LoggerFactory.getLogger(WaitLog.class);

  static final int PERIOD_MILLIS = 2_000;
  private static final int CHECKS_PER_REPORT = 5;

  private final List<HostedGroup> groups;
  private final BitSet waitedLastTime = new BitSet();
  private int checksWithWaits;

  WaitLog(List<HostedGroup> groups) {
    this.groups = groups;
  }

  /** For the ordering thread. */
  void check() {
    Map<String, List<Integer>> byCause = new TreeMap<>();
    BitSet waitedBefore = (BitSet) waitedLastTime.clone();
    waitedLastTime.clear();
    for (HostedGroup group : groups) {
      Status status = group.replica().peek().status();
      if (!status.ready() && waitedBefore.get(group.number())) {
        byCause.computeIfAbsent(status.waitingFor(), _ -> new ArrayList<>()).add(group.number());
      }
      waitedLastTime.set(group.number(), !status.ready());
    }
    if (!byCause.isEmpty()) {
      if (checksWithWaits++ % CHECKS_PER_REPORT == 0) {
        byCause.forEach((cause, numbers) -> LOG.warn("groups {} wait for {}", numbers, cause));
      }
    } else if (checksWithWaits > 0 && waitedLastTime.isEmpty()) {
      checksWithWaits = 0;
      LOG.info("all groups are ready");
    }
  }
}
