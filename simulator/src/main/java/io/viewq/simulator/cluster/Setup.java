package io.viewq.simulator.cluster;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.config.Protection;
import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.protocol.Zones;
import io.viewq.simulator.core.Dice;
import io.viewq.state.levels.Program;
import io.viewq.state.tasks.EntryLimits;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A run's cluster.
 *
 * @param size of each group, which is founded on the first that many nodes
 * @param spares further nodes, to which groups may move
 * @param cacheBytes for each node's dispatchers together
 * @param saveMillis how often a node makes its stores durable
 * @param linkMicros the usual latency of the network, one way
 * @param syncMicros the usual latency of a disk
 * @param placement if not empty, the nodes of each group instead, from which it never moves
 * @param isRelayed whether requests go through each node's router, as on a real node. If not, each
 *     goes to the replica on its node even while that is not serving, which is harder on replicas
 * @param sites if it has any, {@code groups} counts the shared ones, and the directory's rules
 *     place all
 * @param firstProgram the cluster begins at its highest level
 */
public record Setup(
    int size,
    int spares,
    int groups,
    Tuning tuning,
    LogLimits logLimits,
    long retryWindowMillis,
    EntryLimits entryLimits,
    long cacheBytes,
    int saveMillis,
    int linkMicros,
    int syncMicros,
    List<List<NodeId>> placement,
    boolean isRelayed,
    Sites sites,
    Program firstProgram) {

  private static final long CLUSTER_ID = 0x5EED;

  /** The checkers count on no run outlasting this, and one waits for a session to expire. */
  private static final Duration KEEP_FINISHED = Duration.ofDays(2);

  /** A cluster without spare nodes. */
  public Setup(
      int size,
      int groups,
      Tuning tuning,
      LogLimits logLimits,
      long retryWindowMillis,
      long cacheBytes,
      int saveMillis,
      int linkMicros,
      int syncMicros) {
    this(
        size,
        0,
        groups,
        tuning,
        logLimits,
        retryWindowMillis,
        EntryLimits.DEFAULT,
        cacheBytes,
        saveMillis,
        linkMicros,
        syncMicros,
        List.of(),
        /* isRelayed= */ false,
        Sites.NONE,
        Program.CURRENT);
  }

  /** Returns one group on quick, even hardware, with a log that a few hundred writes outgrow. */
  public static Setup plain(int size) {
    return new Setup(size, 1, Tuning.DEFAULT, LogLimits.TINY, 600_000, 1 << 20, 1_000, 200, 500);
  }

  /**
   * Draws bounds so small that trimming, disk reads, transfers, expiry and deferred claims are
   * everyday events.
   */
  public static Setup draw(Dice dice) {
    int batchBytes = dice.spread(64, 16 << 10);
    int segmentBytes = dice.pick(List.of(8 << 10, 16 << 10, 32 << 10));
    long softBytes = (long) segmentBytes * dice.between(1, 3);
    return new Setup(
        dice.pick(List.of(1, 3, 3, 3, 3, 3, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5)),
        dice.chance(0.5) ? dice.between(1, 4) : 0,
        dice.chance(0.15) ? 2 : 1,
        new Tuning(batchBytes, batchBytes * dice.spread(2, 32), dice.spread(64, 64 << 10)),
        new LogLimits(
            segmentBytes / 2,
            segmentBytes,
            softBytes,
            softBytes * dice.spread(1, 6),
            segmentBytes,
            5_000),
        dice.spread(1_000, 60_000),
        new EntryLimits(dice.between(0, 2), dice.between(0, 4), dice.spread(1, 32)),
        dice.spread(512, 256 << 10),
        dice.spread(200, 10_000),
        dice.spread(50, 5_000),
        dice.spread(100, 10_000),
        List.of(),
        /* isRelayed= */ dice.chance(0.5),
        Sites.NONE,
        Programs.draw(dice));
  }

  /** Draws a cluster with sites. Their groups have three replicas, to keep the nodes few. */
  public static Setup drawWithSites(Dice dice) {
    return draw(dice).with(3, Sites.draw(dice));
  }

  /** Draws a cluster whose groups are split. Half of them have sites. */
  public static Setup drawWithSplits(Dice dice) {
    Setup drawn = dice.chance(0.5) ? drawWithSites(dice) : draw(dice).with(Sites.ONLY_SHARED);
    return drawn.with(drawn.sites.withSplits(dice.between(1, 4)));
  }

  /** Draws three sites that may get standbys, and nodes to spare, whose site is never added. */
  public static Setup drawWithStandbys(Dice dice) {
    List<String> sites = List.of("east", "west", "north");
    return draw(dice).with(3, new Sites(sites, dice.between(1, 2), "spare", dice.between(0, 3)));
  }

  public Setup with(Sites newSites) {
    return with(size, newSites);
  }

  private Setup with(int replicas, Sites newSites) {
    return new Setup(
        replicas,
        replicas * (newSites.all().size() - 1),
        groups,
        tuning,
        logLimits,
        retryWindowMillis,
        entryLimits,
        cacheBytes,
        saveMillis,
        linkMicros,
        syncMicros,
        List.of(),
        /* isRelayed= */ true,
        newSites,
        firstProgram);
  }

  public Setup with(EntryLimits changed) {
    return with(changed, firstProgram);
  }

  public Setup beginningOn(Program program) {
    return with(entryLimits, program);
  }

  private Setup with(EntryLimits limits, Program program) {
    return new Setup(
        size,
        spares,
        groups,
        tuning,
        logLimits,
        retryWindowMillis,
        limits,
        cacheBytes,
        saveMillis,
        linkMicros,
        syncMicros,
        placement,
        isRelayed,
        sites,
        program);
  }

  public Setup with(Tuning changed) {
    return with(spares, changed, placement, isRelayed);
  }

  public Setup withSpares(int count) {
    return with(count, tuning, placement, isRelayed);
  }

  public Setup relayed() {
    return with(spares, tuning, placement, /* relayed= */ true);
  }

  /** Returns a cluster of that many nodes, with a group on each list of replicas. */
  public Setup placing(int nodes, List<List<NodeId>> replicas) {
    return with(nodes - size, tuning, replicas, isRelayed);
  }

  private Setup with(
      int newSpares, Tuning newTuning, List<List<NodeId>> newPlacement, boolean relayed) {
    return new Setup(
        size,
        newSpares,
        newPlacement.isEmpty() ? groups : newPlacement.size(),
        newTuning,
        logLimits,
        retryWindowMillis,
        entryLimits,
        cacheBytes,
        saveMillis,
        linkMicros,
        syncMicros,
        newPlacement,
        relayed,
        sites,
        firstProgram);
  }

  public int majority() {
    return size / 2 + 1;
  }

  public List<NodeId> nodes() {
    return IntStream.rangeClosed(1, size + spares).mapToObj(NodeId::new).toList();
  }

  public List<NodeId> nodesOf(String site) {
    int first = sites.all().indexOf(site) * size;
    return nodes().subList(first, first + size);
  }

  public static Address addressOf(NodeId node) {
    return new Address(node.toString(), 7400);
  }

  /** Returns the settings of the first nodes. */
  public ClusterConfig config() {
    List<String> ofNodes =
        sites.first().stream()
            .flatMap(
                site ->
                    Collections.nCopies(size, site.isEmpty() ? FirstSites.NO_SITE : site).stream())
            .toList();
    return config(
        sites.isEmpty() ? nodes() : nodes().subList(0, ofNodes.size()),
        new Origin.Founding(
            List.of(),
            sites.groups() == 0 ? FirstSites.NONE : new FirstSites(ofNodes),
            /* restored= */ false,
            /* createdSecond= */ 0,
            /* mayHaveServed= */ false,
            PastGroups.NONE,
            firstProgram.highestLevel()));
  }

  /** Takes what {@link #config()} returned. */
  ClusterConfig configOf(NodeId node, ClusterConfig first) {
    return node.number() <= first.nodes().size()
        ? first
        : config(nodes(), new Origin.Added(nodes(), Optional.empty()));
  }

  private ClusterConfig config(List<NodeId> listed, Origin origin) {
    return new ClusterConfig(
        CLUSTER_ID,
        listed.stream().map(Setup::addressOf).toList(),
        groups,
        sites.groups(),
        size,
        Duration.ofMillis(retryWindowMillis),
        KEEP_FINISHED,
        ClusterConfig.impliedKeepEvents(KEEP_FINISHED),
        Protection.INSECURE,
        origin);
  }

  boolean isPlaced() {
    return !placement.isEmpty();
  }

  List<Assignment> foundingAssignments() {
    return IntStream.range(0, groups).mapToObj(this::founders).map(Assignment::founding).toList();
  }

  /** Returns a new group's replicas, in the order in which they prefer to be the sequencer. */
  private List<NodeId> founders(int group) {
    if (isPlaced()) {
      return placement.get(group);
    }
    return IntStream.range(0, size).mapToObj(i -> new NodeId((group + i) % size + 1)).toList();
  }

  /**
   * Returns one zone of each shared group and of each first site, and more if groups may be split.
   */
  public List<String> zones() {
    Stream<String> first =
        Stream.concat(
            IntStream.range(0, groups).mapToObj(this::zoneIn),
            sites.first().stream().filter(site -> !site.isEmpty()));
    String site =
        sites.isEmpty() || sites.first().getFirst().isEmpty() ? "bay" : sites.first().getFirst();
    return Stream.concat(first, IntStream.range(0, sites.splits()).mapToObj(it -> site + "-" + it))
        .toList();
  }

  /** Returns some that no client uses before the added site has its groups. */
  public List<String> zonesOfAddedSite() {
    return sites.added().isEmpty() ? List.of() : List.of(sites.added(), sites.added() + "-dock");
  }

  public List<String> allZones() {
    return Stream.concat(zones().stream(), zonesOfAddedSite().stream()).toList();
  }

  private String zoneIn(int group) {
    return Stream.iterate(1, number -> number + 1)
        .map(number -> "zone" + number)
        .filter(zone -> Zones.groupOf(zone, groups) == group)
        .findFirst()
        .orElseThrow();
  }
}
