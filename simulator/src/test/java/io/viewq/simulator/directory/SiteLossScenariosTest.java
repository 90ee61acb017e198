package io.viewq.simulator.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.simulator.Outcome;
import io.viewq.simulator.core.Trace;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The first seeds that lose a site. They stand here so that planted bugs meet them too. */
final class SiteLossScenariosTest {
  @Test
  void lostSitesAreRestoredOrRemoved() {
    Set<String> reached = new TreeSet<>();
    for (int i = 0; i < 8; i++) {
      Outcome outcome = Outcome.of(Outcome.FIRST_SEED_WITH_SITE_LOSS + i, Trace.Printing.NONE);
      if (outcome.failure() != null) {
        throw new AssertionError("replay with: " + outcome.replayCommand(), outcome.failure());
      }
      reached.addAll(outcome.reached().keySet());
    }
    assertThat(reached).contains("ReplaceSite made", "RemoveSite made", "task outlived a site");
  }
}
