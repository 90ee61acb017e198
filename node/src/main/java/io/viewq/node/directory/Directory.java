package io.viewq.node.directory;

import static io.viewq.cluster.topology.DirectoryRecovery.VERSIONS_PER_ERA;
import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Adoption;
import io.viewq.cluster.topology.DirectoryRecovery;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.ForgottenPage;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.UnheardNodes;
import io.viewq.group.Clock;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.loop.Pauses;
import io.viewq.loop.Scheduler;
import io.viewq.state.access.RevocationSource;
import io.viewq.storage.NodeDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's dealings with the directory group, on a thread of their own: it keeps the map
 * current, passes it on, and gets proposals to a replica. No request for a zone waits for any of
 * that. Any thread may use the public methods.
 */
public final class Directory implements MapSource {
  static final int TICK_MILLIS = 50;
  private static final int REPORT_MILLIS = 500;
  private static final int PATIENCE_MILLIS = ProposalHandler.PATIENCE_MILLIS;

  /** Proposals under way at this node. More are answered as unavailable. */
  private static final int MAX_PROPOSALS = 512;

  /** Of the maps that an operator gives a directory that is down, it keeps the last so many. */
  private static final int MAX_KEPT_REMINDERS = 4;

  /** Twice the height of the largest tree. It ends a proposal that is going round in a circle. */
  private static final int MAX_HOPS = 10;

  private final NodeId self;
  private final ClusterConfig cluster;
  private final MapCache cache;
  private final SaveDelay saveDelay;
  private final NodeDisk storage;
  private final Clock clock;
  private final Pauses pauses;
  private final Scheduler loop;
  private final Uplink uplink;
  private final MapComparer comparer;
  private final FoundingPermit permit;
  private final FoundingGuard founding;
  private final RecoveryInquiries inquiries;
  private final ProgramPoll programs;
  private final ReminderSender reminderSender;
  private final Strangers strangers;
  private final RecoveryTokens recoveryTokens = new RecoveryTokens();
  private final MapQuestions questions = new MapQuestions();
  private final MapTreeLink.End end = new ThisEnd();
  private final Set<MapTreeLink> branches = new LinkedHashSet<>();
  private final Set<MapChange> reporting = new HashSet<>();
  private final List<Consumer<Topology>> watchers = new ArrayList<>();
  private @Nullable Office office;
  private Supplier<CompletableFuture<List<Integer>>> groupsWithData = CompletableFuture::new;
  private Optional<RevocationSource> revocations = Optional.empty();
  private MapTree tree;
  private int proposals;
  private volatile boolean isInTouch;
  private volatile boolean isReady;

  /**
   * @param loop its thread, which {@code links} also use. Start it after {@link #start}
   * @param randomSeed differs for each process
   */
  public Directory(
      NodeConfig node,
      MapCache cache,
      FoundingPermit permit,
      NodeDisk storage,
      Clock clock,
      Scheduler loop,
      DirectoryLinks links,
      long randomSeed) {
    this.self = node.self();
    this.cluster = node.cluster();
    this.cache = cache;
    this.saveDelay = new SaveDelay(self, clock, randomSeed);
    this.storage = storage;
    this.clock = clock;
    this.pauses = new Pauses(clock);
    this.loop = loop;
    this.uplink = new Uplink(self, links, clock, randomSeed, this::open);
    this.tree = treeOf(cache, cluster);
    this.comparer = new MapComparer(links, loop, this::open);
    this.programs = new ProgramPoll(node, links);
    this.reminderSender = new ReminderSender(cache, this::pass);
    this.strangers = new Strangers(clock);
    this.permit = permit;
    this.founding = new FoundingGuard(node, cache, permit);
    this.inquiries = new RecoveryInquiries(self, clock, cache.get());
    loop.every(MapComparer.PERIOD_MILLIS, this::visit);
    if (cluster.origin() instanceof Origin.Added added && added.founder().isPresent()) {
      FounderCaller founderCaller =
          new FounderCaller(self, links, added.founder().get(), this::open);
      loop.every(FounderCaller.PERIOD_MILLIS, () -> founderCaller.tick(map(), branches));
    }
  }

  /** Tells the watcher of the map now, and of each newer one at once. Call it before the start. */
  public void watch(Consumer<Topology> watcher) {
    watchers.add(watcher);
    watcher.accept(mapWithAllRevocations());
  }

  /** Call it before any group is hosted. */
  public void setRevocations(RevocationSource source) {
    revocations = Optional.of(source);
  }

  @Override
  public Optional<RevocationSource> revocations() {
    return revocations;
  }

  public RecoveryTokens recoveryTokens() {
    return recoveryTokens;
  }

