package io.viewq.api.connection;

import com.sun.management.UnixOperatingSystemMXBean;
import io.viewq.cluster.config.MemoryPlan;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * What clients may take up on one node.
 *
 * @param connections on both ports together; see {@link Seats} for one more
 * @param bufferedBytes of unfinished requests and unsent replies, over all connections; beyond it,
 *     the largest are refused
 * @param replyBytes of replies that wait to be encoded; beyond it, an error takes their place
 * @param patience how long one request may take to arrive, and a client to read on
 * @param handshakes TLS handshakes in progress; beyond it, the oldest is closed
 * @param handshakePatience how long one may take
 * @param requestsInFlight on one native connection; beyond it, the node stops reading
 * @param waitingClaims on one native connection; one more is refused as overloaded
 */
public record PortLimits(
    int connections,
    long bufferedBytes,
    long replyBytes,
    Duration patience,
    int handshakes,
    Duration handshakePatience,
    int requestsInFlight,
    int waitingClaims) {

  private static final int MAX_CONNECTIONS = 100_000;

  /** For the log, the peers and the JVM itself. */
  private static final int OWN_FILES = 512;

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int HANDSHAKES = 16_384;
  private static final Duration HANDSHAKE_PATIENCE = Duration.ofSeconds(10);
  private static final int REQUESTS_IN_FLIGHT = 16_384;
  private static final int WAITING_CLAIMS = 65_536;

  /**
   * Returns how long the node may take over one request of a backup: less than the command waits.
   */
  public Duration backupPatience() {
    return patience.dividedBy(5);
  }

  /** Returns limits that leave files and memory for the log, the store and the peers. */
  public static PortLimits standard() {
    long files =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    long kept = Math.max(files / 8, files / 16 + OWN_FILES); // The store may take a sixteenth.
    MemoryPlan memory = MemoryPlan.ofThisProcess();
    long connections = Math.min(MAX_CONNECTIONS, memory.connections());
    return new PortLimits(
        (int) Math.min(connections, Math.max(files / 4, files - kept)),
        memory.socketBytes(),
        memory.replyBytes(),
        PATIENCE,
        HANDSHAKES,
        HANDSHAKE_PATIENCE,
        REQUESTS_IN_FLIGHT,
        WAITING_CLAIMS);
  }
}
