package io.viewq.service;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Delivery;
import io.viewq.group.Epoch;
import io.viewq.group.Group;
import io.viewq.group.NodeId;
import io.viewq.group.Restore;
import io.viewq.group.Roster;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.log.Bundle;
import io.viewq.group.log.Entry.Stamp;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Request;
import io.viewq.rows.Changes;
import io.viewq.rows.WatchedStore;
import io.viewq.service.holders.HolderCommands;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.Device;
import io.viewq.state.DispatchConfig;
import io.viewq.state.LeftOutEntries;
import io.viewq.state.StateMachine;
import io.viewq.state.levels.Program;
import io.viewq.state.tasks.EntryLimits;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import io.viewq.state.zones.ZoneSource;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Three dispatchers on a perfect total order, whose links a test can stall. {@code a} is the
 * sequencer. Their caches differ, down to one that holds nothing.
 */
final class FakeGroup implements Clock {
  static final long RETRY_WINDOW_MILLIS = 600_000;

  /** Group time and the replicas' clock have different origins. */
  private static final long CLOCK_OFFSET_MILLIS = 7_000_000;

  private static final long DAY_MILLIS = 86_400_000;

  /** Messages, or a view if there are none. */
  private record Entry(Node sender, int senderEra, List<ByteBuffer> messages, Checkpoint after) {}

  private record Barrier(long number, int logSize) {}

  /** Null unless the nodes report their holders' waits. It stands for what each of them knows. */
  private HolderWaits holders;

  private HolderCommands intake;

  private final List<Entry> log = new ArrayList<>();
  private List<Checkpoint.DeliveredView> views = List.of();
  private Epoch epoch = Epoch.NONE;
  private final int groupNumber;
  private int level = Program.CURRENT.highestLevel();
  private long position;
  private long groupMillis;

  /** What all replicas' wall clocks showed when the group began. */
  long wallOriginMillis = 1_800_000_000_000L;

  final Node a;
  final Node b;
  final Node c;
  final List<Node> nodes;

  FakeGroup() {
    this(plenty());
  }

  /** Makes a group whose replica {@code a} shares its node's memory with other groups. */
  FakeGroup(RequestMemory memoryOfA) {
    this(memoryOfA, DispatchConfig.KEEP_EVENTS_MILLIS, 7);
  }

  private FakeGroup(RequestMemory memoryOfA, long keepEventsMillis, int groupNumber) {
    this.groupNumber = groupNumber;
    a = new Node(1, 1 << 20, memoryOfA, keepEventsMillis);
    b = new Node(2, 64 << 20, plenty(), keepEventsMillis);
    c = new Node(3, 0, plenty(), keepEventsMillis);
    nodes = List.of(a, b, c);
  }

  static FakeGroup keepingEventsFor(Duration time) {
    return new FakeGroup(plenty(), time.toMillis(), 7);
  }

  /**
   * Returns a clone with the next number, which goes on from the stores as they are, with those
   * rows.
   */
  FakeGroup fork(Consumer<Changes> childRows) {
    FakeGroup child = new FakeGroup(plenty(), DispatchConfig.KEEP_EVENTS_MILLIS, groupNumber + 1);
    Checkpoint at = b.store.checkpoint();
    child.log.addAll(log.subList(0, Math.toIntExact(at.index())));
    child.position = at.position();
    child.groupMillis = groupMillis;
    child.epoch = epoch;
    for (Node node : child.nodes) {
      Restore restore = node.store.restore(at);
      try (Snapshot snapshot = b.store.snapshot()) {
        copy(snapshot, restore);
      }
      restore.commit().join();
      node.store.write(at, childRows);
      node.start();
    }
    child.resume(0, 0);
    return child;
  }

  private static void copy(Snapshot snapshot, Restore restore) {
    Optional<byte[]> next = snapshot.next().join();
    for (; next.isPresent(); next = snapshot.next().join()) {
      restore.write(next.get()).join();
    }
  }

  private static RequestMemory plenty() {
    return new RequestMemory(1L << 40, 0, 1L << 40);
  }

  @Override
  public long monotonicMillis() {
    return groupMillis - CLOCK_OFFSET_MILLIS;
  }

  @Override
  public long wallMillis() {
    long downtimeMillis = views.isEmpty() ? 0 : views.getLast().view().downtimeMillis();
    return wallOriginMillis + groupMillis + downtimeMillis;
  }

  /** Has requeues wait for holders from now on, as they do on real nodes. */
  void watchHolders() {
    holders = new HolderWaits(this, () -> ZoneTable.of(1));
    intake = holders.newIntake();
  }

