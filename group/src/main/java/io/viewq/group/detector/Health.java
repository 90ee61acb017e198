package io.viewq.group.detector;

/**
 * What a node says about itself in each heartbeat.
 *
 * @param stuck its disk, or a thread that orders or applies, has work and makes no progress
 * @param diskLow it is short of disk space
 * @param logCrowded its log is running out of room for what a replica needs to catch up
 * @param diskShortage how far it has gone into its disk's reserve, from 0 to 15
 * @param behind it applies or stores its groups' entries more slowly than they come
 * @param starved the host of its machine has lately withheld much of its processor time
 */
public record Health(
    boolean stuck,
    boolean diskLow,
    boolean logCrowded,
    int diskShortage,
    boolean behind,
    boolean starved) {
  public static final Health GOOD = new Health(false, false, false);

  /** Describes a node that keeps up, and has its disk's reserve left. */
  public Health(boolean stuck, boolean diskLow, boolean logCrowded) {
    this(stuck, diskLow, logCrowded, 0, false, false);
  }

  Health unstuck() {
    return new Health(false, diskLow, logCrowded, diskShortage, behind, starved);
  }
}
