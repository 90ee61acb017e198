package io.viewq.group.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View;
import io.viewq.group.View.Cause;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RehearsalTest {

  @Test
  void itReachesEachKindOfTakeover() {
    assertThat(Rehearsal.play(new SplittableRandom(1)))
        .extracting(View::cause)
        .containsSubsequence(Cause.FOUNDED, Cause.FAILOVER, Cause.FAILOVER, Cause.HANDOVER);
  }
}
