package io.viewq.simulator.observe;

/**
 * The label that the simulator puts on each multicast.
 *
 * @param life numbers the starts of all replicas in a run
 * @param sequence counts that life's multicasts from 1
 */
public record MessageId(int life, int sequence) {
  @Override
  public String toString() {
    return life + "#" + sequence;
  }
}
