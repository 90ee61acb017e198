package io.viewq.client.engine;

import io.viewq.client.io.Connection;
import io.viewq.client.io.EventLoop;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a link's connections have failed since its node last answered. A <em>rejection</em> is a
 * failure in which one end did not accept the other's certificate, token or cluster.
 */
final class Setbacks {
  private static final long MIN_RECONNECT_MILLIS = 50;
  // Before any dialling. A token supplier may fail for a moment, as while its file is replaced.
  private static final int OWN_FAILURES = 3;

  private int failures;
  private long failedAt = Long.MIN_VALUE;
  private long reconnectAt;
  private @Nullable String lastCause;
  private int rejections;
  private long rejectedSince;
  private final Set<InetAddress> rejectingAddresses = new HashSet<>();
  private boolean isRejected;

  void onFailure(String cause) {
    forgetRejections();
    note(cause);
  }

  /** A name's addresses may be different nodes, so it takes a try of each, and half of them. */
  void onRejection(String cause, Connection rejected) {
    note(cause);
    rejectedSince = rejections++ == 0 ? failedAt : rejectedSince;
    InetAddress address = rejected.address();
    int addresses = rejected.addressCount();
    if (address != null && rejectingAddresses.size() < addresses) {
      rejectingAddresses.add(address);
    }
    isRejected =
        address == null
            ? rejections >= OWN_FAILURES
            : rejections >= addresses && 2 * rejectingAddresses.size() >= addresses;
  }

  void onAnswer() {
    if (lastCause != null) {
      failures = 0;
      failedAt = Long.MIN_VALUE;
      lastCause = null;
      forgetRejections();
    }
  }

  void forgetRejections() {
    rejections = 0;
    rejectingAddresses.clear();
    isRejected = false;
  }

  boolean isRejected() {
    return isRejected;
  }

  /** Returns how many of the latest failures were rejections. */
  int rejections() {
    return rejections;
  }

  /** Returns when the first of those was. */
  long rejectedSince() {
    return rejectedSince;
  }

  /** Null if there has been no failure. */
  @Nullable String lastCause() {
    return lastCause;
  }

  /** The least of all times if there has been no failure. */
  long failedAt() {
    return failedAt;
  }

  long reconnectAt() {
    return reconnectAt;
  }

  private void note(String cause) {
    lastCause = cause;
    failedAt = EventLoop.now();
    reconnectAt = failedAt + Backoff.millis(++failures, MIN_RECONNECT_MILLIS);
  }
}
