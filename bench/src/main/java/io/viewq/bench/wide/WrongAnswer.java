package io.viewq.bench.wide;

/** The cluster answered otherwise than it should. It ends the trial. */
final class WrongAnswer extends RuntimeException {
  private static final long serialVersionUID = 1;

  WrongAnswer(String message) {
    super(message);
  }

  static void unless(boolean holds, String expectation) {
    if (!holds) {
      throw new WrongAnswer("it is not true that " + expectation);
    }
  }
}