  /** Says that the cluster is at that level. Without this, it is at the highest. */
  FakeGroup atLevel(int newLevel) {
    level = newLevel;
    return this;
  }

  int logSize() {
    return log.size();
  }

  Device open(String worker) {
    return new Device(a.send(Device.open(worker)).result().getSessionOpened().getSession());
  }

  /** Lets time pass, tick by tick. */
  void pass(long millis) {
    for (long left = millis; left > 0; left -= Dispatcher.TICK_MILLIS) {
      leap(Math.min(left, Dispatcher.TICK_MILLIS));
    }
  }

  /** Lets time pass in the middle of an event. */
  void stall(long millis) {
    groupMillis += millis;
  }

  /** Lets time pass with a single tick. */
  void leap(long millis) {
    groupMillis += millis;
    if (holders != null) {
      intake.readUpTo(monotonicMillis());
      holders.heard(a.id, 0, holders.own());
    }
    nodes.forEach(node -> node.dispatcher.tick());
    settle();
  }

  /** Orders the first view of a granted era. */
  void beginEra() {
    beginEra(View.Cause.NEW_ERA);
  }

  void beginEra(View.Cause cause) {
    epoch = Epoch.firstOf(epoch.nextEra(0), 0);
    orderView(cause, 0, 0);
  }

  /** Goes on in a later era, without its first view's rules. */
  void recover() {
    epoch = Epoch.firstOf(epoch.nextEra(0), 0);
    resume(0, 0);
  }

  /** Orders a view that ends an outage. Group time has missed {@code downtimeMillis} in all. */
  void resume(long outageMillis, long downtimeMillis) {
    orderView(View.Cause.RESUMED, outageMillis, downtimeMillis);
  }

  void orderView(View.Cause cause, long outageMillis, long downtimeMillis) {
    List<NodeId> members = nodes.stream().map(node -> node.id).toList();
    long index = log.size() + 1L;
    View view =
        new View(
            index,
            index,
            epoch,
            a.id,
            members,
            Roster.vacant(members),
            cause,
            "a test",
            true,
            outageMillis,
            downtimeMillis);
    views = List.of(new Checkpoint.DeliveredView(view, position + 1, 0));
    order(a, List.of());
    settle();
  }

  /** Restarts every replica at once, so that group time goes on from the last entry. */
  void restartAll() {
    groupMillis = log.getLast().after().timeMillis();
    nodes.forEach(node -> node.outbox.clear());
    nodes.forEach(Node::restart);
    resume(Long.MAX_VALUE, 0);
  }

  /** Orders and delivers until nothing more happens. All nodes send before any hears. */
  void settle() {
    boolean busy = true;
    while (busy) {
      nodes.forEach(Node::flush);
      busy = false;
      for (Node node : nodes) {
        busy |= node.catchUp() || !node.tasks.isEmpty();
      }
    }
  }

  private void order(Node sender, List<ByteBuffer> messages) {
    position += Math.max(1, messages.size());
    Checkpoint after = new Checkpoint(log.size() + 1L, position, groupMillis, 0, views);
    log.add(new Entry(sender, sender.era, messages, after));
  }

  /** One replica. */
  final class Node implements Group {
    final WatchedStore store = new WatchedStore();
    final Queue<byte[]> outbox = new ArrayDeque<>();
    final RequestMemory memory;
    Dispatcher dispatcher;

    /** While false, its multicasts wait in the outbox. */
    boolean sending = true;

    /** While false, it is delivered nothing. */
    boolean hearing = true;

    int barriersAsked;
    int appliedReports;

    private final NodeId id;
    private DispatchConfig config;
    private final Queue<Barrier> barriers = new ArrayDeque<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private int delivered;

    /** Rises with each start and each snapshot, after which earlier messages are not local. */
    private int era;

    Node(int number, long cacheBytes, RequestMemory memory, long keepEventsMillis) {
      this.memory = memory;
      id = new NodeId(number);
      configure(cacheBytes, keepEventsMillis);
      start();
    }

    void restartKeepingEventsFor(Duration time) {
      configure(config.cacheBytes(), time.toMillis());
      restart();
    }

    private void configure(long cacheBytes, long keepEventsMillis) {
      config =
          new DispatchConfig(
              42,
              groupNumber,
              RETRY_WINDOW_MILLIS,
              DAY_MILLIS,
              EntryLimits.DEFAULT,
              cacheBytes,
              DispatchConfig.OVERRUN_BYTES,
              0,
              keepEventsMillis,
              Program.CURRENT);
    }

    /** Submits a request, and lets all that follows from it happen. */
    Client send(Request request) {
      Client client = submit(request);
      settle();
      return client;
    }

