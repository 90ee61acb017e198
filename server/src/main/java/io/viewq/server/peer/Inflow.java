package io.viewq.server.peer;

import io.viewq.group.detector.LinkMeter;
import java.util.concurrent.atomic.AtomicLong;

/** What has come from one peer, for a {@link LinkMeter}. It is for any thread. */
public final class Inflow {

  final AtomicLong bytes = new AtomicLong();
  volatile long stampMillis = LinkMeter.NO_STAMP;
}
