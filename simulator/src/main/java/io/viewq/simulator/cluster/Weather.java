package io.viewq.simulator.cluster;

import io.viewq.simulator.core.Dice;

/**
 * The share of messages to which the network does each of its harms.
 *
 * @param reorderRate of messages that are held for some milliseconds while others pass
 * @param strayRate of messages that are held for up to {@link #STRAY_MILLIS}
 */
public record Weather(double lossRate, double duplicateRate, double reorderRate, double strayRate) {
  public static final int STRAY_MILLIS = 12_000;
  public static final Weather FAIR = new Weather(0, 0, 0, 0);

  /** Draws rates of up to {@code worst}. */
  public static Weather draw(Dice dice, double worst) {
    return new Weather(dice.rate(worst), dice.rate(worst), dice.rate(worst), dice.rate(worst / 2));
  }
}
