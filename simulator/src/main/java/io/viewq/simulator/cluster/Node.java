package io.viewq.simulator.cluster;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.store.MemoryStore;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Assignment;
import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.group.RosterStatus;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.flush.Consent;
import io.viewq.group.log.Mark;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.disk.SimulatedDisk;
import io.viewq.simulator.disk.SimulatedWitness;
import io.viewq.simulator.observe.Observation.DiskHarmed;
import io.viewq.simulator.observe.Observation.DiskSwapped;
import io.viewq.simulator.observe.Observation.ProofLost;
import io.viewq.storage.disk.DiskFullException;
import io.viewq.storage.identity.RefusedException;
import io.viewq.storage.identity.Witness.Testimony;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One machine, with all that outlives a process, and the faults that can befall it. */
public final class Node {
  /** All that a node had stored at one moment. */
  public record Image(
      SimulatedDisk.Image files, List<MemoryStore> stores, List<Assignment> assignments) {}

  /** An image that includes the memory, of which only the witness outlives a process. */
  public record Machine(Image image, Testimony witnessed) {}

  final Cluster cluster;
  final World world;
  final Dice dice;
  final NodeClock clock;
  final SimulatedDisk disk;
  final SimulatedWitness witness = new SimulatedWitness();
  final Stores stores;
  private final NodeId id;

  /** What the node has heard from the registry. It is on the disk, and shares that disk's fate. */
  private List<Assignment> assignments;

  /** The groups that the node has on record as founded, beside its configuration. */
  private final Set<Integer> founded = new HashSet<>();

  /** What is on the data path that the node is not using, if it has ever used two. */
  private @Nullable Image otherPath;

  private @Nullable NodeProcess process;
  private Runnable onExit = () -> {};
  private Runnable onDiskCrash = this::crash;
  private long runningSinceMillis;
  private boolean paused;
  private boolean stalled;
  private boolean full;
  private boolean unreliable;
  private boolean swapped;
  private boolean cutFromRegistry;
  boolean canSetAside = true;
  long diskDelayMicros;

  Node(Cluster cluster, NodeId id) {
    this.cluster = cluster;
    this.id = id;
    world = cluster.world;
    dice = world.newDice();
    clock = new NodeClock(world.scheduler(), dice);
    disk = new SimulatedDisk(dice.fork().generator());
    stores = new Stores(cluster.setup().groups());
    assignments = cluster.foundingAssignments;
  }

