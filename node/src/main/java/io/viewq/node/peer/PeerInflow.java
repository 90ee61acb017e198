package io.viewq.node.peer;

import io.viewq.group.detector.LinkMeter;
import java.util.concurrent.atomic.AtomicLong;

/** What has come from one peer, on any link. It is for any thread. */
public final class PeerInflow {

  final AtomicLong bytes = new AtomicLong();
  volatile long stampMillis = LinkMeter.NO_STAMP;
}
