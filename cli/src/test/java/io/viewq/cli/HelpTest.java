package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HelpTest {
  @Test
  void commandsAreListedByTopic() {
    assertThat(run("--help").out())
        .containsSubsequence("Look after it:", "can-stop", "Change tasks:");
    assertThat(run("cluster", "--help").out()).contains("rebalance").doesNotContain("Try it:");
  }

  @Test
  void withoutTheLabItsCommandsSayHowToAddIt() {
    CommandTest.Outcome outcome = run("bench", "--rate", "5");

    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.err()).hasLineCount(1).contains("'bench' is in the lab", "viewq-lab-");
  }

  @Test
  void completionOffersWhatTheOptionsTake() {
    assertThat(run("completion").out())
        .contains("\"hold\" \"requeue\"")
        .doesNotContain("UNRECOGNIZED");
  }
}
