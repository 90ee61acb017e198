package io.viewq.api.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.WrongCluster;
import io.viewq.api.connection.BulkyRequests;
import io.viewq.api.survey.Surveyor;
import io.viewq.cluster.security.Gate;
import io.viewq.cluster.security.Permission;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.loop.SystemClock;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The table of paths. One instance serves all of a node's connections. */
public final class HttpApi {
  private static final List<String> ZONES = List.of("v1", "zones");
  private static final List<String> GROUPS = List.of("v1", "node", "groups");

  private static final Set<String> HOLDERS_VERBS =
      Set.of("complete", "requeue", "extend", "resolve");

  private static final String BEARER = "Bearer ";
  private static final AsciiString CLUSTER_HEADER = AsciiString.cached("viewq-cluster");

  /** A name or an IP in brackets, and perhaps a port (RFC 3986, 3.2.2). */
  private static final Pattern HOST =
      Pattern.compile("(\\[[\\w.~%:-]+]|[\\w.~%!$&'()*+,;=-]*)(:[0-9]*)?");

  /** Other values are passed over, since some clients name their charset in this header. */
  private static final List<String> COMPRESSIONS =
      List.of("gzip", "x-gzip", "deflate", "br", "zstd", "compress", "x-compress");

  private final String clusterId;
  private final BrowserGuard guard;
  private final NodePages pages;
  private final AdminRoutes admin;
  private final DirectoryPages directory;
  private final DoubtPolls doubts;
  private final PromotedHeader promoted;
  private final PagesUnderWay reads = new PagesUnderWay();

  /** Nearly all clients name a node alike, and matching is slow. */
  private volatile String lastValidHost = "";

  /** {@code backupPatience} is how long one request of a backup may take. */
  public HttpApi(
      InetSocketAddress address,
      Backend backend,
      PrometheusRegistry registry,
      Surveyor surveyor,
      Duration backupPatience) {
    this.clusterId = backend.clusterMap().getClusterId();
    this.guard = new BrowserGuard(address);
    this.pages = new NodePages(backend, registry, surveyor);
    this.directory = new DirectoryPages(backend, surveyor);
    BackupPages backups = new BackupPages(backend, backupPatience, new SystemClock());
    this.admin = new AdminRoutes(backend, pages, backups, directory, reads);
    this.doubts = DoubtPolls.start(backend);
    this.promoted = new PromotedHeader(backend);
  }

  HttpRoute route(Received received, Gate gate, BulkyRequests bulky)
      throws InvalidRequestException {
    checkHost(received.head());
    String objection = guard.objectionTo(received.head().headers());
    if (objection != null) {
      return new HttpRoute.Done(Errors.of(ErrorCode.FORBIDDEN, objection));
    }
    String expected = received.head().headers().get(CLUSTER_HEADER, "");
    objection = WrongCluster.objectionTo(PromotedHeader.withoutGuard(expected), clusterId);
    if (objection != null) {
      return new HttpRoute.Done(Errors.wrongCluster(objection));
    }
    Target target = Target.parse(received.head().uri());
    Endpoint endpoint = findPublic(target.path());
    if (endpoint == null) {
      String token = tokenOf(received);
      endpoint = find(target.path(), gate, token);
    }
    if (endpoint == null) {
      return new HttpRoute.Done(
          Errors.notFound(
              "There is no such path. Under /v1/zones/ZONE/, POST to sessions, resolve, "
                  + Commands.VERBS
                  + ", or GET tasks/ID, queues, queues/QUEUE, queues/QUEUE/tasks, locks/LOCK,"
                  + " tags/TAG, tags/TAG/tasks, operations/SESSION:SEQ or workers/WORKER."));
    }
    endpoint.requireRightsOf(gate);
    if (isCompressed(received)) {
      return new HttpRoute.Done(Errors.unsupportedEncoding());
    }
    if (received.body().length > BulkyRequests.SMALL_BYTES
        && isBelow(ZONES, target.path())
        && !bulky.admit(envelopeOf(received, target.path()))) {
      throw new InvalidRequestException(ErrorCode.OVERLOADED, BulkyRequests.REFUSAL);
    }
    return endpoint.route(received, target);
  }

  private static BulkyRequests.Envelope envelopeOf(Received received, List<String> path) {
    return new BulkyRequests.Envelope(
        path.get(ZONES.size()),
        OperationId.sessionOf(received.head()),
        HOLDERS_VERBS.contains(path.getLast()));
  }

  /** Returns the zone of a request with which a holder ends or extends its claim, or else null. */
  static @Nullable String zoneIfHolders(HttpRequest head) {
    return zoneIfHolders(head.method(), head.uri());
  }

  static @Nullable String zoneIfHolders(HttpMethod method, String target) {
    try {
      List<String> path = Target.parse(target).path();
      return isBelow(ZONES, path)
              && method.equals(HttpMethod.POST)
              && HOLDERS_VERBS.contains(path.getLast())
          ? path.get(ZONES.size())
          : null;
    } catch (InvalidRequestException _) {
      return null;
    }
  }

  /** Adds the headers that tell a client whose answer this is, and when to read the map anew. */
  Response stamped(Response response, long mapVersion) {
    return promoted.addTo(response.with("Viewq-Map", clusterId + ":" + mapVersion), mapVersion);
  }

  /** See {@link PromotedHeader#check}. */
  void checkPromotions(HttpRequest head, ValidRequest request) throws InvalidRequestException {
    promoted.check(head, request);
  }

