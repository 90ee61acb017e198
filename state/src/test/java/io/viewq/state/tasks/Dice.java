package io.viewq.state.tasks;

import java.util.List;
import java.util.SplittableRandom;

/** The draws of one seed. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  public boolean chance(int percent) {
    return below(100) < percent;
  }

  public void sometimes(int percent, Runnable action) {
    if (chance(percent)) {
      action.run();
    }
  }

  public int oneOf(int... choices) {
    return choices[below(choices.length)];
  }

  public <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }
}
