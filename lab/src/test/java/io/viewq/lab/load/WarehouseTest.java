package io.viewq.lab.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.viewq.lab.check.Violation;
import io.viewq.lab.check.Violation.Kind;
import io.viewq.lab.link.Operation;
import io.viewq.lab.link.Operation.Verb;
import io.viewq.lab.load.ModelCluster.Fault;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class WarehouseTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int OPERATIONS = 30_000;

  private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();

  @Test
  void hasTheMixThatItPromises() throws Exception {
    try (ModelCluster cluster = new ModelCluster(Fault.NONE)) {
      assertThat(work(cluster, workload(100, 30_000)).complaints()).isEmpty();
    }

    List<Operation> all = exchanges.stream().map(Exchange::operation).toList();
    assertThat(all.stream().map(Operation::verb).distinct())
        .hasSameElementsAs(EnumSet.complementOf(EnumSet.of(Verb.EXTEND)));
    assertShare(all, Operation.ById.class::isInstance, 0.02, 0.006);
    assertShare(of(Verb.CLAIM), claim -> claim.claim().longestWait().isPositive(), 0.5, 0.05);
    assertShare(of(Verb.COMPLETE), complete -> complete.claim() != null, 1 / 3.0, 0.05);
    List<Operation.NewTask> tasks =
        of(Verb.ENQUEUE).stream().map(e -> ((Operation.Enqueue) e).tasks().getFirst()).toList();
    assertShare(
        tasks, task -> task.id().matches("\\w{8}-\\w{4}-4\\w{3}-\\w{4}-\\w{12}"), 0.5, 0.05);
    assertShare(tasks, task -> task.lock() != null, 0.3, 0.05);
    assertThat(tasks.stream().map(Operation.NewTask::priority)).containsOnly(0L, 1L, 2L, 3L, 4L);
    Map<String, Long> tasksByPallet =
        tasks.stream()
            .filter(task -> task.lock() != null)
            .collect(groupingBy(Operation.NewTask::lock, counting()));
    assertShare(tasksByPallet.values(), count -> count == 1, 6 / 7.0, 0.05);
  }

  @Test
  void theFloorAddsRenewalsAndTags() throws Exception {
    try (ModelCluster cluster = new ModelCluster(Fault.NONE)) {
      assertThat(work(cluster, workload(Profile.FLOOR, 100, 3_000)).complaints()).isEmpty();
    }

    assertThat(of(Verb.EXTEND)).hasSizeGreaterThan(of(Verb.COMPLETE).size() / 4);
    assertThat(of(Verb.ENQUEUE))
        .allMatch(it -> ((Operation.Enqueue) it).tasks().getFirst().tag() != null);
  }

  @Test
  void timesAParkedDeviceFromWhenItsTaskWasDue() throws Exception {
    try (ModelCluster cluster = new ModelCluster(Fault.NONE)) {
      work(cluster, workload(100, 100));
    }

    List<Exchange> wakeUps =
        exchanges.stream().filter(e -> e.operation().verb() == Verb.WAKE_UP).toList();
    assertThat(wakeUps).isNotEmpty().allMatch(wakeUp -> wakeUp.device() >= 90);
    for (Exchange wakeUp : wakeUps) {
      String id = wakeUp.answer().tasks().getFirst().id();
      Exchange fed =
          exchanges.stream()
              .filter(
                  e ->
                      e.operation() instanceof Operation.Enqueue(_, var tasks)
                          && e.zone().equals(wakeUp.zone())
                          && tasks.getFirst().id().equals(id))
              .findAny()
              .orElseThrow();
      assertThat(wakeUp.dueNanos())
          .isBetween(fed.dueNanos(), Math.max(fed.dueNanos(), wakeUp.sentNanos()));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "IGNORES_LOCKS, LOCK_HELD_TWICE",
    "IGNORES_PRIORITIES, CLAIMED_OUT_OF_ORDER",
    "IGNORES_CANCELS, CLAIMED_AFTER_COMPLETION",
    "IGNORES_UPDATES, DAMAGED_TASK",
    "FINDS_NO_IDS, LOST_TASK"
  })
  void findsAFault(Fault fault, Kind expected) throws Exception {
    try (ModelCluster cluster = new ModelCluster(fault)) {
      assertThat(work(cluster, workload(100, 6_000)).examples())
          .extracting(Violation::kind)
          .contains(expected);
    }
  }

  @Test
  void findsParkedDevicesThatAreNeverWoken() throws Exception {
    try (ModelCluster cluster = new ModelCluster(Fault.WAKES_NOBODY)) {
      Fleet fleet = new Fleet(workload(100, 0), cluster, Duration.ofSeconds(1));
      fleet.saturate(_ -> {}).stop();
      assertThat(fleet.audit().examples()).extracting(Violation::kind).contains(Kind.UNANSWERED);
    }
  }

  /** A backlog of 60 makes cancels and updates race with claims and requeues. */
  @ParameterizedTest
  @CsvSource({"60", "30000"})
  void usesABacklogAgainWithOtherDevicesAndAfterARunThatBrokeOff(int backlog) throws Exception {
    try (ModelCluster cluster = new ModelCluster(Fault.NONE)) {
      Verdict first = work(cluster, workload(100, backlog));
      assertThat(first.tasks().held()).isZero();
      Fleet brokenOff = new Fleet(workload(30, backlog), cluster, PATIENCE);
      saturate(brokenOff);
      Verdict second = brokenOff.audit();

      Verdict third = work(cluster, workload(60, backlog));

      assertThat(List.of(first, second, third)).flatMap(Verdict::complaints).isEmpty();
      assertThat(third.tasks().completed()).isGreaterThan(2L * OPERATIONS / 3);
      assertThat(third.tasks().ready()).isBetween(backlog - 10L, backlog + 400L);
    }
  }

  @ParameterizedTest
  @CsvSource({"FINDS_NO_IDS", "FINDS_NO_TASK_TO_CLAIM"})
  void findsTasksMissingFromABacklogThatItUsesAgain(Fault fault) throws Exception {
    try (ModelCluster cluster = new ModelCluster(Fault.NONE)) {
      work(cluster, workload(20, 30_000));
      cluster.develop(fault);

      assertThat(work(cluster, workload(20, 30_000)).examples())
          .extracting(Violation::kind)
          .contains(Kind.LOST_TASK);
    }
  }

  @Test
  void refusesABacklogThatIsNotWhole() throws Exception {
    try (ModelCluster cluster = new ModelCluster(Fault.NONE)) {
      var _ = new Fleet(workload(20, 1_000), cluster, PATIENCE);

      assertThatThrownBy(() -> new Fleet(workload(20, 9_000), cluster, PATIENCE))
          .hasMessageContaining("its loading broke off");
    }
  }

  private static Workload workload(int devices, long backlog) {
    return workload(Profile.WAREHOUSE, devices, backlog);
  }

  private static Workload workload(Profile profile, int devices, long backlog) {
    Workload.Mix mix = new Workload.Mix(0.3, 0.05, 1 / 3.0);
    return new Workload(profile, "fleet", devices, 2, 3, 1, 20, backlog, "kept", mix);
  }

  private Verdict work(ModelCluster cluster, Workload workload) throws Exception {
    Fleet fleet = new Fleet(workload, cluster, PATIENCE);
    saturate(fleet);
    fleet.leaveBacklog();
    return fleet.audit();
  }

  private void saturate(Fleet fleet) throws InterruptedException {
    CountDownLatch operations = new CountDownLatch(OPERATIONS);
    Fleet.Load load =
        fleet.saturate(
            exchange -> {
              exchanges.add(exchange);
              operations.countDown();
            });
    operations.await();
    load.stop();
  }

  private List<Operation> of(Verb verb) {
    return exchanges.stream().map(Exchange::operation).filter(o -> o.verb() == verb).toList();
  }

  private static <T> void assertShare(
      Collection<T> all, Predicate<T> test, double expected, double tolerance) {
    assertThat((double) all.stream().filter(test).count() / all.size())
        .isCloseTo(expected, within(tolerance));
  }
}
