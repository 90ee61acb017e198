package io.viewq.server.directory;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.Origin;
import io.viewq.server.loop.IoLoop;
import io.viewq.server.loop.Pauses;
import io.viewq.server.peer.Connection;
import io.viewq.server.peer.Identity;
import io.viewq.server.peer.PeerPort;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Editor;
import io.viewq.server.topology.Member;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import io.viewq.server.topology.Verdict;
import io.viewq.storage.NodeStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's dealings with the directory group, on a thread of their own: it keeps the map
 * current, passes it on, and gets proposals to a replica. No request for a zone waits for any of
 * that. Any thread may use the public methods.
 */
public final class Directory implements MapSource, AutoCloseable {
  private static final int TICK_MILLIS = 50;
  private static final int REPORT_MILLIS = 500;
  private static final int PATIENCE_MILLIS = Steward.PATIENCE_MILLIS;

  /** Proposals under way at this node. More are answered as unavailable. */
  private static final int MAX_PROPOSALS = 512;

  /** Twice the height of the largest tree. It ends a proposal that is going round in a circle. */
  private static final int MAX_HOPS = 10;

  /** An era lasts at least a second, in which far fewer versions can be made. */
  private static final long VERSIONS_PER_ERA = 1_000;

  /** How long after the roll call a {@link Sentry} has to show that the cluster is not new. */
  private static final int TICKS_FOR_SENTRIES = 1_000 / TICK_MILLIS;

  private static final Logger LOG = LoggerFactory.getLogger(Directory.class);

  private final NodeId self;
  private final ClusterConfig cluster;
  private final MapCache cache;
  private final NodeStorage storage;
  private final Clock clock;
  private final Pauses pauses;
  private final IoLoop loop;
  private final Uplink uplink;
  private final Visitor visitor;
  private final RollCall rollCall;
  private final AwaitedMap awaited = new AwaitedMap();
  private final Branch.End end = new ThisEnd();
  private final Set<Branch> branches = new LinkedHashSet<>();
  private final Set<Change> reporting = new HashSet<>();
  private final List<Consumer<Topology>> watchers = new ArrayList<>();
  private @Nullable Office office;
  private Tree tree;
  private int proposals;
  private boolean isRevokingAgain;
  private volatile int ticksSinceRollCall;
  private volatile boolean wasCalledByAddedNode;
  private volatile boolean leavesFoundingToOthers;
  private volatile boolean isInTouch;
  private volatile boolean isReady;

  public Directory(
      Identity identity,
      MapCache cache,
      NodeStorage storage,
      Clock clock,
      Consumer<Throwable> failed) {
    this.self = identity.self();
    this.cluster = identity.config().cluster();
    this.cache = cache;
    this.storage = storage;
    this.clock = clock;
    this.pauses = new Pauses(clock);
    this.loop = new IoLoop("directory", failed);
    this.uplink = new Uplink(identity, loop, clock, this::open);
    this.tree = Tree.of(cache.get(), cluster.directory());
    this.visitor = new Visitor(identity, loop, this::open);
    this.rollCall = new RollCall(self, cache.get());
    loop.every(Visitor.PERIOD_MILLIS, () -> visitor.visitAbsent(tree.childrenOf(self), branches));
    if (cluster.origin() instanceof Origin.Added added && added.founder().isPresent()) {
      Sentry sentry = new Sentry(identity, loop, added.founder().get(), this::open);
      loop.every(Sentry.PERIOD_MILLIS, () -> sentry.tick(map(), branches));
    }
  }

  /** Tells the watcher of the map now, and of each newer one at once. Call it before the start. */
  public void watch(Consumer<Topology> watcher) {
    watchers.add(watcher);
    watcher.accept(mapWithAllRevocations());
  }

  /** Runs a chore that may block for a moment, once the directory has started. */
  public void execute(Runnable chore) {
    loop.execute(chore);
  }

  /** Repeats a chore that may block for a moment. */
  public void every(long periodMillis, Runnable chore) {
    loop.every(periodMillis, chore);
  }

  /** {@code saved} is told of a newer map once the node cannot start again with an older one. */
  public void start(Consumer<Topology> saved) {
    loop.every(TICK_MILLIS, () -> tick(saved));
    loop.every(REPORT_MILLIS, this::reportStart);
    loop.every(REPORT_MILLIS, this::revokeAgain);
    loop.every(AwaitedMap.ROUND_MILLIS, this::tellOfAwaitedMap);
    loop.every(MapCache.RETRY_MILLIS, cache::renewSeed);
    loop.start();
  }

  public PeerPort.Acceptor acceptor() {
    return new PeerPort.Acceptor(loop, this::open);
  }

  @Override
  public Topology map() {
    return cache.get();
  }

  @Override
  public Topology firstMap() {
    return Topology.of(cluster);
  }

  @Override
  public boolean mayHaveSeenMoves() {
    return cache.mayHaveSeenMoves();
  }

  @Override
  public boolean keepsSeedCurrent() {
    return cache.keepsSeedCurrent();
  }

