package io.viewq.admin.local;

import static java.util.Comparator.comparingLong;

import io.viewq.admin.ClusterException;
import io.viewq.admin.Directories;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.security.Certificates;
import io.viewq.cluster.security.SecureDirectory;
import io.viewq.cluster.topology.KnownZones;
import io.viewq.cluster.topology.NodeNumbers;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.node.directory.FoundingPermit;
import io.viewq.node.directory.MapSeed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.AbstractList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A cluster of real {@code viewq node} processes on loopback. It is closed when this JVM exits, if
 * not before, and its processes end even if this one is killed.
 */
public final class LocalCluster implements AutoCloseable {
  /** A place for temporary clusters. Not /tmp, which is often memory, where syncs cost nothing. */
  public static final Path SCRATCH = Path.of("/var/tmp");

  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration START_LIMIT = Duration.ofSeconds(90);
  // Its nodes may first have to upgrade a deep backlog that another build stored.
  private static final Duration KEPT_START_LIMIT = Duration.ofHours(1);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(10);

  /** The size of a new cluster, whether it has TLS and tokens, and how long it keeps results. */
  public record Shape(int nodes, int groups, boolean secure, Duration retryWindow) {
    public static final Shape DEFAULT = new Shape(5, 64);
    public static final Duration KEEP_FINISHED = Duration.ofHours(24);
    private static final int MAX_NODES = 1_000;

    public Shape {
      if (nodes < 1 || nodes > MAX_NODES) {
        throw new IllegalArgumentException("a local cluster has 1 to " + MAX_NODES + " nodes");
      }
    }

    public Shape(int nodes, int groups) {
      this(nodes, groups, /* secure= */ false, Duration.ofMinutes(10));
    }
  }

  /** What is left of a cluster once it is closed. */
  private enum Tenure {
    /** Nothing. */
    TEMPORARY,
    /**
     * Its directory alone, as after a reboot. A witness would have the nodes set their data aside
     * if an earlier copy of that directory were put back.
     */
    KEPT,
    /** Its directory and its witnesses. */
    LASTING
  }

  private final Path directory;
  private final Tenure tenure;

  private final List<LocalNode> own = new CopyOnWriteArrayList<>();
  private final Launcher launcher;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
  private final Credentials credentials;
  private final Inspector inspector;
  private final Reshaper reshaper;
  private final KnownZones zones;
  private boolean closed;