  public NodeId id() {
    return id;
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Returns what the replica last told its application. */
  public Status status(int group) {
    return host(group).map(GroupHost::status).orElse(Status.STARTING);
  }

  /** Returns the running replica's last delivered view. */
  public Optional<View> view(int group) {
    return delivered(group).view();
  }

  /** Returns what the running replica says of its group's roster. */
  public Optional<RosterStatus> rosterStatus(int group) {
    return host(group).map(GroupHost::rosterStatus);
  }

  /** Whether the running process has a replica of the group, or stores anything of one. */
  public boolean holds(int group) {
    return process != null && process.tenancy.holds(group);
  }

  /** Returns what the node last heard from the registry. */
  public Assignment assignment(int group) {
    return assignments.get(group);
  }

  public SimulatedDisk disk() {
    return disk;
  }

  /** Returns how far the running replica has delivered. */
  public Checkpoint delivered(int group) {
    return host(group).map(GroupHost::delivered).orElse(Checkpoint.ORIGIN);
  }

  /** Gives the operator's word, as {@code viewq recover} does, and returns whether it was taken. */
  public boolean recover(int group, Consent consent) {
    return host(group).map(host -> host.replica().recover(consent)).orElse(false);
  }

  /** Returns where the replica's log ends, as {@code viewq recover} is told. */
  public Optional<Mark> logEnd(int group) {
    return host(group).flatMap(host -> host.replica().logEnd());
  }

  /** Sets whether there is room for a copy of what a recovery outranks. */
  public void allowSettingAside(boolean isAllowed) {
    canSetAside = isAllowed;
  }

  /** Has a replica give up its data if it may, which for its group is like a wiped disk. */
  public boolean withdraw(int group) {
    boolean withdrew = !paused && host(group).filter(it -> it.replica().withdraw()).isPresent();
    if (withdrew) {
      world.trace().fault(id, "withdrawal");
      world.report(new DiskHarmed(id));
    }
    return withdrew;
  }

  /** Tells the running process that the group is on record as founded. */
  public void forbidFounding(int group) {
    host(group).orElseThrow().replica().forbidFounding();
  }

  public boolean hasSeenFounded(int group) {
    return founded.contains(group);
  }

  void recordFounded(int group) {
    founded.add(group);
  }

  /** Sets what happens whenever the process ends or fails to start. */
  public void onExit(Runnable listener) {
    onExit = listener;
  }

  /** Takes a client's request, which is lost unless a replica of the group runs here. */
  public void submit(int group, ValidRequest request, Caller caller) {
    host(group).ifPresent(host -> host.submit(request, caller));
  }

  /** Whether one replica has run, and never been paused, since that simulated time. */
  public boolean hasRunSince(int group, long millis) {
    return !paused
        && runningSinceMillis < millis
        && host(group).filter(host -> host.startedMillis() < millis).isPresent();
  }

  /** Starts the process, unless it is running. */
  public void start() {
    if (process != null) {
      return;
    }
    try {
      process = new NodeProcess(this);
    } catch (IOException | SimulatedDisk.Crash cause) {
      fail(cause);
      onExit.run();
      return;
    }
    runningSinceMillis = world.scheduler().nowMillis();
    cluster.network().connect(id);
  }

  /** Kills the process. The page cache and the witness stay, and peers find its port closed. */
  public void crash() {
    if (stop("crash")) {
      cluster.network().refuse(id);
    }
  }

  /** Cuts the power. Unsynced writes and the witness are lost, and peers hear only silence. */
  public void reboot() {
    stop("reboot");
    disk.losePower();
    witness.reboot();
    clock.reboot();
    world.report(new ProofLost(id));
  }

  /** Hands the node's work over and then exits, as on SIGTERM. */
  public void retire(int graceMillis) {
    NodeProcess retiring = process;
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

  /** Makes each operation on the disk take that much longer. */
  public void slowDiskBy(Duration delay) {
    diskDelayMicros = delay.toNanos() / 1_000;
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

  public void jumpWallClock(long millis) {
    world.trace().fault(id, "wall-clock jump");
    clock.jumpWall(millis);
  }

  public Image image() {
    world.trace().print(id, () -> "has its disk copied");
    return new Image(disk.image(), stores.image(), assignments);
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
    assignments = cluster.foundingAssignments;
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
    assignments = image.assignments;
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
    slowDiskBy(Duration.ZERO);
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

  boolean reachesRegistry() {
    return !cutFromRegistry;
  }

  /** Takes the registry's word on each group, however old it is by now. */
  public void learn(List<Assignment> news) {
    assignments =
        IntStream.range(0, news.size()).mapToObj(it -> assignment(it).merge(news.get(it))).toList();
  }

  /** A node that is down refuses nobody: what is sent to it may reach its next process. */
  boolean linksTo(NodeId other) {
    return process == null || process.tenancy.isNeighbour(other);
  }

  private Optional<GroupHost> host(int group) {
    return process == null ? Optional.empty() : process.tenancy.host(group);
  }

  void withProcess(Consumer<NodeProcess> action) {
    if (process != null) {
      action.accept(process);
    }
  }

  boolean isBlocked(Lane.Kind kind) {
    return paused || (stalled && kind == Lane.Kind.DISK);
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
    withProcess(NodeProcess::wake);
  }

  private boolean stop(String fault) {
    NodeProcess stopping = process;
    if (stopping == null) {
      return false;
    }
    world.trace().fault(id, fault);
    process = null;
    paused = false;
    stopping.stop();
    if (dice.chance(0.5)) {
      cluster.network().loseInFlightFrom(id);
    }
    onExit.run();
    return true;
  }
}
