package io.viewq.simulator.clients;

import io.viewq.simulator.core.Dice;

/**
 * How a run's clients behave.
 *
 * @param patienceMillis how long a client waits for a reply before it tries elsewhere
 * @param lossRate of requests, and of replies
 * @param strayRate of requests that arrive seconds late
 * @param hedgeRate of copies that are left running when the next is sent
 * @param resolveRate of retries that ask for the outcome instead
 * @param resendRate of decided operations that are sent again, up to well after the retry window
 */
public record Habits(
    int patienceMillis,
    double lossRate,
    double strayRate,
    double hedgeRate,
    double resolveRate,
    double resendRate) {

  /** Retries when it must, and does nothing else. */
  public static final Habits PLAIN = new Habits(1_000, 0, 0, 0, 0, 0);

  public static Habits draw(Dice dice) {
    return new Habits(
        dice.spread(30, 2_000),
        dice.rate(0.1),
        dice.rate(0.05),
        dice.chance(0.5) ? 1 : dice.rate(1),
        dice.rate(0.5),
        0.02 + dice.rate(0.3));
  }
}
