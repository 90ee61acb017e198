package io.viewq.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.group.RosterStatus;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.detector.Milestone;
import io.viewq.group.detector.Pace;
import io.viewq.group.detector.PeerMilestones;
import io.viewq.group.flush.Consent;
import io.viewq.group.log.Mark;
import io.viewq.rows.MemoryStore;
import io.viewq.service.Caller;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.disk.SimulatedDisk;
import io.viewq.simulator.disk.SimulatedWitness;
import io.viewq.simulator.observe.Observation.DiskHarmed;
import io.viewq.simulator.observe.Observation.DiskSwapped;
import io.viewq.simulator.observe.Observation.ProofLost;
import io.viewq.state.levels.LevelException;
import io.viewq.state.levels.Program;
import io.viewq.state.validation.ValidRequest;
import io.viewq.storage.disk.DiskFullException;
import io.viewq.storage.identity.RefusedException;
import io.viewq.storage.identity.Witness.Testimony;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One machine, with all that outlives a process, and the faults that can befall it. */
public final class Node {
  /** All that a node had stored at one moment. */
  public record Image(
      SimulatedDisk.Image files,
      List<MemoryStore> stores,
      Topology map,
      Map<NodeId, Milestone> peers) {
    public Image(SimulatedDisk.Image files, List<MemoryStore> stores, Topology map) {
      this(files, stores, map, Map.of());
    }
  }

  /** An image that includes the memory, of which only the witness outlives a process. */
  public record Machine(Image image, Testimony witnessed) {}

  final Cluster cluster;
  final ClusterConfig config;
  final World world;
  final Dice dice;
  final NodeClock clock;
  final SimulatedDisk disk;
  final SimulatedWitness witness = new SimulatedWitness();
  final Stores stores;

  /** They share the disk's fate, and unlike a real node's are saved at once. */
  PeerMilestones peerMilestones = new PeerMilestones(Map.of());

  boolean mayFailToApply;
  private boolean hasRoomForCopies = true;
  boolean hasReserveForCopies;
  private int copyDelayMillis;
  private final NodeId id;

  /** What the node has heard from the registry. It is on the disk, and shares that disk's fate. */
  private Topology map;

  /** The groups that the node has on record as founded, beside its configuration. */
  private final Set<Integer> founded = new HashSet<>();

  /** What is on the data path that the node is not using, if it has ever used two. */
  private @Nullable Image otherPath;

  private @Nullable NodeConfig settings;
  private Optional<Topology> seed = Optional.empty();
  private @Nullable SimulatedProcess process;
  private Program installed;
  private Runnable onExit = () -> {};
  private Runnable onDiskCrash = this::crash;
  private long runningSinceMillis;
  private boolean paused;
  private boolean isStarved;
  private boolean stalled;
  private boolean applyBlocked;
  private boolean full;
  private Crowding crowding = Crowding.NONE;
  private boolean unreliable;
  private boolean swapped;
  private boolean cutFromRegistry;
  private boolean getsGrantsWhileCut;
  boolean canSetAside = true;
  long roomBytes = 1L << 40;
  long groupBytes;
  private long diskDelayMicros;
  private @Nullable Duration applyPass;

  Node(Cluster cluster, NodeId id) {
    this.cluster = cluster;
    this.id = id;
    installed = cluster.setup().firstProgram();
    world = cluster.world;
    dice = world.newDice();
    clock = new NodeClock(world.scheduler(), dice);
    disk = new SimulatedDisk(dice.fork().generator());
    stores = new Stores();
    config = cluster.setup().configOf(id, cluster.config);
    map = cluster.registry().firstMap(config);
  }

  public NodeId id() {
    return id;
  }

  public Address address() {
    return Setup.addressOf(id);
  }

  /** Returns what it calls itself, which is its {@link #id} unless it has {@link NodeFiles}. */
  public NodeId name() {
    return settings == null ? id : settings.self();
  }

  public boolean hasFiles() {
    return settings != null;
  }

  public NodeFiles files() {
    return new NodeFiles(requireNonNull(settings), seed, founded);
  }

