package io.viewq.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.lab.check.Violation;
import io.viewq.lab.check.Violation.Kind;
import io.viewq.lab.load.ModelCluster.Fault;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One zone, whose answers arrive on several threads at once. */
@Timeout(120)
class ManyThreadsTest {
  /** A backlog of 60 makes cancels and updates race with claims and requeues. */
  @ParameterizedTest
  @CsvSource({"SIMPLE, 60", "FLOOR, 60", "WAREHOUSE, 6000"})
  void findsNothingWrongWithACorrectCluster(Profile profile, int backlog) throws Exception {
    Verdict verdict = workAndDrain(profile, backlog, Fault.NONE);

    assertThat(verdict.complaints()).isEmpty();
    assertThat(verdict.tasks().completed()).isGreaterThan(backlog);
  }

  @ParameterizedTest
  @CsvSource({
    "SIMPLE, HIDES_A_TASK, LOST_TASK",
    "SIMPLE, FORGETS_A_TASK, MISCOUNTED",
    "SIMPLE, APPLIES_A_CLAIM_TWICE, MISCOUNTED",
    "SIMPLE, IGNORES_LOCKS, LOCK_HELD_TWICE",
    "SIMPLE, REFUSES_ONCE, REFUSED",
    "WAREHOUSE, IGNORES_PRIORITIES, CLAIMED_OUT_OF_ORDER",
    "WAREHOUSE, IGNORES_CANCELS, CLAIMED_AFTER_COMPLETION",
    "WAREHOUSE, IGNORES_UPDATES, DAMAGED_TASK",
    "WAREHOUSE, FINDS_NO_IDS, LOST_TASK"
  })
  void findsAFault(Profile profile, Fault fault, Kind expected) throws Exception {
    assertThat(workAndDrain(profile, 6_000, fault).examples())
        .extracting(Violation::kind)
        .contains(expected);
  }

  private static Verdict workAndDrain(Profile profile, int backlog, Fault fault) throws Exception {
    Workload workload =
        new Workload(
            profile, "fleet", 100, 1, 2, 0, 50, backlog, null, new Workload.Mix(0.3, 0.2, 0.5));
    try (ExecutorService receivers = Executors.newFixedThreadPool(4);
        ModelCluster cluster = new ModelCluster(fault, receivers)) {
      Fleet fleet = new Fleet(workload, cluster, Duration.ofSeconds(30));
      CountDownLatch operations = new CountDownLatch(30_000);
      Fleet.Load load = fleet.saturate(_ -> operations.countDown());
      operations.await();
      load.stop();
      fleet.drain();
      return fleet.audit();
    }
  }
}