  /** A proxy might go by another {@code Host} than the guard does (RFC 9112, 3.2). */
  private void checkHost(HttpRequest request) throws InvalidRequestException {
    List<String> named = request.headers().getAll(HttpHeaderNames.HOST);
    int hosts = named.size();
    if (hosts > 1 || (hosts == 0 && !request.protocolVersion().equals(HttpVersion.HTTP_1_0))) {
      throw InvalidRequestException.invalid(
          "The request has %d Host headers. Send exactly one.".formatted(hosts));
    }
    if (hosts == 0 || named.getFirst().equals(lastValidHost)) {
      return;
    }
    if (!HOST.matcher(named.getFirst()).matches()) {
      throw InvalidRequestException.invalid(
          "The Host header is not valid. Send only a name or an IP, and perhaps a port.");
    }
    lastValidHost = named.getFirst();
  }

  private static boolean isCompressed(Received received) {
    HttpHeaders headers = received.head().headers();
    return received.body().length > 0
        && headers.contains(HttpHeaderNames.CONTENT_ENCODING)
        && COMPRESSIONS.stream()
            .anyMatch(
                coding ->
                    headers.containsValue(
                        HttpHeaderNames.CONTENT_ENCODING, coding, /* ignoreCase= */ true));
  }

  /** Finds the paths that need no token, since load balancers and new browsers have none. */
  private @Nullable Endpoint findPublic(List<String> path) {
    return switch (path.size() == 1 ? path.getFirst() : "") {
      case "live" -> Endpoint.withoutToken((_, _) -> new HttpRoute.Done(pages.live()));
      case "ready" -> Endpoint.withoutToken((_, _) -> new HttpRoute.Done(pages.ready()));
      case "serving" -> Endpoint.withoutToken((_, _) -> new HttpRoute.Done(pages.serving()));
      default -> StaticFiles.find(path);
    };
  }

  private @Nullable Endpoint find(List<String> path, Gate gate, String token)
      throws InvalidRequestException {
    TokenGrant grant = gate.present(token);
    if (isBelow(ZONES, path)) {
      String zone = path.get(ZONES.size());
      grant.requireZone(zone);
      List<String> rest = path.subList(ZONES.size() + 1, path.size());
      return rest.isEmpty()
          ? new Endpoint(
              Permission.READ, HttpMethod.GET, (_, _) -> new HttpRoute.Done(pages.placement(zone)))
          : ZoneRoutes.find(zone, rest);
    }
    if (isBelow(GROUPS, path) && path.size() == GROUPS.size() + 1) {
      return new Endpoint(
          Permission.MONITOR,
          HttpMethod.GET,
          (received, _) ->
              new HttpRoute.Pending(reads.bounded(received, () -> pages.group(path.getLast()))));
    }
    AdminPath adminPath = AdminPath.of(path).orElse(null);
    if (adminPath != null) {
      return admin.endpointOf(adminPath, gate);
    }
    String name = String.join("/", path);
    return switch (name) {
      case "metrics" -> monitoring(name, grant, pages::metrics);
      case "v1/queues" -> ZoneRoutes.allQueues();
      case "v1/tasks" -> ZoneRoutes.allTasks();
      case "v1/quarantines" -> ZoneRoutes.quarantines();
      case "v1/resume" -> ZoneRoutes.resume();
      case "v1/events" -> ZoneRoutes.allEvents();
      case "v1/cluster" -> page(pages::cluster);
      case "v1/whoami" ->
          page(() -> NodePages.bearer(grant, gate.latestIssueSecond(), gate.tokenKey()));
      case "v1/node/doubt" ->
          new Endpoint(Permission.READ, HttpMethod.GET, (_, target) -> doubts.poll(target));
      case "v1/overview" -> monitoring(name, grant, zones -> pages.overview(token, zones));
      case "v1/standbys" -> monitoring(name, grant, zones -> pages.standbys(token, zones));
      case "v1/node/report" -> monitoring(name, grant, pages::report);
      case "v1/node" -> monitoring(name, pages::node);
      case "v1/node/disk" -> monitoring(name, pages::disk);
      case "v1/node/set-aside" -> monitoring(name, pages::setAside);
      case "v1/node/zones" -> monitoring(name, grant, pages::zoneLoads);
      case "v1/node/checkup" -> monitoring(name, pages::healthCheck);
      case "v1/node/forgotten" -> monitoring(name, directory::forgotten);
      case "v1/node/directory" -> monitoring(name, directory::replica);
      case "v1/cluster/map" -> monitoring(name, directory::map);
      case "v1/cluster/founder" -> monitoring(name, directory::founder);
      default -> null;
    };
  }

  private static Endpoint page(Supplier<Response> page) {
    return new Endpoint(Permission.READ, HttpMethod.GET, (_, _) -> new HttpRoute.Done(page.get()));
  }

  /** Only tokens of the same zones share such a page. */
  private Endpoint monitoring(
      String name, TokenGrant grant, Function<ZonePrefix, CompletableFuture<Response>> page) {
    return monitoring(name + "?" + grant.zones(), () -> page.apply(grant.zones()));
  }

  private Endpoint monitoring(String name, Supplier<CompletableFuture<Response>> page) {
    return new Endpoint(
        Permission.MONITOR,
        HttpMethod.GET,
        (_, _) -> new HttpRoute.Pending(reads.shared(name, page)));
  }

  static String tokenOf(Received received) {
    String header = received.head().headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return header.regionMatches(/* ignoreCase= */ true, 0, BEARER, 0, BEARER.length())
        ? header.substring(BEARER.length()).strip()
        : "";
  }

  private static boolean isBelow(List<String> prefix, List<String> path) {
    return path.size() > prefix.size() && path.subList(0, prefix.size()).equals(prefix);
  }
}