  private LocalCluster(Launcher launcher, Path directory, Tenure tenure) throws IOException {
    this.launcher = launcher;
    this.directory = directory;
    this.tenure = tenure;
    for (NodeId node : ClusterDirectory.nodesIn(directory)) {
      adopt(directory.resolve(node.toString()));
    }

    Topology first = Topology.of(config());
    reshaper = new Reshaper(this, directory, first);
    zones = new KnownZones(config().groups(), () -> first);
    credentials = config().isSecure() ? Credentials.ofOperator(directory) : Credentials.NONE;
    inspector = new Inspector(addresses(), credentials);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "cluster-cleanup"));
  }

  /** Creates a cluster on free ports, in a new directory under {@code parent} that it deletes. */
  public static LocalCluster temporary(Launcher launcher, Path parent, Shape shape)
      throws IOException {
    return temporary(launcher, parent, shape, Ports.free(shape.nodes()));
  }

  public static LocalCluster temporary(
      Launcher launcher, Path parent, Shape shape, List<Address> addresses) throws IOException {
    return temporary(launcher, parent, newConfig(addresses, shape));
  }

  public static LocalCluster temporary(Launcher launcher, Path parent, ClusterConfig config)
      throws IOException {
    Path directory = Files.createTempDirectory(parent, "viewq-");
    createFor(launcher, directory, config);
    return new LocalCluster(launcher, directory, Tenure.TEMPORARY);
  }

  /** Opens the cluster in a directory, or creates one there on free ports, to be measured again. */
  public static LocalCluster kept(Launcher launcher, Path directory, Shape shape)
      throws IOException {
    if (!Files.exists(directory.resolve(ClusterDirectory.CLIENT_FILE))) {
      createFor(launcher, directory, newConfig(Ports.free(shape.nodes()), shape));
    }
    return new LocalCluster(launcher, directory, Tenure.KEPT);
  }

  /**
   * Opens the cluster in a directory, or creates one there with ports from the given one up. It
   * passes over removed nodes, whose files may still be there.
   */
  public static LocalCluster lasting(Path directory, Shape shape, int firstPort)
      throws IOException {
    if (!Files.exists(directory.resolve(ClusterDirectory.CLIENT_FILE))) {
      create(directory, newConfig(Ports.from(firstPort, shape.nodes()), shape));
    }
    LocalCluster cluster = open(Launcher.current(), directory);
    cluster.newestMap().ifPresent(cluster::disownRemoved);
    return cluster;
  }

  private Optional<Topology> newestMap() {
    return nodes.stream()
        .flatMap(
            node -> new MapSeed(directory.resolve(node.name()), config().name()).read().stream())
        .max(comparingLong(Topology::version));
  }

  /**
   * A node with a number that the map has yet to give out was added later. One whose address has
   * gone to its successor cannot run beside that.
   */
  private void disownRemoved(Topology map) {
    List<NodeId> displaced = map.displaced();
    for (LocalNode node : nodes) {
      NodeId self = node.config().self();
      if (displaced.contains(self) || NodeNumbers.isRemoved(map, self)) {
        disown(node);
      }
    }
  }

  /** Opens the cluster in a directory, which it leaves in place. */
  public static LocalCluster open(Launcher launcher, Path directory) throws IOException {
    return new LocalCluster(launcher, directory, Tenure.LASTING);
  }

  /** Opens the cluster that a node's directory is in, to run only that node here. */
  public static LocalCluster around(Launcher launcher, Path home) throws IOException {
    String name = NodeFile.read(home).self().toString();
    LocalCluster cluster = open(launcher, home.resolve(".."));
    cluster.own.retainAll(List.of(cluster.node(name)));
    return cluster;
  }

  /** Writes a cluster's files, with new certificates and keys if it is secure. */
  public static void create(Path directory, ClusterConfig config) throws IOException {
    if (config.isSecure()) {
      SecureDirectory.create(directory, config, Certificates.generated(config));
    } else {
      ClusterDirectory.create(directory, config);
    }
  }

  /** Another build may not read this one's files, so it writes its own. */
  public static void createFor(Launcher launcher, Path directory, ClusterConfig config)
      throws IOException {
    if (launcher.command().equals(Launcher.current().command())) {
      create(directory, config);
    } else {
      launcher.init(directory, config);
    }
  }

  private static ClusterConfig newConfig(List<Address> addresses, Shape shape) {
    return new ClusterConfig(
        new SecureRandom().nextLong(),
        addresses,
        shape.groups(),
        ClusterConfig.defaultReplicas(shape.nodes()),
        shape.retryWindow(),
        Shape.KEEP_FINISHED,
        shape.secure() ? Protection.SECURE : Protection.LOOPBACK);
  }

  public Path directory() {
    return directory;
  }

  public ClusterConfig config() {
    return nodes.getFirst().config().cluster();
  }

  public List<LocalNode> nodes() {
    return Collections.unmodifiableList(nodes);
  }

  /** Returns the nodes that run on this machine, and so can be harmed. */
  public List<LocalNode> ownNodes() {
    return Collections.unmodifiableList(own);
  }

  /** Returns the nodes' addresses, as a live view. */
  public List<Address> addresses() {
    return new AbstractList<>() {
      @Override
      public Address get(int index) {
        return nodes.get(index).address();
      }

      @Override
      public int size() {
        return nodes.size();
      }
    };
  }

  public Reshaper reshaper() {
    return reshaper;
  }

  void adopt(Path home) {
    LocalNode node = new LocalNode(launcher, home);
    nodes.add(node);
    own.add(node);
  }

  void disown(LocalNode node) {
    nodes.remove(node);
    own.remove(node);
  }

  public LocalNode node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst().orElseThrow();
  }

  /** Returns a new client, with an admin's rights. */
  public ViewqClient client() {
    return credentials.javaClient(addresses().stream().map(Address::toString).toList()).build();
  }

  public Inspector inspector() {
    return inspector;
  }

  public Credentials credentials() {
    return credentials;
  }

  /** Starts the nodes that are not running, and waits until all are ready. */
  public void start() throws IOException, InterruptedException {
    for (LocalNode node : own) {
      if (!node.isRunning()) {
        node.start();
      }
    }
    Duration limit = tenure == Tenure.KEPT ? KEPT_START_LIMIT : START_LIMIT;
    Instant deadline = Instant.now().plus(limit);
    for (LocalNode node : nodes) {
      while (!inspector.isReady(node.address())) {
        // It may be waiting for another node, so the failure of any ends the wait.
        requireRunning();
        permitFoundingIfLocal();
        if (Instant.now().isAfter(deadline)) {
          String what = "was not ready after " + limit.toSeconds() + " s";
          throw own.contains(node)
              ? node.failure(what)
              : new ClusterException(node.name() + " " + what);
        }
        Thread.sleep(POLL);
      }
    }
  }

  /**
   * A cluster on loopback cannot live on anywhere else, and all its nodes are started here. So
   * nobody has to vouch for files that are too old to found it.
   */
  private void permitFoundingIfLocal() throws IOException, InterruptedException {
    ClusterConfig config = config();
    Duration age = Duration.between(Instant.ofEpochSecond(config.createdSecond()), Instant.now());
    if (config.protection() == Protection.LOOPBACK
        && !config.isRestored()
        && age.compareTo(FoundingPermit.LIFETIME) >= 0) {
      try (DirectoryClient client = new DirectoryClient(addresses(), credentials, POLL)) {
        var _ = client.permitFoundingAt(addresses().getFirst());
      }
    }
  }

  /** Fails, quoting its log, if a node's process has ended. */
  public void requireRunning() throws IOException {
    for (LocalNode node : own) {
      node.requireRunning();
    }
  }

  public int groupOf(String zone) {
    return zones.get().groupOf(zone);
  }

  public LocalNode sequencerOf(String zone) throws IOException, InterruptedException {
    return busiestSequencer(Map.of(zone, 1));
  }

  /** Returns the node that sequences the most load, given each zone's. */
  public LocalNode busiestSequencer(Map<String, Integer> loadByZone)
      throws IOException, InterruptedException {
    Map<Integer, Inspector.View> views = inspector().views();
    Map<String, Integer> loadByNode = new TreeMap<>();
    for (Map.Entry<String, Integer> zone : loadByZone.entrySet()) {
      Inspector.View view = views.get(groupOf(zone.getKey()));
      if (view == null) {
        throw new ClusterException("no node knows a sequencer for the zone " + zone.getKey());
      }
      loadByNode.merge(view.sequencer(), zone.getValue(), Integer::sum);
    }
    String busiest = Collections.max(loadByNode.entrySet(), Map.Entry.comparingByValue()).getKey();
    return node(busiest);
  }

  /** Returns what the running processes have used. */
  public Usage usage() throws IOException {
    Usage total = Usage.NONE;
    for (LocalNode node : running()) {
      total = total.plus(node.usage());
    }
    return total;
  }

  public synchronized boolean isClosed() {
    return closed;
  }

  /** Stops the nodes. A temporary cluster's data and witnesses are deleted too. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    nodes.forEach(LocalNode::retire);
    if (tenure != Tenure.TEMPORARY) {
      askToStop();
    }
    running().forEach(LocalNode::kill);
    if (tenure != Tenure.LASTING) {
      cleanUp();
    }
  }

  private void askToStop() {
    running().forEach(LocalNode::terminate);
    Instant deadline = Instant.now().plus(STOP_LIMIT);
    try {
      for (LocalNode node : running()) {
        node.awaitExit(Duration.between(Instant.now(), deadline));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void cleanUp() {
    try {
      for (LocalNode node : nodes) {
        if (node.hasRun()) {
          node.forgetWitness();
        }
      }
      if (tenure == Tenure.TEMPORARY) {
        Directories.delete(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("could not clean up after the cluster in " + directory, e);
    }
  }

  public List<LocalNode> running() {
    return nodes.stream().filter(LocalNode::isRunning).toList();
  }
}
