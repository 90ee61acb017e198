package io.viewq.group.local;

import io.viewq.group.AwakeClock;
import io.viewq.group.NodeId;
import io.viewq.group.message.Transport;
import java.util.function.BooleanSupplier;

/**
 * How long a peer has failed to answer, without the time in which its link was {@linkplain
 * Transport#isBehind behind}. One large message can fill a slow link for any time. To give up or to
 * send again meanwhile would only add to what the answer waits behind.
 *
 * <p>It looks at the link when it is asked, so ask it at each tick.
 */
public final class Silence {
  private final AwakeClock awake;
  private final BooleanSupplier isExcused;
  private long countedTo;
  private long millis;

  public Silence(Local local, NodeId peer) {
    this(local, () -> local.isLinkBehind(peer));
  }

  /** For a wait whose peer changes. */
  public Silence(Local local, BooleanSupplier isExcused) {
    this.awake = local.awake();
    this.isExcused = isExcused;
    restart();
  }

  public void restart() {
    countedTo = awake.now();
    millis = 0;
  }

  public boolean exceeds(long limitMillis) {
    if (countedTo < awake.now()) {
      millis += isExcused.getAsBoolean() ? 0 : awake.since(countedTo);
      countedTo = awake.now();
    }
    return millis > limitMillis;
  }
}