  @Override
  public boolean isInTouch() {
    return isInTouch;
  }

  /** Whether there is word of a newer map than has arrived. Only for the directory's thread. */
  public boolean knowsOfNewerMap() {
    return awaited.isNewerThan(map().version());
  }

  /** Whether a newer map is on its way here. Only for the directory's thread. */
  public boolean isReceivingMap() {
    return branches.stream().anyMatch(Branch::isBringingMap);
  }

  /** Whether this node has a replica of the directory group that is a caught-up voter. */
  public boolean isReady() {
    return isReady;
  }

  @Override
  public boolean forbidsFounding(int group) {
    return wasCalledByAddedNode && group == cluster.directory();
  }

  /** Has this node begin no founding, since it may be on a wrong path. Call it before the start. */
  public void leaveFoundingToOthers() {
    leavesFoundingToOthers = true;
  }

  @Override
  public Optional<String> foundingAwaits(int group, Topology followed) {
    if (leavesFoundingToOthers) {
      return Optional.of(
          "a node that has its data, in case an earlier release's cluster is not new:"
              + " check each node's --data and its mount; or, only if it has never served, run"
              + " 'viewq restore' on one of the group's nodes");
    }
    boolean isDirectory = group == cluster.directory();
    if (!isDirectory && cluster.isRestored()) {
      return Optional.of(
          "'viewq restore' on one of its nodes, since the cluster begins from a backup");
    }
    if (followed.isPublished() || (isDirectory && isClusterNew())) {
      return Optional.empty();
    }
    List<NodeId> absent = rollCall.absent();
    return Optional.of(
        absent.isEmpty()
            ? "the directory's word that the group is new, which may need every node to be up"
            : "%s to start, so that the directory can tell whether the cluster is new"
                .formatted(absent));
  }

  /** Calls on those of a group's replicas to which there is no link, for their maps. */
  public void compareWithNodesOf(int group) {
    loop.execute(
        () ->
            visitor.visitAbsent(
                map().replicasOf(group).stream().filter(node -> !node.equals(self)).toList(),
                branches));
  }

  /** Returns the verdict, within a few seconds. */
  public CompletableFuture<Verdict> propose(Proposal proposal) {
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    loop.execute(
        () -> {
          var _ = end.pass(proposal, 0).thenAccept(verdict::complete);
        });
    return verdict;
  }

  @Override
  public void report(Change.Report report) {
    loop.execute(
        () -> {
          if (reporting.add(report)) {
            var _ = end.pass(Proposal.of(report), 0).thenRun(() -> reporting.remove(report));
          }
        });
  }

  @Override
  public Register seat(Register.Seat seat) {
    StoredRegister stored = new StoredRegister(storage, cluster.directory(), loop);
    Register.Content content = stored.content();
    Office opened = new Office(seat);
    loop.execute(() -> office = opened);
    opened.changed(content);
    return new Register(seat, stored, opened, stored.checkpoint(), content);
  }

  @Override
  public void unseat(Runnable then) {
    loop.execute(
        () -> {
          office = null;
          isReady = false;
          then.run();
        });
  }

  @Override
  public void close() {
    loop.close();
  }

  /** A node is ticked off only once its map has been taken, so the map must be read second. */
  private boolean isClusterNew() {
    return ticksSinceRollCall >= TICKS_FOR_SENTRIES
        && !wasCalledByAddedNode
        && !map().isPublished();
  }

  private Branch open(Connection connection) {
    if (!map().isPublished()
        && !map().groups().isEmpty()
        && map().find(connection.peer()).isEmpty()
        && !wasCalledByAddedNode) {
      wasCalledByAddedNode = true;
      LOG.warn(
          "{} has called, which was added to this cluster after this node's files were written. So"
              + " the cluster is not new, and this node will not found it again",
          connection.peer());
    }
    Branch branch = new Branch(connection, end);
    branches.add(branch);
    return branch;
  }

  private void tick(Consumer<Topology> saved) {
    pauses.tick();
    uplink.tick(tree);
    if (!map().isPublished()) {
      visitor.visitAbsent(rollCall.absent(), branches);
      if (rollCall.absent().isEmpty()) {
        ticksSinceRollCall = Math.min(ticksSinceRollCall + 1, TICKS_FOR_SENTRIES);
      }
    }
    if (office != null) {
      office.step();
    }
    if (cache.save()) {
      saved.accept(map());
      // Not sooner, so that a node that is removed has been told.
      List.copyOf(branches).stream()
          .filter(branch -> map().find(branch.peer()).isEmpty())
          .forEach(Branch::close);
    }
  }

  private void tellOfAwaitedMap() {
    branches.forEach(Branch::announceAgain);
    DirectoryFrame.Awaits word = awaited.endRound();
    if (knowsOfNewerMap()) {
      branches.forEach(branch -> branch.tell(word));
    }
  }

  private void reportStart() {
    if (map().find(self).filter(member -> member.state() == Member.State.JOINING).isPresent()) {
      report(new Change.Started(self));
    }
  }

