package io.viewq.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MeterTest {
  @Test
  void chargesCpuTimeToTheKindOfThreadThatUsedIt() throws Exception {
    Meter meter = new Meter("n1", ProcessHandle.current().pid());
    FutureTask<List<Meter.Cost>> burn =
        new FutureTask<>(
            () -> {
              while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < 200_000_000) {
                Thread.onSpinWait();
              }
              return Meter.costs(List.of(meter));
            });
    Thread.ofPlatform().name("a (b) c-2-11").start(burn);

    Meter.Cost cost = burn.get().getFirst();

    assertThat(cost.coresByThread().get("a (b) c") * cost.seconds()).isBetween(0.17, 0.5);
    assertThat(cost.kernelCoresByThread().get("a (b) c"))
        .isLessThanOrEqualTo(cost.coresByThread().get("a (b) c"));
    assertThat(cost.queuedThreads()).isNotNegative();
    assertThat(cost.residentBytes()).isGreaterThan(10 << 20);
  }

  @Test
  void chargesSmallAppendsForTheirBlocksAndSocketsForNothing() {
    assertThat(new Counters(0, 0, 0, 100, 50_000, 100 << 21, 0).writtenBytes()).isEqualTo(459_600);
    assertThat(new Counters(0, 0, 0, 100, 50_000, 0, 0).writtenBytes()).isZero();
  }

  @Test
  void takesTheThreadsOfTheJvmTogether() {
    assertThat(Stream.of("ZWorkerYoung#3", "ZDirector", "C2 CompilerThre", "rocksdb:low"))
        .map(Meter::kindOf)
        .containsExactly("collector", "collector", "compiler", "rocksdb:low");
  }

  @Test
  void leavesOutAProcessThatHasEnded() throws Exception {
    Process process = new ProcessBuilder("cat").start();
    Meter meter = new Meter("n1", process.pid());
    process.destroyForcibly().waitFor();

    assertThat(Meter.costs(List.of(meter))).isEmpty();
  }
}
