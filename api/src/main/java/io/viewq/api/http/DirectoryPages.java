package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.viewq.api.backend.Administration;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.RecoveryOrder;
import io.viewq.api.survey.Surveyor;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.security.Gate;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.cluster.topology.UnheardNodes;
import io.viewq.group.NodeId;
import io.viewq.group.log.Mark;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.validation.InvalidRequestException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** The paths with which operators read and change the cluster's map. */
final class DirectoryPages {
  private static final String CHANGES =
      "Send {change: {action, ...}, dry_run?, force?}, where `action` is add, drain, undrain, remove, replace, replace_site, remove_site, rebalance, move_zones, split, revoke or upgrade.";

  private static final int GROUPS_NAMED = 10;

  /** The part of a {@link Proposal} that is its sender's to say. */
  record Body(MapChange change, boolean dryRun, boolean force) {}

  private final Backend backend;
  private final Surveyor surveyor;

  DirectoryPages(Backend backend, Surveyor surveyor) {
    this.backend = backend;
    this.surveyor = surveyor;
  }

  /** A node that has been removed hears of no later change, so its map would mislead. */
  CompletableFuture<Response> map() {
    NodeId self = new NodeId(backend.clusterMap().getNode());
    return NodePages.inTime(
        CompletableFuture.completedFuture(backend.administration().map()),
        page ->
            page.map().find(self).isPresent()
                ? page(page)
                : Errors.notReady("This node has been removed from the cluster. Ask another."));
  }

  /** It is not part of the map's page, whose readers in earlier releases refuse a new field. */
  CompletableFuture<Response> founder() {
    Optional<Origin.Founder> founder = backend.administration().founder();
    return CompletableFuture.completedFuture(
        Response.ok(
            json ->
                founder.ifPresent(
                    it ->
                        json.put("node", it.node().toString())
                            .put("address", it.address().toString()))));
  }

  CompletableFuture<Response> change(Received received, Gate gate) throws InvalidRequestException {
    Proposal proposal;
    try {
      proposal = read(received.body());
    } catch (InvalidRequestException e) {
      gate.requireRevocations();
      throw e;
    }
    // A reminder may be for a directory that is down, and whose recovery judges the token.
    if (!(proposal.change() instanceof MapChange.Remind)) {
      gate.requireRevocations();
    }
    if (proposal.change() instanceof MapChange.Revoke(var revocations)) {
      gate.requireNonePremature(revocations);
    }
    Administration administration = backend.administration();
    if (gate.bearer().isPresent()) {
      proposal =
          proposal.by(gate.tokenId(), gate.bearer().get(), administration.map().map().level());
    }
    return NodePages.inTime(
        SplitProposer.takes(proposal.change())
            ? new SplitProposer(administration, surveyor, HttpApi.tokenOf(received))
                .propose(proposal)
            : administration.propose(proposal),
        this::responseTo);
  }

  CompletableFuture<Response> replica() {
    return NodePages.inTime(
        backend.administration().replica(),
        found ->
            found
                .map(replica -> Response.ok(json -> NodePages.replicaWithViews(json, replica)))
                .orElseGet(
                    () ->
                        Errors.notFound(
                            "This node has no replica of the directory. GET /v1/cluster/map says which nodes have.")));
  }

  CompletableFuture<Response> recover() {
    int directory = backend.administration().map().settings().groups();
    RecoveryOrder order =
        new RecoveryOrder(Optional.of(Map.of(directory, Mark.ORIGIN)), /* mayStartEmpty= */ true);
    return NodePages.inTime(
        backend.recover(order),
        result ->
            Response.ok(
                json ->
                    json.put("recovering", result.groups().contains(directory))
                        .put("refusal", result.refusals().getOrDefault(directory, ""))));
  }

  CompletableFuture<Response> forgotten() {
    return NodePages.inTime(backend.administration().forgotten(), DirectoryPages::page);
  }

  /** It takes as long as the tasks take to write. */
  CompletableFuture<Response> discard() {
    return backend
        .administration()
        .discard()
        .thenApply(files -> Response.ok(json -> json.strings("task_files", files)))
        .exceptionally(
            failure ->
                Errors.notReady(
                    "The node could not discard its data (%s). It is safe to ask again."
                        .formatted(requireNonNullElse(failure.getCause(), failure).getMessage())));
  }

