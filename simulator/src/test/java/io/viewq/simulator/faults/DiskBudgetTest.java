package io.viewq.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DiskBudgetTest {
  private static DiskBudget budgetOf(int size) {
    return new DiskBudget(new Cluster(new World(1, Trace.Printing.NONE), Setup.plain(size)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void onlyAMinorityMayForget(int size) {
    DiskBudget budget = budgetOf(size);
    assertThat(Setup.plain(size).nodes().stream().filter(budget::spendOnLoss)).hasSize(size / 2);
  }

  @Test
  void onlyOneMayDeceive() {
    DiskBudget budget = budgetOf(5);
    assertThat(budget.spendOnDeceit(new NodeId(1))).isTrue();
    assertThat(budget.spendOnDeceit(new NodeId(2))).isFalse();
    assertThat(budget.spendOnLoss(new NodeId(3))).isTrue();
    assertThat(budget.spendOnLoss(new NodeId(2))).isFalse();
  }
}
