package io.viewq.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.lab.check.Violation;
import io.viewq.lab.check.Violation.Kind;
import io.viewq.lab.link.Counts;
import io.viewq.lab.link.Operation.Verb;
import io.viewq.lab.load.ModelCluster.Fault;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class FleetTest {
  private static final Workload WORKLOAD =
      new Workload("fleet", 50, 5, 3, 1, 50, 300, new Workload.Mix(0.3, 0.2, 0.5));
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration SHORT_PATIENCE = Duration.ofSeconds(1);

  private final Set<Verb> verbs = ConcurrentHashMap.newKeySet();

  @Test
  void finishesEveryTaskOfACorrectCluster() throws Exception {
    Verdict verdict = workAndDrain(Fault.NONE, PATIENCE);

    assertThat(verdict.complaints()).isEmpty();
    assertThat(verdict.tasks()).isEqualTo(new Counts(0, 0, verdict.tasks().total(), 0, 0));
    assertThat(verdict.tasks().completed()).isGreaterThan(WORKLOAD.backlog());
    assertThat(verbs).containsOnly(Verb.ENQUEUE, Verb.CLAIM, Verb.COMPLETE, Verb.REQUEUE);
  }

  @ParameterizedTest
  @CsvSource({
    "HIDES_A_TASK, LOST_TASK",
    "FORGETS_A_TASK, MISCOUNTED",
    "APPLIES_A_CLAIM_TWICE, MISCOUNTED",
    "IGNORES_LOCKS, LOCK_HELD_TWICE",
    "REFUSES_ONCE, REFUSED"
  })
  void findsAFault(Fault fault, Kind expected) throws Exception {
    Verdict verdict = workAndDrain(fault, PATIENCE);

    assertThat(verdict.passed()).isFalse();
    assertThat(verdict.examples()).extracting(Violation::kind).contains(expected);
  }

  @Test
  void findsAnOperationLeftUnanswered() throws Exception {
    assertThat(workAndDrain(Fault.DROPS_AN_ANSWER, SHORT_PATIENCE).examples())
        .extracting(Violation::kind)
        .contains(Kind.UNANSWERED);
  }

  @Test
  void keepsItsScheduleThroughAStall() throws Exception {
    Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    long resumedNanos;
    try (ModelCluster cluster = new ModelCluster(Fault.NONE)) {
      Fleet fleet = new Fleet(WORKLOAD, cluster, PATIENCE);
      CompletableFuture<Void> resumed = new CompletableFuture<>();
      cluster.stallUntil(resumed);
      Fleet.Load load = fleet.offer(1_000, exchanges::add);
      Thread.sleep(300);
      resumedNanos = System.nanoTime();
      resumed.complete(null);
      load.stop();
      assertThat(fleet.audit().complaints()).isEmpty();
    }

    List<Long> due = exchanges.stream().map(Exchange::dueNanos).sorted().toList();
    assertThat(due).hasSizeGreaterThanOrEqualTo(300);
    for (int i = 0; i < due.size(); i++) {
      assertThat(due.get(i) - due.getFirst()).isEqualTo(i * 1_000_000L);
    }
    assertThat(exchanges).allMatch(e -> e.waitNanos() >= resumedNanos - e.dueNanos());
  }

  @Test
  void failsARateThatWasNotHeld() throws Exception {
    try (ModelCluster cluster = new ModelCluster(Fault.NONE)) {
      Fleet fleet = new Fleet(WORKLOAD, cluster, SHORT_PATIENCE);
      cluster.stallUntil(new CompletableFuture<>());
      Fleet.Load load = fleet.offer(10_000, _ -> {});
      Thread.sleep(20);
      load.stop();

      assertThat(fleet.audit().unsent()).isGreaterThanOrEqualTo(200 - WORKLOAD.devices());
    }
  }

  @Test
  void dealsDevicesByTheZipfLaw() {
    int[] devices =
        new Workload("fleet", 40_000, 256, 1, 1, 50, 0, WORKLOAD.mix())
            .devicesByZone().values().stream().mapToInt(Integer::intValue).toArray();

    assertThat(Arrays.stream(devices).sum()).isEqualTo(40_000);
    assertThat(devices[0] / (double) devices[9]).isBetween(9.9, 10.1);
  }

  private Verdict workAndDrain(Fault fault, Duration patience) throws Exception {
    try (ModelCluster cluster = new ModelCluster(fault)) {
      Fleet fleet = new Fleet(WORKLOAD, cluster, patience);
      CountDownLatch operations = new CountDownLatch(10_000);
      Fleet.Load load =
          fleet.saturate(
              exchange -> {
                verbs.add(exchange.operation().verb());
                operations.countDown();
              });
      operations.await();
      load.stop();
      fleet.drain();
      return fleet.audit();
    }
  }
}