  CompletableFuture<Response> found() {
    backend.administration().permitFounding();
    boolean isFounded = backend.administration().map().map().isPublished();
    return CompletableFuture.completedFuture(Response.ok(json -> json.put("founded", isFounded)));
  }

  private Response responseTo(ProposalResult verdict) {
    return switch (verdict) {
      case ProposalResult.Accepted(Topology map) ->
          page(new MapPage(backend.administration().map().settings(), map));
      case ProposalResult.Noted _ -> throw new IllegalStateException("only a node makes reports");
      case ProposalResult.Refused(String reason) -> Errors.changeRefused(reason);
      case ProposalResult.Denied() -> Errors.of(ErrorCode.UNAUTHENTICATED, RevokedTokens.MESSAGE);
      case ProposalResult.Unconfirmed(List<Integer> groups) ->
          Errors.revocationUnconfirmed(describe(groups));
      case ProposalResult.Unavailable() ->
          Errors.of(
              ErrorCode.OUTCOME_UNKNOWN,
              "The directory did not answer, and may yet make the change. It is safe to ask again.");
    };
  }

  private String describe(List<Integer> groups) {
    Topology map = backend.administration().map().map();
    List<String> unfenced = Fences.unfencedSites(map);
    if (groups.isEmpty() && !unfenced.isEmpty()) {
      return "The revocation holds in all groups. But the old nodes of %s are not fenced, and may take the token until they reach another site. If they are stopped, say so with 'viewq resume --site %s --old-nodes-stopped'. Then revoke it again."
          .formatted(String.join(" and ", unfenced), unfenced.getFirst());
    } else if (groups.isEmpty()) {
      return "The revocation holds in all known groups. But %s. Then revoke it again."
          .formatted(UnheardNodes.describe(map));
    }
    ZoneTable zones = map.zones();
    List<String> sites =
        groups.stream().flatMap(it -> zones.siteOf(it).stream()).distinct().toList();
    return "The revocation holds except in %s that cannot be reached: %s%s.%s Such a group may take the token until it is back, and then copies the revocation by itself. Revoke it again to confirm that."
        .formatted(
            groups.size() == 1 ? "one group" : groups.size() + " groups",
            groups.stream()
                .limit(GROUPS_NAMED)
                .map(group -> "group %d on %s".formatted(group, map.replicasOf(group)))
                .collect(joining(", ")),
            groups.size() > GROUPS_NAMED ? ", and others" : "",
            sites.isEmpty() ? "" : " Their sites are: %s.".formatted(String.join(", ", sites)));
  }

  private static Response page(Record page) {
    return Response.json(
        HttpResponseStatus.OK,
        (TopologyJson.MAPPER.writeValueAsString(page) + "\n").getBytes(UTF_8));
  }

  private static Proposal read(byte[] body) throws InvalidRequestException {
    try {
      Body given = TopologyJson.MAPPER.readValue(body, Body.class);
      if (given == null
          || given.change() instanceof MapChange.Report
          || (given.change() instanceof MapChange.Upgrade(var programs) && !programs.isEmpty())) {
        throw InvalidRequestException.invalid(CHANGES);
      }
      return new Proposal(given.change(), given.dryRun(), given.force());
    } catch (ConfigException | JacksonException e) {
      throw InvalidRequestException.invalid(describe(e) + " " + CHANGES);
    }
  }

  private static String describe(Throwable problem) {
    return switch (problem) {
      case JacksonException e when e.getCause() instanceof ConfigException cause -> describe(cause);
      case UnrecognizedPropertyException e ->
          "`%s` is not a field. Use only: %s."
              .formatted(
                  Errors.excerpt(e.getPropertyName()),
                  e.getKnownPropertyIds().stream().map(String::valueOf).collect(joining(", ")));
      case JacksonException e ->
          e.getPath().reversed().stream()
              .map(JacksonException.Reference::getPropertyName)
              .filter(Objects::nonNull)
              .findFirst()
              .map(field -> "`%s` is missing or wrong.".formatted(Errors.excerpt(field)))
              .orElse("The body is not a change.");
      default -> Errors.excerpt(problem.getMessage()) + ".";
    };
  }
}