  @Override
  public String recoveryTokenOf(int group) {
    return recoveryTokens.of(group);
  }

  /** Runs a chore that may block for a moment, once the directory has started. */
  public void execute(Runnable chore) {
    loop.execute(chore);
  }

  /** Returns its thread, for chores that need timers of their own. */
  public Scheduler scheduler() {
    return loop;
  }

  /** Repeats a chore that may block for a moment. */
  public void every(long periodMillis, Runnable chore) {
    loop.every(periodMillis, chore);
  }

  /**
   * Begins its work.
   *
   * @param saved is told of a newer map once the node cannot start again with an older one
   * @param groupsWithData tells of which groups this node has anything, for others' recoveries
   */
  public void start(
      Consumer<Topology> saved, Supplier<CompletableFuture<List<Integer>>> groupsWithData) {
    this.groupsWithData = groupsWithData;
    loop.every(TICK_MILLIS, () -> tick(saved));
    loop.every(REPORT_MILLIS, this::reportStart);
    loop.every(TICK_MILLIS / 2, this::askIfDue);
    loop.every(REPORT_MILLIS, reminderSender::tick);
    loop.every(MapCache.RETRY_MILLIS, cache::renewSeed);
  }

  /** Takes a link that another node has dialled. For its thread. */
  public void accept(DirectoryLinks.Link link) {
    var _ = open(link);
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
  public boolean isInTouch() {
    return isInTouch;
  }

  @Override
  public boolean isFenced() {
    return cache.standing() == MapStanding.FENCED;
  }

  @Override
  public boolean mayBeIncomplete() {
    return cache.mayBeIncomplete();
  }

  /** {@code isStalled} says whether this node has a replica of that group which does not serve. */
  public CompletableFuture<ForgottenPage> forgotten(IntPredicate isStalled) {
    return CompletableFuture.supplyAsync(
        () ->
            new ForgottenPage(
                self,
                cache.newest().directoryEra(),
                isFenced(),
                cache.forgottenMaps().stream()
                    .map(it -> ForgottenPage.History.of(cache.newest(), it))
                    .toList(),
                strangers.recent(),
                new Adoption(cache.newest(), map())
                    .unknown()
                    .groups()
                    .filter(isStalled)
                    .boxed()
                    .toList()),
        loop);
  }

  /**
   * Takes an operator's word that what the directory has forgotten is not to be adopted.
   *
   * @param saveTasks is first given a fenced node's groups that the directory lacks, or has in
   *     another era
   * @return whether the node is fenced, and so must now end. See {@link MapCache#discard}
   */
  public CompletableFuture<Boolean> discard(
      Function<List<Integer>, CompletableFuture<?>> saveTasks) {
    return CompletableFuture.supplyAsync(this::supersededGroups, loop)
        .thenCompose(
            groups -> saveTasks.apply(groups).thenApplyAsync(_ -> discardNow(groups), loop));
  }

  @Override
  public long ask() {
    return questions.ask();
  }

  @Override
  public boolean isAnswered(long ticket) {
    return questions.isAnswered(ticket);
  }

  /** Whether this node has a replica of the directory group that is a caught-up voter. */
  public boolean isReady() {
    return isReady;
  }

  @Override
  public boolean forbidsFounding(int group) {
    return founding.forbids(group);
  }

  @Override
  public Optional<String> foundingAwaits(int group, Topology followed, boolean hasData) {
    return founding.awaits(group, followed, hasData);
  }

  /** Takes an operator's word that the cluster has never served. */
  public void permitFounding() {
    permit.renew();
  }

  /** See {@link MapCache#isFromData}. */
  public boolean isMapFromData() {
    return cache.isFromData();
  }

  /**
   * Holds an {@link Inquiry}, and returns within a few seconds why any of those groups may not
   * begin again here.
   */
  public CompletableFuture<Map<Integer, String>> obstaclesToBeginning(List<Integer> groups) {
    CompletableFuture<Map<Integer, String>> obstacles = new CompletableFuture<>();
    loop.execute(() -> inquiries.begin(groups, this::pass, obstacles));
    return obstacles;
  }

  @Override
  public CompletableFuture<List<MapChange.NodeProgram>> askPrograms() {
    return CompletableFuture.completedFuture(map()).thenComposeAsync(programs::ask, loop);
  }

  @Override
  public CompletableFuture<ProposalResult> propose(Proposal proposal) {
    CompletableFuture<ProposalResult> verdict = new CompletableFuture<>();
    loop.execute(
        () -> {
          if (office != null) {
            office.keepForRecovery(proposal);
          }
          var _ = pass(proposal).thenAccept(verdict::complete);
        });
    return verdict;
  }

  @Override
  public void report(MapChange.Report report) {
    loop.execute(
        () -> {
          if (cache.standing() == MapStanding.FOLLOWS && reporting.add(report)) {
            var _ = pass(Proposal.of(report)).thenRun(() -> reporting.remove(report));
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

  private List<Integer> supersededGroups() {
    Adoption adoption = new Adoption(cache.newest(), map());
    List<Integer> unknown = adoption.unknown().groups().boxed().toList();
    return map()
        .dataGroups()
        .filter(group -> isFenced() && (unknown.contains(group) || adoption.isInAnotherEra(group)))
        .boxed()
        .toList();
  }

  private boolean discardNow(List<Integer> saved) {
    if (!saved.containsAll(supersededGroups())) {
      throw new IllegalStateException("the cluster's map has changed meanwhile");
    }
    if (!isFenced()) {
      cache.dropForgottenMaps();
      return false;
    }
    try {
      cache.discard();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return true;
  }

  /** A fenced node also calls its neighbours, since they may not reach anyone else who knows. */
  private void visit() {
    comparer.visitAbsent(tree.childrenOf(self), branches);
    if (isFenced()) {
      comparer.visitAbsent(map().neighboursOf(self), branches);
    }
    branches.forEach(branch -> branch.stranger().ifPresent(strangers::saw));
  }

  private CompletableFuture<ProposalResult> pass(Proposal proposal) {
    return end.pass(proposal, 0);
  }

  private MapTreeLink open(DirectoryLinks.Link link) {
    founding.linkedTo(link.peer());
    MapTreeLink branch = new MapTreeLink(link, end);
    branches.add(branch);
    branch.stranger().ifPresent(strangers::saw);
    return branch;
  }

  private void tick(Consumer<Topology> saved) {
    pauses.tick();
    uplink.tick(tree);
    if (!map().isPublished()) {
      comparer.visitAbsent(founding.absent(), branches);
      branches.forEach(MapTreeLink::sharePermit);
    }
    founding.tick(this::pass);
    if (office != null) {
      office.step();
    }
    if (!(cache.isAllKnown() && saveDelay.holdsBack(map())) && cache.save()) {
      saveDelay.noteSaved(map());
      saved.accept(map());
      inquiries.follow(map());
      // Not sooner, so that a node that is removed has been told.
      List.copyOf(branches).stream()
          .filter(branch -> map().find(branch.peer()).isEmpty())
          .forEach(MapTreeLink::close);
    }
    inquiries.tick(branches, heirs -> comparer.visitAbsent(heirs, branches));
  }

  private void askIfDue() {
    if (map().isPublished()) {
      questions.tick(map(), this::pass);
    }
  }

  private void reportStart() {
    boolean isAwaited =
        map()
            .find(self)
            .filter(it -> it.state() == Member.State.JOINING || it.unheard())
            .isPresent();
    if (isAwaited && cache.isAllKnown()) {
      report(new MapChange.Started(self));
    }
  }

  /** A node that keeps to its own map must still find the directory where that is now. */
  private static MapTree treeOf(MapCache cache, ClusterConfig cluster) {
    return MapTree.of(cache.get().withGroups(cache.newest().groups()), cluster.directory());
  }

  private Topology mapWithAllRevocations() {
    return map()
        .withRevoked(
            Stream.concat(cache.newest().revoked().stream(), cache.lostRevocations().stream())
                .toList());
  }

  private final class ThisEnd implements MapTreeLink.End {
    @Override
    public Register.Content newest() {
      return cache.packed();
    }

    @Override
    public void heard(NodeId peer) {
      isInTouch = true;
      founding.heard(peer);
      if (office != null && office.newestMapSearch != null) {
        office.newestMapSearch.heard(peer);
      }
    }

    @Override
    public void learn(Register.Content content) throws IOException {
      Topology before = map();
      boolean wasFenced = isFenced();
      if (cache.offer(content)) {
        MapLog.changed(self, before, map());
        tree = treeOf(cache, cluster);
        branches.forEach(MapTreeLink::update);
        watchers.forEach(watcher -> watcher.accept(mapWithAllRevocations()));
        if (map().directoryEra() != before.directoryEra()) {
          loop.execute(uplink::renew);
        }
        if (isFenced() && !wasFenced) {
          loop.execute(Directory.this::visit);
        }
        loop.execute(reminderSender::tick);
      }
    }

    @Override
    public CompletableFuture<ProposalResult> pass(Proposal proposal, int hops) {
      if (proposals >= MAX_PROPOSALS
          || hops > MAX_HOPS
          || pauses.waitedMillis() >= PATIENCE_MILLIS) {
        return CompletableFuture.completedFuture(new ProposalResult.Unavailable());
      }
      CompletableFuture<ProposalResult> verdict = new CompletableFuture<>();
      proposals++;
      loop.after(PATIENCE_MILLIS, () -> verdict.complete(new ProposalResult.Unavailable()));
      if (office != null && office.isServing && !office.isOutranked()) {
        office.handler.take(proposal, verdict);
      } else {
        uplink.ask(proposal, hops, verdict);
      }
      return verdict.whenComplete((_, _) -> proposals--);
    }

    @Override
    public long directoryEra() {
      return cache.newest().directoryEra();
    }

    @Override
    public boolean isMapFromData() {
      return cache.isFromData();
    }

    @Override
    public void foundInData(long version) {
      if (!cache.isFromData()) {
        cache.foundInData(version);
        branches.forEach(MapTreeLink::update);
      }
    }

    @Override
    public FoundingPermit permit() {
      return permit;
    }

    @Override
    public CompletableFuture<List<Integer>> held() {
      return groupsWithData.get().thenApplyAsync(groups -> groups, loop);
    }

    @Override
    public void heardHeld(long id, NodeId peer, BitSet groups) {
      inquiries.heardHeld(id, peer, groups);
    }

    @Override
    public void closed(MapTreeLink branch) {
      branches.remove(branch);
      uplink.closed(branch);
    }
  }

  /**
   * What goes with a replica of the directory here. It hears the register on the replica's thread.
   */
  private final class Office implements Register.Listener {
    private final ProposalHandler handler;
    private final List<Proposal> reminders = new ArrayList<>();
    private volatile boolean isServing;
    private volatile long clockOffsetMillis;
    private volatile long downtimeMillis;
    private long firstVersionOfEra;
    private @Nullable Lineup lineup;
    private @Nullable NewestMapSearch newestMapSearch;

    Office(Register.Seat seat) {
      handler =
          new ProposalHandler(
              new Editor(cluster),
              clock,
              () -> clock.monotonicMillis() + clockOffsetMillis + downtimeMillis,
              call -> seat.execute(() -> call.accept(seat.group())));
    }

    void step() {
      Topology newest = cache.newest();
      if (newest.version() < firstVersionOfEra) {
        beginEra(newest);
        return;
      }
      if (isServing && founding.isClusterNew()) {
        handler.publishFirst(map());
      }
      handler.step(newest);
    }

    /** Recovered groups serve as soon as the directory does, so its first map must have these. */
    void keepForRecovery(Proposal proposal) {
      if (!isServing && proposal.change() instanceof MapChange.Remind && !proposal.dryRun()) {
        reminders.remove(proposal);
        reminders.addFirst(proposal);
        if (reminders.size() > MAX_KEPT_REMINDERS) {
          reminders.removeLast();
        }
      }
    }

    /** Whether the directory has been recovered without this replica. */
    boolean isOutranked() {
      return cache.newest().directoryEra() * VERSIONS_PER_ERA > firstVersionOfEra;
    }

    /**
     * After a recovery, the next version outranks all others, so it must be made from the newest.
     */
    private void beginEra(Topology newest) {
      if (newestMapSearch == null) {
        Stream<NodeId> compared =
            branches.stream().filter(MapTreeLink::isCompared).map(MapTreeLink::peer);
        newestMapSearch =
            new NewestMapSearch(Stream.concat(Stream.of(self), compared).toList(), clock);
      }
      if (!newestMapSearch.isOver(newest)) {
        comparer.visitAbsent(newestMapSearch.nextToCall(newest), branches);
      } else if (isServing) {
        Topology marked = UnheardNodes.marking(newest, newestMapSearch.absentFrom(newest));
        Topology known = handler.withAll(reminders, marked);
        handler.publishFirst(
            DirectoryRecovery.firstMap(
                known, requireNonNull(lineup), newestMapSearch.absentFrom(known)));
      }
    }

    /** Absent nodes may hold versions that a recovery has lost, so none of those is used again. */
    @Override
    public void inEra(long era, Lineup newLineup) {
      loop.execute(
          () -> {
            lineup = newLineup;
            if (era * VERSIONS_PER_ERA > firstVersionOfEra) {
              firstVersionOfEra = era * VERSIONS_PER_ERA;
              handler.leapTo(firstVersionOfEra);
              newestMapSearch = null;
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
              end.foundInData(content.version());
            } catch (IOException e) {
              throw new UncheckedIOException("cannot read the map that the directory holds", e);
            }
            step();
          });
    }

    @Override
    public void barrierPassed(long barrier) {
      loop.execute(() -> handler.barrierPassed(barrier));
    }

    @Override
    public void statusChanged(Status status) {
      clockOffsetMillis = status.clockOffsetMillis();
      isServing = status.serving();
      isReady = status.ready();
    }
  }
}
