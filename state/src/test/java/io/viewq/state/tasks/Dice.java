package io.viewq.state.tasks;

import java.util.List;
import java.util.SplittableRandom;

/** The draws of one seed. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean chance(int percent) {
    return below(100) < percent;
  }

  void sometimes(int percent, Runnable action) {
    if (chance(percent)) {
      action.run();
    }
  }

  int oneOf(int... choices) {
    return choices[below(choices.length)];
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }
}
