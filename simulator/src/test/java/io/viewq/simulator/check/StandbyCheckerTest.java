package io.viewq.simulator.check;

import static io.viewq.simulator.check.Forgery.A;
import static io.viewq.simulator.check.Forgery.D;

import io.viewq.group.Checkpoint;
import io.viewq.simulator.observe.Observation.CopyClaims;
import io.viewq.simulator.observe.Observation.CopyReached;
import io.viewq.simulator.observe.Observation.CopyReached.By;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** D has a copy of the group, which it has taken after the first view. */
final class StandbyCheckerTest {
  private final Forgery run = new Forgery(StandbyChecker::new);
  private final Checkpoint first = run.history.reachedBy(A);

  @BeforeEach
  void copy() {
    run.see(new CopyReached(D, By.SNAPSHOT, first));
  }

  @Test
  void aCopyHoldsOnlyWhatWasDelivered() {
    deliver();
    run.assertBreaks("never delivered", () -> take(2, /* digest= */ 1));
  }

  @Test
  void oneThatIsAheadIsJudgedOnceTheGroupGetsThere() {
    take(2, /* digest= */ 1);
    deliver();
    run.assertBreaks("never delivered", this::deliver);
  }

  @Test
  void orAtTheEndIfTheGroupNeverDoes() {
    take(2, /* digest= */ 0);
    run.assertBreaks("never delivered", run::finish);
  }

  @Test
  void itSkipsNoEntry() {
    deliver();
    deliver();
    run.assertBreaks("skipped", () -> take(3, /* digest= */ 0));
  }

  @Test
  void itsLagIsNoShorterThanTheAgeOfWhatItLacks() {
    deliver();
    run.nowMillis = 60_000;
    run.see(new CopyClaims(D, /* index= */ 1, /* lagMillis= */ 60_000, /* isFaulty= */ false));
    run.assertBreaks(
        "understates", () -> run.see(new CopyClaims(D, 1, 50_000, /* isFaulty= */ false)));
  }

  @Test
  void itsDigestsAgree() {
    run.assertBreaks(
        "digests differ", () -> run.see(new CopyClaims(D, 1, 0, /* isFaulty= */ true)));
  }

  private void deliver() {
    run.deliver(A, run.multicast(A));
  }

  private void take(long index, long digest) {
    run.see(new CopyReached(D, By.ENTRY, new Checkpoint(index, index, 0, digest, first.views())));
  }
}
