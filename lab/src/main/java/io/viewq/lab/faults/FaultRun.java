package io.viewq.lab.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.viewq.admin.ClusterException;
import io.viewq.admin.Directories;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.admin.local.Ports;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Protection;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.history.Entry.Fault;
import io.viewq.lab.history.Entry.FeedsRead;
import io.viewq.lab.history.Entry.Regrouped;
import io.viewq.lab.history.Entry.Settled;
import io.viewq.lab.history.Entry.Setup;
import io.viewq.lab.history.Entry.Trouble;
import io.viewq.lab.history.Recorder;
import io.viewq.lab.history.Text;
import io.viewq.lab.traffic.Traffic;
import io.viewq.node.host.HostedGroup;
import io.viewq.protocol.Framing;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Site;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run, which leaves its record, and a local cluster's files, in a directory. */
public final class FaultRun {
  /** The record's name in the run's directory. */
  public static final String RECORD = "record.bin";

  static final int REPLICAS = 5;

  /** The log holds only the last few seconds, so that most absences end in a state transfer. */
  private static final String SHORT_LOG = "-Dviewq.logKiB=512";

  private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);
  private static final Duration AGREEMENT_LIMIT = Duration.ofSeconds(20);

  /** What to run. The seed fixes the faults and the devices' dice, but not the timing. */
  public record Plan(long seed, Duration duration, Traffic.Load load) {}

  /**
   * A cluster that the run starts.
   *
   * @param moves whether nodes also come and go, for which there are two more than replicas
   * @param splits whether zones are also moved, and groups split
   * @param firstBuild on which the nodes begin
   */
  public record Local(
      int groups,
      Duration retryWindow,
      Protection protection,
      boolean moves,
      boolean splits,
      Launcher firstBuild) {}

  private interface Weather {
    void last(long untilNanos, ReplicaWatcher watcher, List<String> zones)
        throws IOException, InterruptedException;
  }

  private final Plan plan;
  private final Path directory;
  private final PrintWriter progress;
  private final SplittableRandom dice;

  public FaultRun(Plan plan, Path directory, PrintWriter progress) {
    this.plan = plan;
    this.directory = directory;
    this.progress = progress;
    dice = new SplittableRandom(plan.seed());
  }

  /** Runs against a cluster that somebody else breaks, and mends in time for the end. */
  public void against(ClusterMap cluster, Credentials credentials)
      throws IOException, InterruptedException {
    List<Address> nodes =
        cluster.getNodesList().stream().map(n -> new Address(n.getHost(), n.getPort())).toList();
    Setup setup =
        new Setup(
            cluster.getGroupsCount(),
            cluster.getGroups(0).getReplicasCount(),
            cluster.getRetryWindowMs(),
            cluster.getSitesList().stream().map(Site::getName).toList(),
            cluster.getSitesCount() == 0 ? 0 : cluster.getSites(0).getGroupsCount(),
            /* mayHaveOlderNodes= */ cluster.getRevision() < Framing.REVISION);
    try (Recorder recorder = new Recorder(directory.resolve(RECORD), setup)) {
      record(nodes, credentials, setup, recorder, (_, _, _) -> Thread.sleep(plan.duration()));
    }
  }

  /** Runs against new processes, which are partitioned too if there is a network to cut. */
  public void locally(Local local, @Nullable PrivateNetwork network)
      throws IOException, InterruptedException {
    int count = local.moves() ? NodeChanges.NODES : REPLICAS;
    List<Address> nodes = network == null ? Ports.free(count) : network.addresses(count);
    Path home = directory.resolve("cluster");
    long id = new SecureRandom().nextLong();
    LocalCluster.createFor(
        local.firstBuild(),
        home,
        new ClusterConfig(
            id,
            nodes,
            local.groups(),
            REPLICAS,
            local.retryWindow(),
            Duration.ofDays(1),
            local.protection()));
    Setup setup =
        new Setup(
            local.groups(),
            REPLICAS,
            local.retryWindow().toMillis(),
            !local.firstBuild().equals(Launcher.current()));
    Path images = Files.createDirectory(directory.resolve("images"));
    Launcher launcher = local.firstBuild().shortLived().withJavaOptions(SHORT_LOG);
    try (LocalCluster cluster = LocalCluster.open(launcher, home);
        Recorder recorder = new Recorder(directory.resolve(RECORD), setup)) {
      FaultInjector saboteur = new FaultInjector(cluster.nodes(), network, images, recorder);
      try {
        cluster.start();
        record(
            nodes,
            cluster.credentials(),
            setup,
            recorder,
            storm(cluster, saboteur, recorder, local));
        say(
            recorder,
            "the nodes installed "
                + logged(cluster, " installed a snapshot ").size()
                + " snapshots");
        // Unlike a node that has halted, such a replica may have been brought back by a later
        // fault.
        logged(cluster, HostedGroup.HAS_STOPPED)
            .forEach(line -> recorder.add(new Trouble(recorder.nowNanos(), line)));
      } finally {
        for (LocalNode node : cluster.nodes()) {
          if (node.isRunning()) {
            node.kill();
          }
          node.forgetWitness();
        }
        Directories.delete(images);
      }
    }
  }

  private Weather storm(
      LocalCluster cluster, FaultInjector saboteur, Recorder recorder, Local local) {
    Consumer<String> announce = what -> announce(recorder, what);
    Schedule schedule = new Schedule(saboteur, dice.split(), announce);
    NodeChanges shuffler =
        local.moves() ? new NodeChanges(cluster, saboteur, dice.split(), announce) : null;
    ZoneMover mover =
        local.splits() ? new ZoneMover(cluster.reshaper(), dice.split(), announce) : null;
    return (untilNanos, watcher, zones) -> {
      Schedule.Recovery recovery =
          () -> {
            if (shuffler != null) {
              shuffler.finish(RECOVERY_LIMIT);
            } else if (mover != null) {
              NodeChanges.awaitSettled(cluster, saboteur, RECOVERY_LIMIT);
            }
            watcher.awaitReady(cluster.addresses(), RECOVERY_LIMIT, saboteur::requireNoneFailed);
          };
      while (recorder.nowNanos() < untilNanos) {
        schedule.playRound(
            coming -> shuffler != null && shuffler.begin(coming),
            mover == null ? () -> {} : () -> mover.begin(zones),
            recovery);
      }
      if (shuffler != null && shuffler.refill()) {
        recovery.await();
      }
    };
  }

  private static List<String> logged(LocalCluster cluster, String words) throws IOException {
    List<String> found = new ArrayList<>();
    for (LocalNode node : cluster.nodes()) {
      // A kill can cut a character in two, and this encoding minds nothing.
      try (Stream<String> lines = Files.lines(node.log(), ISO_8859_1)) {
        lines.filter(line -> line.contains(words)).forEach(found::add);
      }
    }
    return found;
  }

  private void record(
      List<Address> nodes, Credentials credentials, Setup setup, Recorder recorder, Weather weather)
      throws IOException, InterruptedException {
    ReplicaWatcher watcher = new ReplicaWatcher(nodes, credentials, recorder);
    Thread watching = Thread.ofVirtual().start(watcher::watch);
    Duration window = Duration.ofMillis(setup.retryWindowMillis());
    try (Traffic traffic = new Traffic(nodes, credentials, window, recorder)) {
      say(recorder, "the load starts");
      traffic.start(plan.load(), setup.sites(), !setup.mayHaveOlderNodes(), dice.split());
      weather.last(recorder.nowNanos() + plan.duration().toNanos(), watcher, traffic.zones());
      say(recorder, "deciding all operations, and reading the final state");
      require(traffic.finish(RECOVERY_LIMIT), "some requests were never answered");
      watcher.awaitReady(nodes, RECOVERY_LIMIT, () -> {});
      Thread.sleep(Traffic.DELAYS_END);
      recorder.add(new Settled(recorder.nowNanos()));
      require(traffic.readEverything(RECOVERY_LIMIT), "some node did not answer the final reads");
      require(traffic.readFeeds(RECOVERY_LIMIT), "some reader of events never caught up");
      recorder.add(new FeedsRead(Traffic.READERS_PER_ZONE));
      stop(watching);
      Regrouped end = watcher.findGroupsOf(traffic.zones(), setup);
      recorder.add(end);
      watcher.awaitAgreement(end.lastGroup(), setup.replicas(), AGREEMENT_LIMIT);
    } catch (ClusterException e) {
      recorder.add(new Trouble(recorder.nowNanos(), String.valueOf(e.getMessage())));
    } finally {
      stop(watching);
    }
  }

  private static void stop(Thread thread) throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private static void require(boolean condition, String otherwise) throws ClusterException {
    if (!condition) {
      throw new ClusterException(otherwise);
    }
  }

  private void announce(Recorder recorder, String fault) {
    recorder.add(new Fault(recorder.nowNanos(), fault));
    say(recorder, fault);
  }

  // The time of day is for finding the moment in the nodes' logs.
  private void say(Recorder recorder, String what) {
    progress.printf(
        "%s %10s  %s%n",
        Instant.now().truncatedTo(ChronoUnit.MILLIS), Text.time(recorder.nowNanos()), what);
  }
}
