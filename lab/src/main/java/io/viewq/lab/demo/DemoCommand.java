package io.viewq.lab.demo;

import io.viewq.admin.ExitCode;
import io.viewq.admin.local.Inspector;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.lab.link.Connector;
import io.viewq.lab.link.NativeConnector;
import io.viewq.lab.load.Exchange;
import io.viewq.lab.load.Fleet;
import io.viewq.lab.load.Verdict;
import io.viewq.lab.load.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code viewq demo}. */
@Command(
    name = "demo",
    description = "Kills a server of a temporary cluster under load, and checks every answer.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class DemoCommand implements Callable<Integer> {
  private static final LocalCluster.Shape SHAPE = new LocalCluster.Shape(5, 16);
  private static final Workload WORKLOAD =
      new Workload(
          Workload.DEFAULT_SITE,
          /* devices= */ 200,
          /* zones= */ 32,
          /* queues= */ 1,
          /* skew= */ 1,
          /* payloadBytes= */ 200,
          /* backlog= */ 1_000,
          new Workload.Mix(/* locked= */ 0.1, /* requeued= */ 0.1, /* withNext= */ 0.25));
  private static final Duration BEFORE_KILL = Duration.ofSeconds(2);
  private static final Duration AFTER_RETURN = Duration.ofSeconds(1);
  // The demo must end within a minute on two cores, even if its last round is a slow one.
  private static final Duration ROUNDS_END_BY = Duration.ofSeconds(45);
  // Leaves a two-core machine the time to start a JVM.
  private static final int STEADY_RATE = 200;
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Narrator narrator = new Narrator(spec.commandLine().getOut());
    narrator.step(
        "Starting %d server processes, with %d groups replicated on all of them."
            .formatted(SHAPE.nodes(), SHAPE.groups()));
    Verdict verdict;
    try (LocalCluster cluster =
        LocalCluster.temporary(Launcher.current().shortLived(), LocalCluster.SCRATCH, SHAPE)) {
      cluster.start();
      try (Connector connector =
          new NativeConnector(
              cluster.config().nodes(),
              cluster.credentials(),
              WORKLOAD.devices(),
              /* clients= */ 1,
              /* threads= */ 1)) {
        verdict = play(cluster, new Fleet(WORKLOAD, connector, PATIENCE), narrator);
      }
      cluster.requireRunning();
    }
    narrator.step("Stopped the servers and deleted their data.");
    return (verdict.passed() ? ExitCode.OK : ExitCode.FAILED).number();
  }

  private static Verdict play(LocalCluster cluster, Fleet fleet, Narrator narrator)
      throws IOException, InterruptedException {
    KillObserver onlooker = new KillObserver(WORKLOAD.devices());
    // Whether a kill finds operations on both sides of being ordered is down to chance.
    boolean sawReplay = false;
    boolean sawRetry = false;
    Duration nextRoundEnd;
    do {
      Duration start = narrator.elapsed();
      Failover failover = killUnderLoad(cluster, fleet, onlooker, narrator);
      sawReplay |= !failover.replayed().isEmpty();
      sawRetry |= !failover.retried().isEmpty();
      Duration end = narrator.elapsed();
      nextRoundEnd = end.plus(end.minus(start));
    } while (!(sawReplay && sawRetry) && nextRoundEnd.compareTo(ROUNDS_END_BY) < 0);

    fleet.drain();
    Verdict verdict = fleet.audit();
    narrator.verdict(verdict, onlooker.operations(), onlooker.longestWaitNanos());
    return verdict;
  }

  private static Failover killUnderLoad(
      LocalCluster cluster, Fleet fleet, KillObserver onlooker, Narrator narrator)
      throws IOException, InterruptedException {
    // Each device always has an operation in flight, so the kill is sure to interrupt some.
    Fleet.Load rush = fleet.saturate(onlooker);
    narrator.step(
        "%d devices in %d zones enqueue, claim, complete and requeue tasks, flat out."
            .formatted(WORKLOAD.devices(), WORKLOAD.zones()));
    Thread.sleep(BEFORE_KILL);
    LocalNode victim = cluster.busiestSequencer(fleet.devicesByZone());
    Failover failover = kill(cluster, victim, onlooker, narrator);
    rush.stop();

    Fleet.Load steady = fleet.offer(STEADY_RATE, onlooker);
    narrator.step(
        "Restarting %s, while the devices go on at %d operations a second."
            .formatted(victim.name(), STEADY_RATE));
    cluster.start();
    narrator.step("%s has caught up, and votes again in every group.".formatted(victim.name()));
    Thread.sleep(AFTER_RETURN);
    steady.stop();
    return failover;
  }

  private static Failover kill(
      LocalCluster cluster, LocalNode victim, KillObserver onlooker, Narrator narrator)
      throws InterruptedException {
    Map<Integer, Inspector.View> views = cluster.inspector().views();
    onlooker.kill(victim);
    narrator.step(
        "kill -9 %d: that was %s, the busiest sequencer.".formatted(victim.pid(), victim.name()));
    List<Exchange> inFlight = onlooker.awaitInFlight(PATIENCE);
    Failover failover = Failover.of(cluster, victim.name(), views, inFlight);
    narrator.failover(victim.name(), failover);
    return failover;
  }
}
