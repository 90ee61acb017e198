package io.viewq.server.peer;

import io.viewq.group.NodeId;
import java.util.HashMap;
import java.util.Map;

/** How long a dial waits for each peer's host: briefly, unless that has shown itself to be far. */
final class ConnectPatience {
  /** A call that has been given up rings on for this long, to learn whether its host is far. */
  static final int LONGEST_MILLIS = 2_000;

  /** Shorter than the kernel's wait before it repeats a lost SYN, which then doubles each time. */
  private static final int USUAL_MILLIS = 500;

  /** Of the hosts that took over half of the usual patience. */
  private final Map<NodeId, Long> slowConnectMillis = new HashMap<>();

  /** One slow connection vouches for one more dial, so a host that has gone is not waited for. */
  long takeMillisFor(NodeId peer) {
    Long tookMillis = slowConnectMillis.remove(peer);
    return tookMillis == null ? USUAL_MILLIS : Math.min(2 * tookMillis, LONGEST_MILLIS);
  }

  void connected(NodeId peer, long tookMillis) {
    if (2 * tookMillis > USUAL_MILLIS) {
      slowConnectMillis.put(peer, tookMillis);
    } else {
      slowConnectMillis.remove(peer);
    }
  }
}
