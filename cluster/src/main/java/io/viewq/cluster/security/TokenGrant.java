package io.viewq.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.cluster.config.ConfigException;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.WorkerNames;
import io.viewq.state.validation.Fields;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.Requester;
import io.viewq.state.validation.ValidRequest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a token says, and so what its bearer may do. It holds no secret.
 *
 * @param id tells the token from all others
 * @param roles the bearer may do what any of them may
 * @param name the bearer may act as the worker of this name, and as those named {@code NAME/...}
 * @param zonePrefix the bearer may use the zones whose names begin with it
 * @param site and also the zone that has exactly this name
 * @param issuedSecond its date, by which a revocation of its name tells it from later tokens, or 0
 * @param innerSites those within its site, whose zones are not the bearer's. No token says this,
 *     since such a site may be added later
 */
public record TokenGrant(
    String id,
    Set<Role> roles,
    String name,
    String zonePrefix,
    Optional<String> site,
    QueueRights queues,
    long issuedSecond,
    Optional<Instant> expiry,
    List<String> innerSites) {
  /** For every client of a cluster that has no tokens. */
  static final TokenGrant UNLIMITED =
      new TokenGrant(
          "none",
          Set.of(Role.ADMIN),
          "anyone",
          "",
          Optional.empty(),
          QueueRights.ALL,
          0,
          Optional.empty());

  /** Leaves room in a worker's name for a separator and a made-up part. */
  private static final int MAX_NAME_BYTES = Limits.NAME_BYTES - 20;

  private static final SecureRandom RANDOM = new SecureRandom();

  public TokenGrant {
    roles = Set.copyOf(roles);
    if (queues.isLimited() && roles.contains(Role.ADMIN)) {
      throw new ConfigException(
          "an admin may act as any worker, so its queues cannot be limited; choose another role");
    }
    try {
      Fields.name("name", name);
      if (!zonePrefix.isEmpty()) {
        Fields.name("zones", zonePrefix);
      }
    } catch (InvalidRequestException e) {
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    }
    if (name.indexOf(WorkerNames.SEPARATOR) >= 0 || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
      throw new ConfigException(
          "a token's name has at most %d bytes, and no '%c'"
              .formatted(MAX_NAME_BYTES, WorkerNames.SEPARATOR));
    }
  }

  public TokenGrant(
      String id,
      Set<Role> roles,
      String name,
      String zonePrefix,
      Optional<String> site,
      QueueRights queues,
      long issuedSecond,
      Optional<Instant> expiry) {
    this(id, roles, name, zonePrefix, site, queues, issuedSecond, expiry, List.of());
  }

  /** Returns a grant with a new id and today's date, for all zones and all time. */
  public static TokenGrant of(Role role, String name) {
    return of(Set.of(role), name);
  }

  public static TokenGrant of(Set<Role> roles, String name) {
    return new TokenGrant(
        randomWord(),
        roles,
        name,
        "",
        Optional.empty(),
        QueueRights.ALL,
        Instant.now().getEpochSecond(),
        Optional.empty());
  }

  /** Returns the roles in a fixed order, with commas between them. */
  public String role() {
    return roles.stream().sorted().map(Role::toString).collect(Collectors.joining(","));
  }

  /** Returns the {@link Revocation#scope} of its token, if that key signs it. */
  public long scopeUnder(int keyFingerprint) {
    return Revocation.scopeOf(keyFingerprint, expiry.map(Instant::getEpochSecond).orElse(0L));
  }

  public ZonePrefix zones() {
    return site.isPresent()
        ? ZonePrefix.ofSite(site.get()).without(innerSites)
        : ZonePrefix.of(zonePrefix);
  }

  /** Returns what it allows in a cluster in which those sites lie within others. */
  TokenGrant among(List<String> nestedSites) {
    if (site.isEmpty() || nestedSites.isEmpty()) {
      return this;
    }
    List<String> inner = nestedSites.stream().filter(it -> it.startsWith(zonePrefix)).toList();
    return new TokenGrant(id, roles, name, zonePrefix, site, queues, issuedSecond, expiry, inner);
  }

  /** See {@link QueueRights}. */
  public TokenGrant claimingFrom(List<String> patterns) {
    return new TokenGrant(
        id, roles, name, zonePrefix, site, new QueueRights(patterns), issuedSecond, expiry);
  }

  public TokenGrant inZones(String prefix) {
    return new TokenGrant(id, roles, name, prefix, Optional.empty(), queues, issuedSecond, expiry);
  }

  /** Limits it to the zones that are named after a site. */
  public TokenGrant atSite(String siteName) {
    return new TokenGrant(
        id, roles, name, siteName + "-", Optional.of(siteName), queues, issuedSecond, expiry);
  }

  public TokenGrant issuedAt(long second) {
    return new TokenGrant(id, roles, name, zonePrefix, site, queues, second, expiry);
  }

  public TokenGrant until(Instant end) {
    return new TokenGrant(
        id, roles, name, zonePrefix, site, queues, issuedSecond, Optional.of(end));
  }

  /**
   * Returns what the token adds to its writes. Whose a session or a claim is, only the zone's group
   * knows, so a write takes the bearer's name there.
   */
  public Requester requesterOf(@Nullable Bearer bearer) {
    return new Requester(hasRoleWith(Permission.ACT_AS_ANY_WORKER) ? "" : name, bearer);
  }

  /** Returns the request as it may be submitted. Takes what {@link #requesterOf} returned. */
  public ValidRequest permit(ValidRequest valid, Requester requester)
      throws InvalidRequestException {
    require(Permission.neededBy(valid));
    if (valid.isWrite()) {
      requireZone(valid.zone());
      return (queues.isLimited() ? queues.confine(valid, name) : valid).from(requester);
    }
    Request.Builder confined = confine(valid.request());
    Bearer bearer = requester.bearer();
    if (confined == null && bearer == null) {
      return valid;
    }
    Request.Builder permitted = confined == null ? valid.request().toBuilder() : confined;
    if (bearer != null) {
      permitted.setBearer(bearer);
    }
    return ValidRequest.ofNode(permitted.build());
  }

  /**
   * Returns null if the request may stay as it is. Each builder is a copy, which is slow to make.
   */
  private Request.@Nullable Builder confine(Request request) throws InvalidRequestException {
    if (request.hasSearch()) {
      Search.Builder search = request.getSearch().toBuilder();
      confinePrefix(ZonePrefix.of(request.getSearch())).setIn(search);
      return request.toBuilder().setSearch(search);
    }
    if (request.hasResume()) {
      Resume.Builder resume = request.getResume().toBuilder();
      confinePrefix(ZonePrefix.of(request.getResume())).setIn(resume);
      return request.toBuilder().setResume(resume);
    }
    if (request.hasReadEvents() && request.getZone().isEmpty()) {
      ReadEvents.Builder read = request.getReadEvents().toBuilder();
      confinePrefix(ZonePrefix.of(read.getZonePrefix())).setIn(read);
      return request.toBuilder().setReadEvents(read);
    }
    requireZone(request.getZone());
    if (request.hasGetWorker() && !WorkerNames.owns(name, request.getGetWorker().getWorker())) {
      require(Permission.READ_ANY_WORKER);
    }
    if (hasRoleWith(
        request.hasGetOperation() ? Permission.READ_ANY_WORKER : Permission.ACT_AS_ANY_WORKER)) {
      return null;
    }
    Request.Builder confined = request.toBuilder().setActingAs(name);
    if (!hasRoleWith(Permission.READ_ANY_WORKER)) {
      confined.clearWithEpisodes(); // A claim's episode is its token.
    }
    if (request.hasOpenSession()) {
      confined.setOpenSession(confine(request.getOpenSession()));
    }
    return confined;
  }

  /** Whether {@link #require} would pass. */
  public boolean allows(Permission permission) {
    try {
      require(permission);
      return true;
    } catch (InvalidRequestException _) {
      return false;
    }
  }

  public void require(Permission permission) throws InvalidRequestException {
    if (!hasRoleWith(permission)) {
      throw forbidden(
          "A token with the role %s may not %s. Use one with another role."
              .formatted(role(), permission.phrase));
    }
    if ((permission == Permission.ADMINISTER || permission == Permission.BACK_UP)
        && !zonePrefix.isEmpty()) {
      throw forbidden("This concerns all zones. Use an admin's token without a zone prefix.");
    }
  }

  public void requireZone(String zone) throws InvalidRequestException {
    if (!zones().covers(zone)) {
      throw forbidden(
          "This token is only for %szones whose names begin with '%s'%s."
              .formatted(
                  site.map(it -> "the zone '" + it + "', and ").orElse(""),
                  zonePrefix,
                  innerSites.isEmpty()
                      ? ""
                      : ", but not for those of " + String.join(" or ", innerSites)));
    }
  }

  private boolean hasRoleWith(Permission permission) {
    for (Role role : roles) {
      if (role.has(permission)) {
        return true;
      }
    }
    return false;
  }

  private ZonePrefix confinePrefix(ZonePrefix asked) throws InvalidRequestException {
    if (zones().stem().startsWith(asked.text())) {
      return zones();
    }
    requireZone(asked.text());
    return (zones().covers(asked.stem()) ? asked : ZonePrefix.of(asked.text())).without(innerSites);
  }

  /** A made-up name follows from the key, if there is one, so that opening stays safe to repeat. */
  private OpenSession confine(OpenSession opening) throws InvalidRequestException {
    if (opening.getWorker().isEmpty()) {
      String word =
          opening.hasKey()
              ? HexFormat.of().formatHex(Sha256.of(opening.getKey()), 0, Long.BYTES)
              : randomWord();
      return opening.toBuilder().setWorker(name + WorkerNames.SEPARATOR + word).build();
    }
    if (!WorkerNames.owns(name, opening.getWorker())) {
      throw forbidden(
          "This token may act only as the worker '%1$s', or as one named '%1$s/...'."
              .formatted(name));
    }
    return opening;
  }

  private static String randomWord() {
    return HexFormat.of().toHexDigits(RANDOM.nextLong());
  }

  static InvalidRequestException forbidden(String message) {
    return new InvalidRequestException(ErrorCode.FORBIDDEN, message);
  }
}
