package io.viewq.lab.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.lab.link.HttpConnection.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The recipe's own test has the same figures. */
class RecipeTimesTest {
  private static final Request REQUEST = Request.get("/");

  private final RecipeTimes times = new RecipeTimes();

  @Test
  void thePatienceFollowsTheAnswers() {
    assertThat(patienceAfter(0, 0)).isEqualTo(100);
    assertThat(patienceAfter(1, 5_000)).as("one failover says little").isEqualTo(200);
    assertThat(patienceAfter(3, 400)).isEqualTo(800);
    assertThat(patienceAfter(3, 5_000)).isEqualTo(2_000);
    assertThat(times.dialAfter(0)).isBetween(Duration.ofSeconds(4), Duration.ofSeconds(8));
    assertThat(patienceAfter(11, 10)).isEqualTo(100);
    assertThat(times.dialAfter(0)).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(2));
    assertThat(times.dialAfter(9)).isBetween(Duration.ofSeconds(4), Duration.ofSeconds(8));
  }

  private long patienceAfter(int answers, long tookMillis) {
    for (int i = 0; i < answers; i++) {
      times.noteAnswer(REQUEST, Duration.ofMillis(tookMillis));
    }
    return times.lateAfter(REQUEST, 0).toMillis();
  }
}