    Client submit(Request request) {
      return submit(request, new Client());
    }

    Client submit(Request request, Client client) {
      try {
        ValidRequest valid = ValidRequest.of(request);
        dispatcher.submit(valid, intake == null ? client : intake.watch(Call.of(valid, client)));
      } catch (InvalidRequestException e) {
        throw new AssertionError(e);
      }
      return client;
    }

    long storedTasks() {
      return new StateMachine(config, store, new Waiters(new WaitingClaimLimit(0, 0)))
          .board()
          .taskCount();
    }

    /** Returns what the entries that it has not heard would do to its state. */
    LeftOutEntries leaveOutTheRest(ZoneSource zones) {
      dispatcher.writeBack();
      List<byte[]> entries = new ArrayList<>();
      for (Entry entry : log.subList(delivered, log.size())) {
        Stamp stamp = new Stamp(epoch, entry.after().timeMillis(), delivered);
        List<byte[]> messages = entry.messages().stream().map(ByteBuffer::array).toList();
        int bytes = messages.stream().mapToInt(it -> it.length).sum();
        entries.add(
            (messages.isEmpty()
                    ? stamp.on(entry.after().view().orElseThrow())
                    : stamp.on(Bundle.of(entry.sender().id, 1, entries.size(), messages, bytes)))
                .bytes());
      }
      return new LeftOutEntries(config, store, zones, entries);
    }

    void sendOutbox() {
      sendAllBut(0);
    }

    void sendAllBut(int newest) {
      while (outbox.size() > newest) {
        order(this, List.of(ByteBuffer.wrap(outbox.remove())));
      }
    }

    void sendOutboxAsOneEntry() {
      order(this, outbox.stream().map(ByteBuffer::wrap).toList());
      outbox.clear();
    }

    void setServing(boolean serving) {
      Status.Role role = id.number() == 1 ? Status.Role.SEQUENCER : Status.Role.FOLLOWER;
      dispatcher.statusChanged(
          new Status(role, new NodeId(1), serving, serving, CLOCK_OFFSET_MILLIS, ""));
    }

    /** Starts again from what the store has, as after a crash. */
    void restart() {
      outbox.clear();
      barriers.clear();
      start();
      settle();
    }

    /** Copies the donor's state and begins to commit it. Deliveries go on from there. */
    CompletableFuture<Void> rebuildFrom(Node donor) {
      try (Snapshot snapshot = donor.dispatcher.snapshot().join()) {
        Restore restore = dispatcher.restore(snapshot.checkpoint()).join();
        copy(snapshot, restore);
        hearing = false;
        era++;
        CompletableFuture<Void> done =
            restore.commit().thenRun(() -> resumeFrom(snapshot.checkpoint()));
        settle();
        return done;
      }
    }

    @Override
    public void multicast(byte[] message) {
      outbox.add(message);
    }

    @Override
    public void barrier(long barrier) {
      barriersAsked++;
      barriers.add(new Barrier(barrier, log.size()));
    }

    @Override
    public void applied(Checkpoint checkpoint) {
      appliedReports++;
    }

    @Override
    public void saved(Checkpoint checkpoint) {
      throw new AssertionError("only the host knows what is durable");
    }

    @Override
    public void attest(Checkpoint checkpoint, long resultDigest) {}

    private void start() {
      era++;
      dispatcher = new Dispatcher(config, store, this, FakeGroup.this, tasks::add, memory);
      dispatcher.setLevelSource(() -> level);
      dispatcher.setRequeueLag(() -> holders == null ? Lag.NONE : holders.requeueLag(0));
      resumeFrom(store.checkpoint());
      setServing(true);
    }

    private void resumeFrom(Checkpoint checkpoint) {
      delivered = Math.toIntExact(checkpoint.index());
      hearing = true;
    }

    private void flush() {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      dispatcher.drain();
      if (sending) {
        sendOutbox();
      }
    }

    private boolean catchUp() {
      boolean busy = false;
      for (; hearing && delivered < log.size(); busy = true) {
        deliver(log.get(delivered++));
      }
      for (; !barriers.isEmpty() && barriers.peek().logSize() <= delivered; busy = true) {
        dispatcher.barrierPassed(barriers.remove().number());
      }
      return busy;
    }

    private void deliver(Entry entry) {
      if (entry.messages().isEmpty()) {
        dispatcher.viewChanged(entry.after().view().orElseThrow(), entry.after());
      } else {
        boolean local = entry.sender().id.equals(id) && entry.senderEra() == era;
        dispatcher.deliver(new Delivery(entry.sender().id, local, entry.messages(), entry.after()));
      }
    }
  }
}