  private Topology mapWithAllRevocations() {
    return map()
        .withRevoked(
            Stream.concat(map().revoked().stream(), cache.lostRevocations().stream()).toList());
  }

  /** A revocation is for good, so one that a recovery has lost comes back from any node. */
  private void revokeAgain() {
    List<String> lost = cache.lostRevocations();
    if (!lost.isEmpty() && !isRevokingAgain) {
      isRevokingAgain = true;
      var _ =
          end.pass(Proposal.of(new Change.Revoke(lost)), 0)
              .thenAccept(
                  verdict -> {
                    isRevokingAgain = false;
                    if (verdict instanceof Verdict.Refused(String reason)) {
                      LOG.error("cannot revoke the tokens {} again: {}", lost, reason);
                      cache.forgetLostRevocations();
                    }
                  });
    }
  }

  private final class ThisEnd implements Branch.End {
    @Override
    public Register.Content newest() {
      return cache.packed();
    }

    @Override
    public void announced(long version, int rounds) {
      if (version > map().version()) {
        awaited.hear(version, rounds);
      }
    }

    @Override
    public void heard(NodeId peer) {
      isInTouch = true;
      rollCall.heard(peer);
      if (office != null && office.canvass != null) {
        office.canvass.heard(peer);
      }
    }

    @Override
    public void learn(Register.Content content) throws IOException {
      Topology before = map();
      if (cache.offer(content)) {
        MapLog.changed(self, before, map());
        tree = Tree.of(map(), cluster.directory());
        branches.forEach(Branch::update);
        watchers.forEach(watcher -> watcher.accept(mapWithAllRevocations()));
      }
    }

    @Override
    public CompletableFuture<Verdict> pass(Proposal proposal, int hops) {
      if (proposals >= MAX_PROPOSALS
          || hops > MAX_HOPS
          || pauses.waitedMillis() >= PATIENCE_MILLIS) {
        return CompletableFuture.completedFuture(new Verdict.Unavailable());
      }
      CompletableFuture<Verdict> verdict = new CompletableFuture<>();
      proposals++;
      loop.after(PATIENCE_MILLIS, () -> verdict.complete(new Verdict.Unavailable()));
      if (office != null && office.isServing) {
        office.steward.take(proposal, verdict);
      } else {
        uplink.ask(proposal, hops, verdict);
      }
      return verdict.whenComplete((_, _) -> proposals--);
    }

    @Override
    public void closed(Branch branch) {
      branches.remove(branch);
      uplink.closed(branch);
    }
  }

  /**
   * What goes with a replica of the directory here. It hears the register on the replica's thread.
   */
  private final class Office implements Register.Listener {
    private final Steward steward;
    private volatile boolean isServing;
    private volatile long clockOffsetMillis;
    private volatile long downtimeMillis;
    private long firstVersionOfEra;
    private @Nullable Canvass canvass;

    Office(Register.Seat seat) {
      steward =
          new Steward(
              new Editor(cluster),
              clock,
              () -> clock.monotonicMillis() + clockOffsetMillis + downtimeMillis,
              call -> seat.execute(() -> call.accept(seat.group())));
    }

    void step() {
      if (map().version() < firstVersionOfEra && !hasNewestMap()) {
        return;
      }
      if (isServing && isClusterNew()) {
        steward.publishFirst(map());
      }
      steward.step(map());
    }

    /**
     * After a recovery, the next version outranks all others, so it must be made from the newest.
     */
    private boolean hasNewestMap() {
      if (canvass == null) {
        Stream<NodeId> compared = branches.stream().filter(Branch::isCompared).map(Branch::peer);
        canvass = new Canvass(Stream.concat(Stream.of(self), compared).toList(), clock);
      }
      if (canvass.isOver(map())) {
        return true;
      }
      visitor.visitAbsent(canvass.nextToCall(map()), branches);
      return false;
    }

    /** Absent nodes may hold versions that a recovery has lost, so none of those is used again. */
    @Override
    public void inEra(long era) {
      loop.execute(
          () -> {
            if (era * VERSIONS_PER_ERA > firstVersionOfEra) {
              firstVersionOfEra = era * VERSIONS_PER_ERA;
              steward.leapTo(firstVersionOfEra);
              canvass = null;
            }
          });
    }

    @Override
    public void afterDowntime(long millis) {
      downtimeMillis = millis;
    }

    @Override
    public void changed(Register.Content content) {
      loop.execute(
          () -> {
            try {
              end.learn(content);
            } catch (IOException e) {
              throw new UncheckedIOException("cannot read the map that the directory holds", e);
            }
            step();
          });
    }

    @Override
    public void barrierPassed(long barrier) {
      loop.execute(() -> steward.barrierPassed(barrier));
    }

    @Override
    public void statusChanged(Status status) {
      clockOffsetMillis = status.clockOffsetMillis();
      isServing = status.serving();
      isReady = status.ready();
    }
  }
}
