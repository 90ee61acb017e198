package io.viewq.simulator.observe;

/**
 * The label that the simulator puts on each multicast.
 *
 * @param life numbers the starts of all replicas in a run
 * @param sequence counts that life's multicasts from 1
 */
public record MessageId(int life, int sequence) {
  /** Labels an {@link io.viewq.group.Application#firstMessage}, which has no place in a life. */
  public static MessageId firstOfEpoch(long nowMillis) {
    return new MessageId(0, Math.toIntExact(nowMillis));
  }

  public boolean isFirstOfEpoch() {
    return life == 0;
  }

  @Override
  public String toString() {
    return life + "#" + sequence;
  }
}
