package io.viewq.node;

import io.viewq.api.backend.Administration;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.LeftOutEvents;
import io.viewq.api.backend.OldReplica;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.ForgottenPage;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.UnheardNodes;
import io.viewq.group.Checkpoint;
import io.viewq.node.backup.LastBackups;
import io.viewq.node.directory.Directory;
import io.viewq.node.directory.Founders;
import io.viewq.node.host.Host;
import io.viewq.node.host.HostedReplicas;
import io.viewq.node.relay.Router;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the client ports call to read or change the cluster's map. */
record NodeAdministration(
    ClusterConfig cluster,
    Directory directory,
    Host host,
    Router router,
    LastBackups backups,
    Consumer<Throwable> failed)
    implements Administration {
  /** Time enough for the answer to reach the operator. */
  private static final int LAST_ANSWER_MILLIS = 1_000;

  @Override
  public MapPage map() {
    return MapPage.of(cluster, directory.map());
  }

  @Override
  public CompletableFuture<Optional<OldReplica>> oldReplica(
      int group, OldReplica.Question question) {
    return host.copies().oldReplicas().read(group, question);
  }

  @Override
  public Optional<Origin.Founder> founder() {
    return Founders.of(cluster);
  }

  @Override
  public CompletableFuture<ProposalResult> propose(Proposal proposal) {
    if (proposal.change() instanceof MapChange.Add(var nodes)
        && nodes.stream().anyMatch(node -> !node.site().isEmpty())) {
      return directory
          .propose(proposal.asDryRun())
          .thenCompose(plan -> addIfOwnersAnswer(proposal, plan));
    }
    if (proposal.change() instanceof MapChange.Upgrade) {
      return directory
          .askPrograms()
          .thenApply(MapChange.Upgrade::new)
          .thenApply(it -> new Proposal(it, proposal.dryRun(), proposal.force(), proposal.token()))
          .thenCompose(directory::propose);
    }
    if (proposal.change() instanceof MapChange.Remind(Topology older)) {
      return atALevelOfAllNodes(older)
          .thenApply(MapChange.Remind::new)
          .thenApply(it -> new Proposal(it, proposal.dryRun(), proposal.force(), proposal.token()))
          .thenCompose(directory::propose);
    }
    CompletableFuture<ProposalResult> made = directory.propose(proposal);
    return proposal.change() instanceof MapChange.Revoke(var ids) && !proposal.dryRun()
        ? made.thenCompose(verdict -> confirm(ids, verdict))
        : made;
  }

  /**
   * All nodes once had that map's level, but hosts may since have been installed from old images.
   */
  private CompletableFuture<Topology> atALevelOfAllNodes(Topology older) {
    Topology unraised = older.withLevel(Math.min(older.level(), directory.map().level()));
    if (older.level() <= directory.map().level()) {
      return CompletableFuture.completedFuture(unraised);
    }
    return directory
        .askPrograms()
        .thenApply(
            all ->
                all.stream().allMatch(it -> it.program().highestLevel() >= older.level())
                    ? older
                    : unraised);
  }

  /** A new site's zones would be out of service for as long as any former owner was. */
  private CompletableFuture<ProposalResult> addIfOwnersAnswer(
      Proposal proposal, ProposalResult plan) {
    if (!(plan instanceof ProposalResult.Accepted(Topology map))) {
      return CompletableFuture.completedFuture(plan);
    }
    List<Integer> owners =
        map.sitesUnderWay().stream()
            .filter(site -> site.version() > map.version())
            .flatMap(site -> site.awaited().stream())
            .distinct()
            .toList();
    return RevocationProbe.groupsOutOfReach(owners, router::submit)
        .thenCompose(
            silent ->
                silent.isEmpty()
                    ? directory.propose(proposal)
                    : CompletableFuture.completedFuture(
                        new ProposalResult.Refused(
                            "%d of the groups that must first give up the new site's zones cannot be reached, such as group %d on %s; see 'viewq status', and run this again once they serve"
                                .formatted(
                                    silent.size(),
                                    silent.getFirst(),
                                    map.replicasOf(silent.getFirst())))));
  }

  /** A group that is added later copies the whole list before it takes any token. */
  private CompletableFuture<ProposalResult> confirm(List<String> ids, ProposalResult verdict) {
    if (ids.isEmpty() || !(verdict instanceof ProposalResult.Accepted(Topology map))) {
      return CompletableFuture.completedFuture(verdict);
    }
    List<Integer> groups = map.dataGroups().boxed().toList();
    return RevocationProbe.groupsLacking(ids, map.revoked(), groups, router::submit)
        .thenApply(
            lacking ->
                lacking.isEmpty()
                        && !UnheardNodes.mayServeAGroup(map)
                        && Fences.unfencedSites(map).isEmpty()
                    ? verdict
                    : new ProposalResult.Unconfirmed(lacking));
  }

  @Override
  public CompletableFuture<Optional<Backend.ReplicaState>> replica() {
    return host.directoryReplica();
  }

  @Override
  public CompletableFuture<Map<Integer, Checkpoint>> backupsSetAside() {
    return host.backupsSetAside();
  }

  @Override
  public CompletableFuture<List<Integer>> backupsUnderWay() {
    return host.backupsUnderWay();
  }

  @Override
  public CompletableFuture<List<String>> tasksSetAside() {
    return host.tasksSetAside();
  }

  @Override
  public CompletableFuture<LeftOutEvents> leftOutEvents(String path) {
    return host.readTasksSetAside(path, LeftOutEvents.MOST_BYTES).thenApply(LeftOutEvents::in);
  }

  @Override
  public CompletableFuture<ForgottenPage> forgotten() {
    return directory.forgotten(new HostedReplicas(host)::isStalled);
  }

  @Override
  public CompletableFuture<List<String>> discard() {
    return directory
        .discard(host::setTasksAside)
        .thenCompose(
            mustEnd -> {
              if (mustEnd) {
                directory
                    .scheduler()
                    .after(LAST_ANSWER_MILLIS, () -> failed.accept(new DiscardedException()));
              }
              return host.tasksSetAside();
            });
  }

  @Override
  public void permitFounding() {
    directory.permitFounding();
  }

  @Override
  public void noteBackup(String site, long ageMillis) {
    backups.note(site, ageMillis);
  }
}
