package io.viewq.group.detector;

/**
 * What a node says about itself in each heartbeat.
 *
 * @param stuck its disk, or a thread that orders or applies, has work and makes no progress
 * @param diskLow it is short of disk space
 */
public record Health(boolean stuck, boolean diskLow) {
  public static final Health GOOD = new Health(false, false);
}