  /** Kills the process, and replaces the node's directory. Its data stays. */
  public void install(NodeFiles files) {
    crash();
    world.trace().print(id, () -> "is installed as " + files.config().self());
    settings = files.config();
    seed = files.seed();
    founded.clear();
    founded.addAll(files.founded());
  }

  void saveSeed(Topology newer) {
    seed = Optional.of(newer);
  }

  /** Returns its process, if it runs and has {@link NodeFiles}. */
  public Optional<RunningNode> running() {
    return Optional.ofNullable(process).filter(_ -> hasFiles()).map(RunningNode::new);
  }

  @Nullable SimulatedProcess process() {
    return process;
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Sets what the next process runs. */
  public void install(Program program) {
    world.trace().print(id, () -> "gets " + program);
    installed = program;
  }

  Program installed() {
    return installed;
  }

  /** Returns what the node would say that it runs, if it were asked now. */
  public Optional<Program> answeringProgram() {
    return process == null || paused || cutFromRegistry
        ? Optional.empty()
        : Optional.of(process.program);
  }

  /** Returns what the replica last told its application. */
  public Status status(int group) {
    return observed(group).map(ObservedReplica::status).orElse(Status.STARTING);
  }

  /** Returns what the node tells a load balancer. */
  public boolean isServing() {
    return process != null && process.host.isServing();
  }

  /** Returns the running replica's last delivered view. */
  public Optional<View> view(int group) {
    return delivered(group).view();
  }

  /** Returns what the running replica says of its group's roster. */
  public Optional<RosterStatus> rosterStatus(int group) {
    return observed(group).map(it -> it.replica().rosterStatus());
  }

  /** Whether the running process has a replica of the group, or stores anything of one. */
  public boolean holds(int group) {
    return process != null && (observed(group).isPresent() || process.storage.holds(group));
  }

  /** Returns what the node last heard from the registry. */
  public Assignment assignment(int group) {
    return map.group(group).assignment();
  }

  /** Whether it has heard all that the registry has to say of the group. */
  public boolean isUpToDateOn(int group) {
    return group < map.groups().size() && assignment(group).equals(cluster.registry().of(group));
  }

  public boolean hasNewestMap() {
    return map.version() >= cluster.registry().version();
  }

  /** Returns its stores, whether or not it is running. */
  public List<MemoryStore> states() {
    return stores.present();
  }

  public SimulatedDisk disk() {
    return disk;
  }

  /** Returns how far the running replica has delivered. */
  public Checkpoint delivered(int group) {
    return observed(group).map(ObservedReplica::delivered).orElse(Checkpoint.ORIGIN);
  }

  /** Gives the operator's word, as {@code viewq recover} does, and returns whether it was taken. */
  public boolean recover(int group, Consent consent) {
    return observed(group).map(it -> it.replica().recover(consent)).orElse(false);
  }

  /** Returns where the replica's log ends, as {@code viewq recover} is told. */
  public Optional<Mark> logEnd(int group) {
    return observed(group).flatMap(it -> it.replica().logEnd());
  }

  /** Has a throw in applying an entry stop its replica, as on a real node, and not the run. */
  public void expectApplyFailure() {
    mayFailToApply = true;
  }

  /** Sets whether there is room to begin a copy for a split. */
  public void allowCopies(boolean isAllowed) {
    hasRoomForCopies = isAllowed;
  }

  /** Has such a copy fit only if it may take a part of the reserve. */
  public void allowCopiesOnlyInReserve() {
    hasRoomForCopies = false;
    hasReserveForCopies = true;
  }

  /** Sets what the node is told of its disk's room, and of the size of each of its groups. */
  public void setRoom(long roomBytes, long groupBytes) {
    this.roomBytes = roomBytes;
    this.groupBytes = groupBytes;
  }

  /** Has each such copy take that much longer. */
  public void delayCopies(int millis) {
    copyDelayMillis = millis;
  }

  int copyDelayMillis() {
    return copyDelayMillis;
  }

  boolean hasRoomForCopies() {
    return hasRoomForCopies;
  }

  /** Sets whether there is room for a copy of what a recovery outranks. */
  public void allowSettingAside(boolean isAllowed) {
    canSetAside = isAllowed;
  }

  /** Has a replica give up its data if it may, which for its group is like a wiped disk. */
  public boolean withdraw(int group) {
    boolean withdrew = !paused && observed(group).filter(it -> it.replica().withdraw()).isPresent();
    if (withdrew) {
      world.trace().fault(id, "withdrawal");
      world.report(new DiskHarmed(id));
    }
    return withdrew;
  }

  /** Tells the replicas here of a pace that no failure detector has found. */
  public void misjudge(NodeId node, Pace pace) {
    for (int group : cluster.registry().groups()) {
      observed(group).ifPresent(it -> it.replica().setPace(node, pace));
    }
  }

  /** Tells the running process that the group is on record as founded. */
  public void forbidFounding(int group) {
    observed(group).orElseThrow().replica().forbidFounding();
  }

  public boolean hasSeenFounded(int group) {
    return founded.contains(group);
  }

  /** Loses the record of foundings, as when the host is installed anew. */
  public void forgetFoundings() {
    founded.clear();
  }

  /** Has a stopped node lose what it saw of its peers, as if its directory were read-only. */
  public void forgetPeers() {
    peerMilestones = new PeerMilestones(Map.of());
  }

  void recordFounded(int group) {
    founded.add(group);
  }

  /** Sets what happens whenever the process ends or fails to start. */
  public void onExit(Runnable listener) {
    onExit = listener;
  }

  /** Has the process read a client's request when it next can. It is lost if there is none. */
  public void onClientThread(Runnable read) {
    withProcess(running -> running.clients.execute(read));
  }

  /** Counts the requests for which the running process has sought another node. */
  public long passedOn() {
    return process == null ? 0 : process.passedOn();
  }

  /**
   * Takes a request that has been read. Unless the cluster {@linkplain Setup#isRelayed relays}, it
   * goes to the replica here, and is lost if there is none.
   */
  public void submit(int group, ValidRequest request, Caller caller) {
    withProcess(running -> running.submit(group, request, caller));
  }

  /** Whether what must answer for the group has run, and never been paused, since that time. */
  public boolean hasRunSince(int group, long millis) {
    return !paused
        && runningSinceMillis < millis
        && (cluster.setup().isRelayed()
            ? isRunning()
            : observed(group).filter(it -> it.startedMillis() < millis).isPresent());
  }

  /** Starts the process, unless it is running. */
  public void start() {
    if (process != null) {
      return;
    }
    try {
      process = new SimulatedProcess(this);
    } catch (IOException | SimulatedDisk.Crash cause) {
      fail(cause);
      onExit.run();
      return;
    } catch (LevelException refusal) {
      refuse(refusal);
      onExit.run();
      return;
    }
    runningSinceMillis = world.scheduler().nowMillis();
  }

  /** Kills the process. The page cache and the witness stay, and peers find its port closed. */
  public void crash() {
    stop("crash", /* isSilent= */ false);
  }

  /** Cuts the power. Unsynced writes and the witness are lost, and peers hear only silence. */
  public void reboot() {
    stop("reboot", /* isSilent= */ true);
    disk.losePower();
    witness.reboot();
    clock.reboot();
    world.report(new ProofLost(id));
  }

  /** Hands the node's work over and then exits, as on SIGTERM. */
  public void retire(int graceMillis) {
    SimulatedProcess retiring = process;
    if (retiring != null) {
      world.trace().fault(id, "retire");
      retiring.retire();
      world.scheduler().afterMillis(graceMillis, () -> retiring.ifAlive(this::crash));
    }
  }

  /** Lets the disk make that many more changes, and strikes in the middle of the next. */
  public void strikeDuringDiskWork(int changes, Runnable strike) {
    onDiskCrash = strike;
    disk.crashAfter(changes);
  }

  boolean isStarved() {
    return isStarved;
  }

  /** Sets what its kernel says of stolen processor time. That alone delays nothing. */
  public void setStarved(boolean starved) {
    isStarved = starved;
  }

  boolean isPaused() {
    return paused;
  }

  public void setPaused(boolean pause) {
    if (paused) {
      runningSinceMillis = world.scheduler().nowMillis();
    }
    paused = pause && process != null;
    announce(pause, "pause");
  }

  public void setDiskStalled(boolean stall) {
    stalled = stall;
    announce(stall, "stalled disk");
  }

  /** Holds up the apply thread, as a store does that waits for its disk. */
  public void setApplyBlocked(boolean block) {
    applyBlocked = block;
    announce(block, "blocked apply thread");
  }

  /** Makes each operation on the disk take that much longer. */
  public void slowDiskBy(Duration delay) {
    diskDelayMicros = delay.toNanos() / 1_000;
  }

  /** Sets what each pass of the apply thread takes, in place of the time that was drawn. */
  public void setApplyPass(Duration time) {
    applyPass = time;
  }

  public void setCrowding(Crowding crowding) {
    this.crowding = crowding;
    if (crowding == Crowding.NEARLY_FULL) {
      world.report(new DiskHarmed(id)); // The node may now give its replicas up.
    }
  }

  public void setDiskFull(boolean fill) {
    full = fill;
    disk.setFull(fill);
    announce(fill, "full disk");
  }

  public void setFailingSyncs(boolean failing) {
    unreliable |= failing;
    disk.setFailingSyncs(failing);
    announce(failing, "failing syncs");
  }

  public void setCutFromRegistry(boolean cut) {
    cutFromRegistry = cut;
    announce(cut, "cut from the registry");
  }

  public long wallMillis() {
    return clock.wallMillis();
  }

  public void jumpWallClock(long millis) {
    world.trace().fault(id, "wall-clock jump");
    clock.jumpWall(millis);
  }

  public Image image() {
    world.trace().print(id, () -> "has its disk copied");
    return new Image(disk.image(), stores.image(), map, peerMilestones.snapshot());
  }

  public Machine machine() {
    return new Machine(image(), witness.testimony().orElseThrow());
  }

  /** Kills the process, and puts back an old disk with the witness that vouches for it. */
  public void restore(Machine machine) {
    rollBack(machine.image);
    witness.swear(machine.witnessed);
    unreliable = true;
  }

  /** Kills the process and empties the disk. */
  public void wipe() {
    tamper("wiped disk");
    empty();
  }

  /**
   * Kills the process, and gives the next one the node's other data path, which is empty at first.
   */
  public void switchPath() {
    tamper("other data path");
    Image left = image();
    if (otherPath == null) {
      empty();
    } else {
      putBack(otherPath);
    }
    otherPath = left;
    swapped = true;
  }

  private void empty() {
    disk.wipe();
    stores.putBack(List.of());
    forgetPeers();
    map = cluster.registry().firstMap(config);
    swapped = true;
  }

  /** Kills the process and puts an old disk back. The witness stays until a {@link #reboot}. */
  public void rollBack(Image image) {
    tamper("old disk");
    putBack(image);
    swapped = false;
  }

  private void putBack(Image image) {
    disk.restore(image.files);
    stores.putBack(image.stores);
    map = image.map;
    peerMilestones = new PeerMilestones(image.peers);
  }

  /** Gives a machine that has never run those stores, by group, as {@code viewq restore} does. */
  public void fill(List<MemoryStore> restored) {
    start(); // It makes the directory and its identity.
    crash();
    stores.putBack(restored);
  }

  /** Kills the process and damages its disk. */
  public void flipBit() {
    diskToDamage().flipBit();
  }

  /** Kills the process, and returns its disk for the caller to flip bits in. */
  public SimulatedDisk diskToDamage() {
    tamper("flipped bit");
    unreliable = true;
    return disk;
  }

  /** Ends every lasting fault, and starts the process if it is down. */
  public void heal() {
    disk.cancelCrash();
    setFailingSyncs(false);
    setDiskFull(false);
    setDiskStalled(false);
    setApplyBlocked(false);
    slowDiskBy(Duration.ZERO);
    applyPass = null;
    setPaused(false);
    setCutFromRegistry(false);
    if (process != null && process.isRetiring()) {
      crash();
    }
    start();
  }

  /** A wipe counts only now, since until a start it can be undone by putting a true copy back. */
  void directoryOpened() {
    if (swapped) {
      swapped = false;
      world.report(new DiskSwapped(id));
    }
  }

  /** Has a cut from the registry let grants pass, like a link that lasts just long enough. */
  public void letGrantsPass() {
    getsGrantsWhileCut = true;
  }

  boolean getsGrants() {
    return reachesRegistry() || getsGrantsWhileCut;
  }

  boolean reachesRegistry() {
    return !cutFromRegistry;
  }

  /** Takes the registry's word on each group, however old it is by now. */
  public void learn(List<Assignment> news) {
    List<Assignment> known = IntStream.range(0, news.size()).mapToObj(this::assignment).toList();
    List<Assignment> merged =
        IntStream.range(0, news.size()).mapToObj(it -> known.get(it).merge(news.get(it))).toList();
    if (!merged.equals(known)) {
      follow(WishedRegistry.mapAfter(map, merged));
    }
  }

  void follow(Topology newer) {
    map = newer;
    withProcess(running -> running.host.follow(map));
  }

  Topology map() {
    return map;
  }

  /** Returns the running process's ends of its connections. */
  @Nullable SimulatedPeers peers() {
    return process == null ? null : process.peers;
  }

  private Optional<ObservedReplica> observed(int group) {
    return process == null ? Optional.empty() : process.replicas.of(group);
  }

  void withProcess(Consumer<SimulatedProcess> action) {
    if (process != null) {
      action.accept(process);
    }
  }

  boolean isBlocked(Lane.Kind kind) {
    return paused
        || (stalled && kind == Lane.Kind.DISK)
        || (applyBlocked && kind == Lane.Kind.APPLY);
  }

  long delayMicros(Lane.Kind kind, long drawnMicros) {
    return switch (kind) {
      case CPU -> drawnMicros;
      case APPLY -> applyPass == null ? drawnMicros : applyPass.toNanos() / 1_000;
      case DISK -> drawnMicros + diskDelayMicros;
    };
  }

  Crowding crowding() {
    return crowding;
  }

  boolean isDiskFull() {
    return full;
  }

  /** Ends the process for a failure of its disk, provided that an injected fault explains it. */
  void fail(Throwable cause) {
    if (cause instanceof SimulatedDisk.Crash) {
      world.trace().fault(id, "death during disk work");
      onDiskCrash.run();
    } else if ((cause instanceof DiskFullException && full)
        || (cause instanceof IOException && !(cause instanceof RefusedException) && unreliable)) {
      world.trace().print(id, () -> "gives up: " + cause);
      crash();
    } else {
      throw new IllegalStateException(id + " failed by itself", cause);
    }
  }

  /**
   * Ends a process that is too old for one of its groups. Neither maps nor hellos keep it out here,
   * so that only the groups' own rules stop it.
   */
  void refuse(LevelException refusal) {
    world.trace().print(id, () -> "stops: " + refusal.getMessage());
    world.trace().reach("a program was too old");
    crash();
  }

  private void tamper(String fault) {
    crash();
    world.trace().fault(id, fault);
    world.report(new DiskHarmed(id));
  }

  private void announce(boolean begins, String fault) {
    if (begins) {
      world.trace().fault(id, fault);
    } else {
      world.trace().print(id, () -> "has no " + fault);
    }
    withProcess(SimulatedProcess::wake);
  }

  private void stop(String fault, boolean isSilent) {
    SimulatedProcess stopping = process;
    if (stopping == null) {
      return;
    }
    world.trace().fault(id, fault);
    process = null;
    paused = false;
    stopping.stop(isSilent);
    if (dice.chance(0.5)) {
      cluster.network().loseInFlightFrom(id);
    }
    cluster.network().ended(stopping.peers, isSilent);
    onExit.run();
  }
}
