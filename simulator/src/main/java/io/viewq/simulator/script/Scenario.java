package io.viewq.simulator.script;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.message.Message.Probe;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.QuarantineInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskState;
import io.viewq.service.Caller;
import io.viewq.simulator.Simulation;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Clients;
import io.viewq.simulator.clients.Habits;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.EditedRegistry;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.WishedRegistry;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Synced;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.Operation;
import io.viewq.state.validation.ValidRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A history told step by step, on one group whose sequencer is {@link #A}. Time passes only in the
 * methods that say so. A stopped node stays down until it is started.
 */
public final class Scenario {
  /** No story should depend on it, and {@code -Dviewq.seed=N} tries another. */
  private static final long SEED = Long.getLong("viewq.seed", 1);

  public static final NodeId A = new NodeId(1);
  public static final NodeId B = new NodeId(2);
  public static final NodeId C = new NodeId(3);
  public static final NodeId D = new NodeId(4);
  public static final NodeId E = new NodeId(5);

  /** Spare nodes, in a setup that has them. */
  public static final NodeId F = new NodeId(6);

  public static final NodeId G = new NodeId(7);
  public static final NodeId H = new NodeId(8);

  private static final int PATIENCE_MILLIS = 60_000;

  private final World world;
  private final Simulation simulation;
  private final Cluster cluster;
  private final List<Observation> observed = new ArrayList<>();
  private final List<Packet> sent = new ArrayList<>();
  private final Logs logs = new Logs();

  /** Prepares a cluster with no node running. {@code -Dviewq.trace} prints the timeline. */
  public Scenario(Setup setup) {
    boolean tracing = System.getProperty("viewq.trace") != null;
    world =
        new World(SEED, tracing ? new Trace.Printing(0, System.out::println) : Trace.Printing.NONE);
    simulation = new Simulation(world, setup, Habits.PLAIN);
    cluster = simulation.cluster();
    world.watch(observed::add);
    world.watch(logs::observe);
    cluster.network().intercept(this::overhear);
  }

  private boolean overhear(Packet packet) {
    sent.add(packet);
    logs.learn(packet.message());
    return false;
  }

  /** Returns five nodes that have founded their group. */
  public static Scenario ofFive() {
    return founded(Setup.plain(5));
  }

  /** Starts all nodes, and runs until they are ready under {@link #A}. */
  public static Scenario founded(Setup setup) {
    Scenario scenario = new Scenario(setup);
    scenario.cluster.nodes().forEach(Node::start);
    scenario.runUntil(
        "the group is founded under A",
        () -> scenario.cluster.isWhole() && scenario.sequencer().equals(Optional.of(A)));
    return scenario;
  }

  /** Returns a node, for the faults that have no shorthand here. */
  public Node node(NodeId id) {
    return cluster.node(id);
  }

  public void start(NodeId... nodes) {
    Stream.of(nodes).map(this::node).forEach(Node::start);
  }

  /** See {@link Node#crash}. */
  public void crash(NodeId... nodes) {
    Stream.of(nodes).map(this::node).forEach(Node::crash);
  }

  /** See {@link Node#reboot}. */
  public void reboot(NodeId... nodes) {
    Stream.of(nodes).map(this::node).forEach(Node::reboot);
  }

  /** See {@link Node#wipe}. */
  public void wipe(NodeId... nodes) {
    Stream.of(nodes).map(this::node).forEach(Node::wipe);
  }

  /** Cuts these nodes off from the others, both ways, heartbeats included. */
  public void partition(NodeId... side) {
    List<NodeId> inside = List.of(side);
    world.trace().print("net", () -> "cuts off " + inside);
    for (NodeId other : cluster.setup().nodes()) {
      if (!inside.contains(other)) {
        inside.forEach(node -> cut(node, other));
        inside.forEach(node -> cut(other, node));
      }
    }
  }

  /** Cuts one direction of one link, heartbeats included. */
  public void cut(NodeId from, NodeId to) {
    cluster.network().cut(from, to);
  }

  /** See {@link io.viewq.simulator.cluster.Network#lengthen}. */
  public void lengthen(Duration roundTrip) {
    cluster.network().lengthen(roundTrip);
  }

  /** Lengthens only the way between two nodes. */
  public void lengthen(NodeId one, NodeId other, Duration roundTrip) {
    cluster.network().lengthen(one, other, roundTrip);
  }

  /** See {@link io.viewq.simulator.cluster.Network#limitBandwidth(int)}. */
  public void limitBandwidth(int bytesPerSecond) {
    cluster.network().limitBandwidth(bytesPerSecond);
  }

  /** Limits only what that node sends. */
  public void limitBandwidth(NodeId from, int bytesPerSecond) {
    cluster.network().limitBandwidth(from, bytesPerSecond);
  }

  /** Limits only what one node sends to another. */
  public void limitBandwidth(NodeId from, NodeId to, int bytesPerSecond) {
    cluster.network().limitBandwidth(from, to, bytesPerSecond);
  }

  /** See {@link io.viewq.simulator.cluster.Network#limitSize}. */
  public void limitSize(NodeId from, int mostBytes) {
    cluster.network().limitSize(from, mostBytes);
  }

  /** Mends every cut. */
  public void mend() {
    cluster.network().mendAll();
  }

  /** Catches the group's matching packets, to be lost or released later. Heartbeats still pass. */
  public Interception intercept(Predicate<Packet> matches) {
    return new Interception(cluster.network(), matches);
  }

  /** Delivers a packet that no replica sent. */
  public void inject(Packet packet) {
    cluster.network().deliver(packet);
  }

  /** Lets the others exchange probes only with this node, so that none hears from a majority. */
  public Interception favour(NodeId candidate) {
    return intercept(
        packet ->
            packet.message() instanceof Probe
                && !packet.to().equals(candidate)
                && !packet.from().equals(candidate));
  }

  /** Wishes the group onto these nodes, in order of preference. */
  public void wish(NodeId... replicas) {
    ((WishedRegistry) cluster.registry()).wish(0, List.of(replicas));
  }

  /** Returns the registry of a setup with sites. */
  public EditedRegistry sites() {
    return (EditedRegistry) cluster.registry();
  }

  /** Returns the cluster, for a story of several groups. */
  public Cluster cluster() {
    return cluster;
  }

  /** Returns the clients, for a story of several zones. */
  public Clients clients() {
    return simulation.clients();
  }

  /** Runs until the registry shows that the group has arrived where it is wanted. */
  public void awaitMove() {
    runUntil("the move ends", () -> cluster.registry().of(0).isSettled());
  }

  /** Sends a request for the group's zone, and retries it, anywhere, until it is decided. */
  public Call call(NodeId node, Request.Builder request) {
    Request zoned = request.setZone(cluster.setup().zones().getFirst()).build();
    return simulation.clients().call(zoned, node);
  }

  /** Sends one more copy of an operation to one node, and runs until that copy is answered. */
  public Reply resend(Call call, NodeId node) {
    return send(call.operation(), node).await();
  }

  /** Makes a request for the group's zone an operation, whose copies the story sends one by one. */
  public Operation prepare(Request.Builder request) {
    return simulation.clients().number(request.setZone(cluster.setup().zones().getFirst()).build());
  }

  /** Sends one copy of an operation to one node. Nothing retries it. */
  public Copy send(Operation operation, NodeId node) {
    return new Copy(this, answer -> simulation.clients().send(operation, node, false, answer));
  }

  /** Asks one node, once, what became of an operation. */
  public Copy resolve(Operation operation, NodeId node) {
    return new Copy(this, answer -> simulation.clients().send(operation, node, true, answer));
  }

  /** See {@link Simulation#dismissCheckers}. */
  public void dismissCheckers() {
    simulation.dismissCheckers();
  }

  /** Returns the true time since the story began. */
  public Duration now() {
    return Duration.ofMillis(world.scheduler().nowMillis());
  }

  /** Runs until the worker has a session. */
  public Session openSession(String worker) {
    OpenSession.Builder open = OpenSession.newBuilder().setWorker(worker).setKey("first");
    Reply reply = await(call(A, Request.newBuilder().setOpenSession(open)));
    return new Session(this, reply.getSessionOpened().getSession());
  }

  /** Runs until a read of the task is answered; the state is unspecified if there is no task. */
  public TaskState stateOf(String task, NodeId node) {
    Request.Builder read = Request.newBuilder().setGetTask(GetTask.newBuilder().setTask(task));
    return await(call(node, read)).getTask().getState();
  }

  /** Runs until the node's replica has said whether its group is quarantined. */
  public Optional<QuarantineInfo> quarantineOf(int group, NodeId node) {
    Search.Builder search = Search.newBuilder().setSought(Sought.QUARANTINES).setGroup(group);
    return operate(group, node, Request.newBuilder().setSearch(search))
        .getFound()
        .getQuarantinesList()
        .stream()
        .findFirst();
  }

  /** Does for one group what {@code viewq resume} does. */
  public void resume(int group, NodeId node) {
    long era = quarantineOf(group, node).orElseThrow().getEra();
    Resume.Builder resume = Resume.newBuilder().setGroup(group).setEra(era);
    operate(group, node, Request.newBuilder().setResume(resume));
  }

  /** Repeats an operator's request until it succeeds. It is no client's, so no checker sees it. */
  private Reply operate(int group, NodeId node, Request.Builder request) {
    long endMillis = world.scheduler().nowMillis() + PATIENCE_MILLIS;
    while (true) {
      List<Reply> replies = new ArrayList<>();
      Caller operator =
          new Caller() {
            @Override
            public void reply(Reply reply) {
              replies.add(EncodedEvents.decoded(reply));
            }

            @Override
            public boolean isGone() {
              return false;
            }
          };
      node(node).submit(group, ValidRequest.ofNode(request.build()), operator);
      runUntil("the operator is answered", () -> !replies.isEmpty());
      if (!replies.getFirst().hasFailure()) {
        return replies.getFirst();
      } else if (world.scheduler().nowMillis() > endMillis) {
        throw new CheckFailure("an operator's request keeps failing", replies.toString());
      }
      runFor(Duration.ofMillis(100));
    }
  }

  /** Runs until the call is decided. */
  public Reply await(Call call) {
    runUntil(call.operation() + " is decided", call::isDecided);
    return call.decision().reply();
  }

  /** Runs until all these nodes are ready in a view of just them. */
  public void awaitView(NodeId... members) {
    List<NodeId> expected = Stream.of(members).sorted().toList();
    Predicate<NodeId> isIn =
        id -> isReady(id) && node(id).view(0).orElseThrow().members().equals(expected);
    runUntil("the view is " + expected, () -> expected.stream().allMatch(isIn));
  }

  /** Runs until another such packet is sent, whether or not it will arrive, and returns it. */
  public Packet awaitSent(String expectation, Predicate<Packet> matches) {
    int before = sent.size();
    Supplier<Optional<Packet>> found =
        () -> sent.subList(before, sent.size()).stream().filter(matches).findFirst();
    runUntil(expectation, () -> found.get().isPresent());
    return found.get().orElseThrow();
  }

  /** Runs until just these nodes, named in ascending order, have synced the task's enqueue. */
  public void awaitHolders(String task, NodeId... holders) {
    List<NodeId> expected = List.of(holders);
    runUntil(task + " is on " + expected, () -> logs.holdersOf(task).equals(expected));
  }

  /** Runs until the last view that the node has synced matches, and returns it. */
  public View awaitLogged(NodeId id, Predicate<View> matches) {
    runUntil(id + " logs the view", () -> logs.lastViewAt(id).filter(matches).isPresent());
    return logs.lastViewAt(id).orElseThrow();
  }

  /** Runs until the condition holds, and fails if a minute is not enough. */
  public void runUntil(String expectation, BooleanSupplier condition) {
    simulation.await(expectation, PATIENCE_MILLIS, condition);
    world.trace().print("story", () -> expectation);
  }

  public void runFor(Duration time) {
    world.scheduler().runFor(time.toMillis());
  }

  public boolean isReady(NodeId id) {
    return node(id).status(0).ready();
  }

  public Optional<NodeId> sequencer() {
    return cluster.sequencer(0).map(Node::id);
  }

  /** Returns all observations of one kind so far, to show that a situation was reached. */
  public <T extends Observation> List<T> seen(Class<T> kind) {
    return observed.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Returns all such packets so far, including those that were lost. */
  public List<Packet> sent(Predicate<Packet> matches) {
    return sent.stream().filter(matches).toList();
  }

  public Logs logs() {
    return logs;
  }

  /** Returns each view that any replica has delivered, oldest first. */
  public List<View> views() {
    return seen(ViewDelivered.class).stream().map(ViewDelivered::view).distinct().toList();
  }

  /** Returns the index of the last entry that the node has synced. */
  public long syncedIndex(NodeId id) {
    for (Observation observation : observed.reversed()) {
      if (observation instanceof Synced(var entry) && entry.replica().node().equals(id)) {
        return entry.index();
      }
    }
    return 0;
  }

  /** Heals everything, demands a full recovery and has the checkers judge the whole story. */
  public void finish() {
    simulation.finish();
  }
}
