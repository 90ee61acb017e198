package io.viewq.simulator.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Seeded chance. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns independent dice, so that one part's draws do not shift another's. */
  public Dice fork() {
    return new Dice(random.nextLong());
  }

  public RandomGenerator generator() {
    return random;
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Draws evenly, both ends included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** Draws so that each order of magnitude is as likely as any other; {@code least} is positive. */
  public int spread(int least, int most) {
    return (int) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  /** Returns 0 in half of all draws, and otherwise a probability up to {@code most}. */
  public double rate(double most) {
    return random.nextBoolean() ? 0 : most * spread(10, 1_000) / 1_000;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Picks that many different choices. */
  public <T> List<T> pick(int count, List<T> choices) {
    List<T> shuffled = new ArrayList<>(choices);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }
}
