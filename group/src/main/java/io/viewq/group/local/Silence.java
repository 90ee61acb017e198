package io.viewq.group.local;

import io.viewq.group.AwakeClock;
import io.viewq.group.NodeId;
import io.viewq.group.message.Flow;
import java.util.function.Supplier;

/**
 * How long a peer has failed to answer, without the time in which its link was {@linkplain
 * Flow#BEHIND behind}. One large message can fill a slow link for any time. To give up or to send
 * again meanwhile would only add to what the answer waits behind.
 *
 * <p>It looks at the link when it is asked, so ask it at each tick.
 */
public final class Silence {
  private final AwakeClock awake;
  private final Supplier<Flow> flow;
  private long countedTo;
  private long millis;

  /**
   * This counts only until the link moves again, or lost packets would add up in a long message.
   */
  private long stuckMillis;

  public Silence(Local local, NodeId peer) {
    this(local.awake(), () -> local.flowTo(peer));
  }

  /** For a wait whose peer changes. */
  public Silence(AwakeClock awake, Supplier<Flow> flow) {
    this.awake = awake;
    this.flow = flow;
    restart();
  }

  public void restart() {
    countedTo = awake.now();
    millis = 0;
    stuckMillis = 0;
  }

  public boolean exceeds(long limitMillis) {
    if (countedTo < awake.now()) {
      switch (flow.get()) {
        case CLEAR -> {
          millis += stuckMillis + awake.since(countedTo);
          stuckMillis = 0;
        }
        case BEHIND -> stuckMillis = 0;
        case STUCK -> stuckMillis += awake.since(countedTo);
      }
      countedTo = awake.now();
    }
    return millis + stuckMillis > limitMillis;
  }
}
