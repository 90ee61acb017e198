package io.viewq.node.peer;

import io.viewq.cluster.config.ClusterConfig;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * How long a dial waits for each address: briefly, unless that has shown itself to be far. A name's
 * addresses are dialled in turn, so a dead one would use up a patience that they shared.
 */
final class ConnectPatience {
  /** A call that has been given up rings on for this long, to learn whether its host is far. */
  static final int LONGEST_MILLIS = 2_000;

  /** Shorter than the kernel's wait before it repeats a lost SYN, which then doubles each time. */
  private static final int USUAL_MILLIS = 500;

  /** Of the hosts that took over half of the usual patience. */
  private final SequencedMap<InetSocketAddress, Long> slowConnectMillis = new LinkedHashMap<>();

  /** One slow connection vouches for one more dial, so a host that has gone is not waited for. */
  long takeMillisFor(InetSocketAddress address) {
    Long tookMillis = slowConnectMillis.remove(address);
    return tookMillis == null ? USUAL_MILLIS : Math.min(2 * tookMillis, LONGEST_MILLIS);
  }

  void connected(InetSocketAddress address, long tookMillis) {
    if (2 * tookMillis > USUAL_MILLIS) {
      slowConnectMillis.put(address, tookMillis);
      if (slowConnectMillis.size() > ClusterConfig.MAX_NODES) {
        slowConnectMillis.pollFirstEntry();
      }
    } else {
      slowConnectMillis.remove(address);
    }
  }
}
