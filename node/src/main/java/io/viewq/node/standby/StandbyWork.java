package io.viewq.node.standby;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import io.viewq.api.backend.CopyState;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.copy.Copy;
import io.viewq.loop.SharedBudget;
import io.viewq.node.standby.StandbyContext.Donor;
import io.viewq.storage.NodeDisk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * All of a node's part in standbys: it feeds the copies that it keeps, and is a source for other
 * nodes' copies. In a cluster without standbys it runs no timer.
 */
public final class StandbyWork {
  private static final int TICK_MILLIS = 50;

  private record Published(List<CopyState> copies, long atMillis) {}

  private final StandbyContext node;
  private final StandbyCalls calls;
  private final Spooler spooler;
  private final StandbySource source;
  private final SharedBudget memory;
  private final Map<String, SiteCopies> sites = new TreeMap<>();
  private final Map<Integer, KeptCopy> copies = new TreeMap<>();

  /** By group, the site of each copy that is not fed, and that is kept until a discard. */
  private final Map<Integer, String> idleSites = new TreeMap<>();

  private final Map<String, LongAdder> receivedBytes = new ConcurrentHashMap<>();

  private volatile Published published = new Published(List.of(), 0);
  private boolean isTicking;

  /** Call it before the threads start. */
  public StandbyWork(StandbyContext node) {
    this.node = node;
    this.memory = new SharedBudget(node.memoryBytes());
    this.spooler = new Spooler(node);
    this.source = new StandbySource(node, this::copyAsDonor, spooler);
    this.calls = new StandbyCalls(node.means(), node.ordering(), this::answer);
    if (node.means().disk().exists(NodeDisk.SPOOL)) {
      keepTicking();
    }
  }

  /** Takes the map that the node goes by, and the copies that it runs. */
  public void follow(Topology map, Collection<? extends KeptCopy> running) {
    copies.clear();
    running.forEach(kept -> copies.put(kept.group(), kept));
    idleSites.clear();
    running.forEach(
        kept ->
            Fences.siteKeeping(map, kept.group())
                .ifPresent(site -> idleSites.put(kept.group(), site)));
    Map<Integer, List<String>> spooled = new TreeMap<>();
    Set<String> keptSites = new HashSet<>();
    // This holds up the ordering thread, so it must not go through all groups for every site.
    List<Integer> held =
        map.dataGroups()
            .filter(group -> map.group(group).assignment().names(node.self()))
            .boxed()
            .toList();
    for (Site site : Standbys.fedSitesOf(map)) {
      Standby standby = requireNonNull(site.standby());
      held.stream()
          .filter(group -> Standbys.covers(map, site.name(), group))
          .forEach(
              group -> spooled.computeIfAbsent(group, _ -> new ArrayList<>()).add(site.name()));
      if (standby.keepers().contains(node.self())) {
        keptSites.add(site.name());
        List<KeptCopy> own =
            Standbys.groupsOf(map, site.name()).stream()
                .filter(group -> site.name().equals(payerOf(map, group)))
                .map(copies::get)
                .filter(Objects::nonNull)
                .filter(kept -> !kept.copy().isFenced())
                .toList();
        own.forEach(kept -> idleSites.remove(kept.group()));
        sites.computeIfAbsent(site.name(), this::newSite).follow(map, standby, own);
      }
    }
    sites.forEach(
        (name, site) -> {
          if (!keptSites.contains(name)) {
            site.close();
          }
        });
    sites.keySet().retainAll(keptSites);
    receivedBytes.keySet().retainAll(keptSites);
    spooler.follow(spooled);
    if (hasWork()) {
      keepTicking();
    }
  }

  /**
   * While a group moves between two sites that this node keeps, it counts for the one it leaves.
   */
  private String payerOf(Topology map, int group) {
    return Standbys.sitesKeptBy(map, node.self(), group)
        .min(comparing(map.siteOf(group)::equals))
        .orElse("");
  }

  private SiteCopies newSite(String name) {
    return new SiteCopies(
        name, node, calls, memory, receivedBytes.computeIfAbsent(name, _ -> new LongAdder()));
  }

  /** Returns the copies, by site and group. For any thread. */
  public List<CopyState> copies() {
    Published last = published;
    long ageMillis = node.clock().monotonicMillis() - last.atMillis();
    return last.copies().stream().map(copy -> copy.after(ageMillis)).toList();
  }

  /** Counts what this node has pulled across each site's uplink. For any thread. */
  public Map<String, Long> receivedBytes() {
    Map<String, Long> sums = new TreeMap<>();
    receivedBytes.forEach((site, bytes) -> sums.put(site, bytes.sum()));
    return sums;
  }

  /** For any thread. */
  public long spoolBytes() {
    return spooler.sizeBytes();
  }

  private boolean hasWork() {
    return !sites.isEmpty() || !idleSites.isEmpty() || spooler.hasWork() || source.hasDonations();
  }

  private void keepTicking() {
    if (!isTicking) {
      isTicking = true;
      node.ordering().repeatWhile(TICK_MILLIS, this::tick);
    }
  }

  private boolean tick() {
    sites.values().forEach(SiteCopies::tick);
    spooler.tick();
    source.tick();
    published =
        new Published(
            Stream.concat(
                    sites.values().stream().flatMap(SiteCopies::states),
                    idleSites.entrySet().stream().map(it -> idleState(it.getValue(), it.getKey())))
                .toList(),
            node.clock().monotonicMillis());
    isTicking = hasWork();
    return isTicking;
  }

  private CopyState idleState(String site, int group) {
    KeptCopy kept = requireNonNull(copies.get(group));
    Copy copy = kept.copy();
    return new CopyState(
        site,
        group,
        copy.delivered().position(),
        copy.lagMillis(),
        !copy.isEmpty(),
        /* isCopying= */ false,
        CopyState.KEPT,
        kept.splits());
  }

  private void answer(StandbyMessage request, Consumer<StandbyMessage> answer) {
    switch (request) {
      case StandbyMessage.Pull pull -> source.pull(pull, answer);
      case StandbyMessage.PullChunks pull -> {
        source.pull(pull, answer);
        keepTicking();
      }
      case StandbyMessage.Survey(String site) when sites.containsKey(site) ->
          answer.accept(requireNonNull(sites.get(site)).standing());
      default -> {
        if (request instanceof StandbyMessage.Needs needs) {
          spooler.take(needs);
        }
        answer.accept(new StandbyMessage.Nothing());
      }
    }
  }

  private Optional<Donor> copyAsDonor(int group) {
    return Optional.ofNullable(copies.get(group))
        .flatMap(
            kept ->
                kept.asSource()
                    .map(it -> new Donor(it, /* isSequencer= */ false, kept.copy()::snapshot)));
  }
}
