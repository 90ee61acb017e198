package io.viewq.lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.ClusterException;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.admin.local.TwoSites;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Standby;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The cluster of the standby's scenarios: a site, and a head office behind a poor uplink. */
record SiteWithStandby(Stage stage) {
  static final int RATE = 5_000;
  static final int SITE_GROUPS = 8;
  static final int DEVICES = 6_000;
  static final long BACKLOG = 200_000;
  static final int MOST_LAG_MILLIS = 1_000;

  private static final Duration ROUND_TRIP = Duration.ofMillis(90);
  private static final int UPLINK_MBIT = 20;
  private static final int LOSS_PERCENT = 1;

  /** The share of the uplink that the manual advises. */
  private static final int STANDBY_MBIT = UPLINK_MBIT * 6 / 10;

  private static final Duration COPY_LIMIT = Duration.ofHours(1);

  String name() {
    return stage.setup().workload().site();
  }

  /** Puts the head office far from the site's nodes, and from those other hosts. */
  static void join(LocalCluster cluster, PrivateNetwork network, List<Address> besides)
      throws IOException, InterruptedException {
    network.joinByUplink(hostsOfSite(cluster, besides), addressesOf(officeIn(cluster)), ROUND_TRIP);
  }

  static List<LocalNode> officeIn(LocalCluster cluster) {
    return cluster.nodes().subList(0, cluster.nodes().size() / 2);
  }

  private static List<LocalNode> siteIn(LocalCluster cluster) {
    return cluster.nodes().subList(cluster.nodes().size() / 2, cluster.nodes().size());
  }

  private static List<Address> hostsOfSite(LocalCluster cluster, List<Address> besides) {
    return Stream.concat(addressesOf(siteIn(cluster)).stream(), besides.stream()).toList();
  }

  private static List<Address> addressesOf(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::address).toList();
  }

  List<LocalNode> office() {
    return officeIn(stage.cluster());
  }

  List<LocalNode> nodes() {
    return siteIn(stage.cluster());
  }

  List<Address> addresses() {
    return addressesOf(nodes());
  }

  void startFleet() throws IOException, InterruptedException {
    stage.startFleet(addresses(), stage.setup().workload(), stage.setup().access());
  }

  /** Takes the hosts that {@link #join} did. */
  void slowUplink(List<Address> besides) throws IOException, InterruptedException {
    stage.network().limitUplink(hostsOfSite(stage.cluster(), besides), UPLINK_MBIT, LOSS_PERCENT);
  }

  void addStandby() throws IOException, InterruptedException {
    setRate(STANDBY_MBIT);
  }

  /** The backlog is copied before the uplink is slowed, which spares a run most of its time. */
  void startWithCurrentStandby(List<Address> besides) throws IOException, InterruptedException {
    setRate(Standby.MAX_MBIT);
    startFleet();
    awaitCurrent();
    slowUplink(besides);
    addStandby();
    Thread.sleep(stage.setup().duration());
    awaitCurrent();
  }

  private void setRate(int mbit) throws IOException, InterruptedException {
    change(new MapChange.AddStandby(name(), TwoSites.HEAD_OFFICE, mbit, /* replicas= */ 0));
  }

  void change(MapChange change) throws IOException, InterruptedException {
    stage.cluster().reshaper().change(change);
  }

  void awaitCurrent() throws IOException, InterruptedException {
    Stage.await(
        "the standby to catch up",
        COPY_LIMIT,
        () ->
            look()
                .filter(it -> lagOf(it) <= MOST_LAG_MILLIS)
                .filter(it -> it.keepers().stream().allMatch(SiteWithStandby::isCurrent))
                .isPresent());
  }

  private static boolean isCurrent(StandbyHealth.Keeper keeper) {
    return keeper.state() == StandbyHealth.State.CURRENT;
  }

  Optional<StandbyHealth> look() throws InterruptedException {
    return stage.inspector().standbysAt(office().getFirst().address()).stream().findFirst();
  }

  static long lagOf(StandbyHealth standby) {
    return Objects.requireNonNullElse(standby.lagMs(), COPY_LIMIT.toMillis());
  }

  /** Runs a {@code viewq} command as an operator would, and returns its output. */
  String viewq(String... words) throws IOException, InterruptedException {
    Stream<String> cluster = Stream.of("--cluster", stage.cluster().directory().toString());
    Process command =
        Launcher.current()
            .viewq(Stream.concat(Stream.of(words), cluster).toArray(String[]::new))
            .redirectErrorStream(false)
            .redirectError(Redirect.INHERIT)
            .start();
    String output = new String(command.getInputStream().readAllBytes(), UTF_8);
    if (command.waitFor() != 0) {
      throw new ClusterException(
          "'viewq %s' ended with %d".formatted(String.join(" ", words), command.exitValue()));
    }
    return output;
  }

  static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
