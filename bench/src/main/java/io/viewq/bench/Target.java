package io.viewq.bench;

import static io.viewq.bench.systems.Contender.JGROUPS;
import static io.viewq.bench.systems.Contender.NATS;
import static io.viewq.bench.systems.Contender.RABBITMQ;

import io.viewq.bench.load.Result;
import io.viewq.bench.systems.Contender;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * A figure, and how many times better than the best of some rivals viewq's should be.
 *
 * @param isCost whether less is better
 */
record Target(
    String name,
    Workload workload,
    ToDoubleFunction<Result> figure,
    boolean isCost,
    List<Contender> rivals,
    double factor) {

  static final List<Target> ALL =
      List.of(
          gain("operations a second, 64 queues", Workload.MANY_QUEUES, 5),
          gain("operations a second, one queue", Workload.ONE_QUEUE, 4),
          new Target(
              "server CPU-seconds per million",
              Workload.MANY_QUEUES,
              Result::cpuSecondsPerMillion,
              true,
              List.of(NATS),
              4),
          new Target(
              "claim p99 at 30,000 a second, ms",
              Workload.FIXED_RATE,
              Result::claimP99Millis,
              true,
              List.of(NATS, RABBITMQ, JGROUPS),
              2));

  private static Target gain(String name, Workload workload, double factor) {
    return new Target(name, workload, Result::operationsPerSecond, false, List.of(NATS), factor);
  }

  /** Returns how many times better the first figure is than the second. */
  double advantage(double ours, double theirs) {
    return isCost ? theirs / ours : ours / theirs;
  }
}
