package io.viewq.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacingTest {
  @Test
  void theHedgeDelayIgnoresOneOutlierButLearnsASlowNetwork() {
    HedgeDelay delay = new HedgeDelay(50);
    delay.onAnswerAfter(5_000);
    assertThat(delay.millis()).isBetween(50L, 60L);
    for (int i = 0; i < 10; i++) {
      delay.onAnswerAfter(600);
    }
    assertThat(delay.millis()).isGreaterThan(600);
  }

  @Test
  void theBudgetRunsOutAndTimeRefillsIt() {
    RetryBudget budget = new RetryBudget();
    assertThat(spendAll(budget, 0, 1)).isEqualTo(10);
    assertThat(spendAll(budget, 500, 1)).isEqualTo(5);
    assertThat(spendAll(budget, 60_000, 3_000)).isEqualTo(3_000);
  }

  private static int spendAll(RetryBudget budget, long now, int pending) {
    int spent = 0;
    while (budget.trySpend(now, pending)) {
      spent++;
    }
    return spent;
  }
}
