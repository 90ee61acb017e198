package io.viewq.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.filtering;
import static java.util.stream.Collectors.groupingBy;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.viewq.api.http.SiteSample;
import io.viewq.cluster.security.Renewal;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.node.backup.LastBackups;
import io.viewq.node.directory.Directory;
import io.viewq.node.host.Host;
import io.viewq.node.host.HostedGroup;
import io.viewq.node.host.NodeSuspicions;
import io.viewq.node.relay.Router;
import io.viewq.state.levels.Program;
import io.viewq.storage.NodeStorage;
import io.viewq.storage.log.SharedLog;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** A node's metrics. Each is read when it is scraped, so none costs a request anything. */
final class NodeMetrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Host host;
  private final Directory directory;

  private NodeMetrics(Host host, Directory directory) {
    this.host = host;
    this.directory = directory;
  }

  static PrometheusRegistry of(Host host, Router router, NodeStorage storage, Directory directory) {
    NodeMetrics metrics = new NodeMetrics(host, directory);
    metrics.addNode(router);
    metrics.addGroups();
    metrics.addFailures();
    metrics.addMap();
    metrics.addSites(host.suspicions().self());
    metrics.addLevels(Program.CURRENT);
    metrics.addPeers(host.suspicions());
    metrics.addStorage(storage, storage.directory().log());
    metrics.addJvm(Runtime.getRuntime());
    return metrics.registry;
  }

  private void addNode(Router router) {
    gauge("viewq_ready", "1 while /ready answers 200.", () -> flag(host.isReady()));
    gauge("viewq_stuck", "1 while a disk or thread makes no progress.", () -> flag(host.isStuck()));
    collect(
        "viewq_quarantined",
        "Ready replicas here, of that site's groups or of shared ones, that wait for 'viewq resume'.",
        () ->
            samplesOf(
                host.groups().stream()
                    .collect(
                        groupingBy(
                            this::siteOf,
                            filtering(
                                it -> it.status().ready() && it.isQuarantined(), counting())))));
    counter("viewq_passed_on_total", "Requests that sought another node.", router::passedOn);
  }

  static void addCertificate(PrometheusRegistry registry, Renewal renewal) {
    GaugeWithCallback.builder()
        .name("viewq_certificate_expiry_seconds")
        .help("When the node's certificate, or one that it rests on, ends, since 1970.")
        .callback(sample -> sample.call((double) renewal.expiry().getEpochSecond()))
        .register(registry);
  }

  static void addSetAside(PrometheusRegistry registry, SetAsideWatch setAside) {
    GaugeWithCallback.builder()
        .name("viewq_data_set_aside")
        .help(
            "1 while set-aside/ holds data that the node did not trust, or that a recovery outranked.")
        .callback(sample -> sample.call(flag(setAside.isPresent())))
        .register(registry);
  }

  static void addBackups(PrometheusRegistry registry, LastBackups backups) {
    Collector collector =
        () -> {
          GaugeSnapshot.Builder gauge =
              GaugeSnapshot.builder()
                  .name("viewq_last_backup_seconds")
                  .help(
                      "When the last whole backup of a site, or of the shared groups, began, since 1970. It is 0 until this node hears of one.");
          backups
              .millisBySite()
              .forEach(
                  (site, millis) ->
                      gauge.dataPoint(SiteSample.of(Labels.EMPTY, site, millis / 1e3)));
          return gauge.build();
        };
    registry.register(collector);
  }

  private void addMap() {
    gauge(
        "viewq_map_version",
        "The version of the cluster's map here.",
        () -> directory.map().version());
    gauge(
        "viewq_fenced",
        "1 while the node answers no client, since it runs what a recovered directory lacks.",
        () -> flag(directory.isFenced()));
    gauge(
        "viewq_groups",
        "The cluster's groups, without the directory. It is 0 until a new node has the map.",
        () -> directory.map().dataGroups().count());
    gauge(
        "viewq_moves_left",
        "Replicas that have yet to move, in the whole cluster.",
        () -> directory.map().movesLeft());
    gauge(
        "viewq_directory_ready",
        "1 while this node has a replica of the directory that is a caught-up voter.",
        () -> flag(directory.isReady()));
    gauge(
        "viewq_directory_replicas",
        "Replicas of the directory, in the whole cluster.",
        () -> directory.map().directoryReplicas().size());
  }

  private void addSites(NodeId self) {
    collect(
        "viewq_node_info",
        "Always 1. Its labels give this node's name, and its site if it has one.",
        () -> {
          String site = directory.map().find(self).map(Member::site).orElse("");
          return Stream.of(SiteSample.of(Labels.of("node", self.toString()), site, 1));
        });
    collect(
        "viewq_site_groups",
        "The groups of each site of the cluster.",
        () -> {
          Topology map = directory.map();
          return samplesOf(
              map.dataGroups()
                  .mapToObj(map::siteOf)
                  .filter(site -> !site.isEmpty())
                  .collect(groupingBy(site -> site, counting())));
        });
    collect(
        "viewq_site_place",
        "Always 1. Nodes of the site 'place' have replicas of that site's groups.",
        () -> {
          Topology map = directory.map();
          return map.dataGroups()
              .filter(group -> !map.siteOf(group).isEmpty())
              .boxed()
              .flatMap(group -> placesOf(map, group))
              .distinct()
              .map(it -> SiteSample.of(it, "", 1));
        });
  }

  private static Stream<Labels> placesOf(Topology map, int group) {
    return map.replicasOf(group).stream()
        .map(node -> map.find(node).map(Member::site).orElse(""))
        .map(place -> Labels.of("site", map.siteOf(group), "place", place));
  }

  private static Stream<GaugeDataPointSnapshot> samplesOf(Map<String, Long> bySite) {
    return bySite.entrySet().stream()
        .map(it -> SiteSample.of(Labels.EMPTY, it.getKey(), it.getValue().doubleValue()));
  }

  private void addLevels(Program program) {
    gauge(
        "viewq_level",
        "The cluster's level, as far as this node knows.",
        () -> directory.map().level());
    GaugeWithCallback.builder()
        .name("viewq_highest_level")
        .help("The highest level at which the version that this node runs can work.")
        .labelNames("version")
        .callback(sample -> sample.call(program.highestLevel(), program.version()))
        .register(registry);
  }

  private void addGroups() {
    perGroup(
        "viewq_group_ready",
        "1 while the replica here is a caught-up voter.",
        group -> flag(group.status().ready()));
    perGroup(
        "viewq_group_sequencer",
        "1 while this node sequences the group.",
        group -> flag(group.status().role() == Status.Role.SEQUENCER));
    perGroup(
        "viewq_group_overdue_tasks",
        "Tasks whose lease has run out, and that are still held.",
        group -> group.stranded().overdue());
    perGroup(
        "viewq_group_dead_tasks",
        "Tasks that have used up their attempts.",
        group -> group.stranded().dead());
    perGroup(
        "viewq_group_requeue_delay_seconds",
        "For how long the oldest requeue has been kept back, since its holder may be waiting.",
        group -> group.requeueDelayMillis() / 1e3);
    perGroup(
        "viewq_group_position",
        "Messages and views delivered.",
        group -> group.delivered().position());
    perGroup(
        "viewq_group_view",
        "The id of the last view delivered, which rises by one at each view change.",
        group -> group.delivered().view().map(View::id).orElse(0L));
    perGroup(
        "viewq_group_last_flush_seconds",
        "From the last loss of the sequencer to the delivery of the next view.",
        group -> group.lastFlushMillis() / 1e3);
    perGroup(
        "viewq_group_members",
        "Members of the last view delivered.",
        group -> group.delivered().view().map(view -> view.members().size()).orElse(0));
    perGroup(
        "viewq_group_suspected_members",
        "Members of the last view delivered that this node suspects, as across a broken link.",
        group -> group.delivered().view().map(this::suspectedMembersOf).orElse(0L));
    perGroup(
        "viewq_group_replicas",
        "Replicas in the roster of the last view delivered.",
        group ->
            group.delivered().view().map(v -> v.roster().lineup().replicas().size()).orElse(0));
  }

  private void addFailures() {
    collect(
        "viewq_group_stopped",
        "1 while the replica here is stopped, since it failed to apply that position.",
        () -> host.groups().stream().map(this::failureOf));
  }

  private GaugeDataPointSnapshot failureOf(HostedGroup group) {
    return group
        .failure()
        .map(
            it ->
                sample(
                    group,
                    Labels.of("position", Long.toString(it.position()), "cause", it.cause()),
                    1))
        .orElseGet(() -> sample(group, Labels.of("position", "", "cause", ""), 0));
  }

  private long suspectedMembersOf(View view) {
    NodeSuspicions suspicions = host.suspicions();
    return view.members().stream().filter(suspicions::isSuspected).count();
  }

  private void addPeers(NodeSuspicions suspicions) {
    perPeer(
        "viewq_peer_suspected",
        "1 while this node suspects that node, which may be itself.",
        suspicions::isSuspected);
    perPeer(
        "viewq_peer_slow",
        "1 while that node, which may be this one, answers much more slowly than the others.",
        suspicions::isSlow);
    counter("viewq_suspicions_total", "Times that a node came under suspicion.", suspicions::count);
  }

  private void addStorage(NodeStorage storage, SharedLog log) {
    gauge("viewq_log_bytes", "Size of the log's files.", log::sizeBytes);
    gauge("viewq_log_unsynced_bytes", "Written to the log, not yet synced.", log::pendingBytes);
    gauge(
        "viewq_log_sync_wait_seconds",
        "Age of the oldest write that is not synced.",
        () -> log.oldestWaitMillis() / 1e3);
    counter("viewq_log_syncs_total", "Batches synced to the log.", log::syncs);
    gauge("viewq_disk_free_bytes", "Free space on the data disk.", storage::freeBytes);
    gauge(
        "viewq_disk_spare_bytes",
        "What may still be used before enqueues are refused. The rest of the free space is kept for finishing tasks.",
        storage.space()::spareBytes);
    gauge(
        "viewq_log_crowded",
        "1 while enqueues are slowed so that a replica can catch up.",
        () -> flag(storage.directory().log().isCrowded()));
    gauge("viewq_disk_low", "1 while space is short.", () -> flag(storage.isDiskLow()));
  }

  private void addJvm(Runtime jvm) {
    gauge("jvm_heap_used_bytes", "Heap in use.", () -> jvm.totalMemory() - jvm.freeMemory());
    gauge("jvm_heap_max_bytes", "The heap's limit.", jvm::maxMemory);
    counter("jvm_gc_seconds_total", "Time spent collecting garbage.", NodeMetrics::gcSeconds);
    counter("process_cpu_seconds_total", "CPU time used.", NodeMetrics::cpuSeconds);
    double startSeconds = System.currentTimeMillis() / 1e3;
    gauge("process_start_time_seconds", "When the node started, since 1970.", () -> startSeconds);
  }

  private static double gcSeconds() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum()
        / 1e3;
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  private void perPeer(String name, String help, Predicate<NodeId> isSet) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames("peer")
        .callback(
            sample -> {
              for (NodeId node : host.suspicions().watched()) {
                sample.call(flag(isSet.test(node)), node.toString());
              }
            })
        .register(registry);
  }

  private void perGroup(String name, String help, ToDoubleFunction<HostedGroup> value) {
    collect(
        name,
        help,
        () -> host.groups().stream().map(it -> sample(it, Labels.EMPTY, value.applyAsDouble(it))));
  }

  private GaugeDataPointSnapshot sample(HostedGroup group, Labels labels, double value) {
    return SiteSample.of(
        labels.add("group", Integer.toString(group.number())), siteOf(group), value);
  }

  private String siteOf(HostedGroup group) {
    Topology map = directory.map();
    return group.number() == map.directory() ? "" : map.siteOf(group.number());
  }

  private void collect(String name, String help, Supplier<Stream<GaugeDataPointSnapshot>> samples) {
    Collector collector =
        () -> {
          GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
          samples.get().forEach(gauge::dataPoint);
          return gauge.build();
        };
    registry.register(collector);
  }

  private void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(sample -> sample.call(value.getAsDouble()))
        .register(registry);
  }

  private void counter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .callback(sample -> sample.call(value.getAsDouble()))
        .register(registry);
  }

  private static double flag(boolean isSet) {
    return isSet ? 1 : 0;
  }
}
