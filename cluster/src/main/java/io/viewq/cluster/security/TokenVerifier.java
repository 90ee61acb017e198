package io.viewq.cluster.security;

import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.Bearer;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.validation.Requester;
import java.nio.ByteBuffer;
import java.security.PublicKey;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Checks tokens for all of a node's connections, and remembers the good ones. For any thread. */
public final class TokenVerifier {
  /** One for each value of a digest's first two bytes. A newcomer replaces the last. */
  private static final int SLOTS = 1 << Character.SIZE;

  /** Holds the token's digest only, so that comparing reveals nothing and a heap dump no token. */
  record Verified(
      byte[] digest,
      TokenGrant grant,
      Bearer bearer,
      Requester requester,
      AtomicBoolean isRefusedByGroup) {
    boolean isFor(byte[] other) {
      return Arrays.equals(digest, other);
    }
  }

  private final PublicKey key;
  private final int keyFingerprint;
  private final InstantSource clock;
  private final AtomicReferenceArray<@Nullable Verified> recent = new AtomicReferenceArray<>(SLOTS);

  private final CompletableFuture<@Nullable Void> current = new CompletableFuture<>();

  private final AtomicLong latestSeenSecond = new AtomicLong();
  private volatile List<String> revokedIds = List.of();
  private RevokedTokens listed = RevokedTokens.NONE;
  private volatile RevokedTokens unlisted = RevokedTokens.NONE;
  private volatile RevokedTokens revoked = RevokedTokens.NONE;
  private volatile List<String> nestedSites = List.of();
  private volatile Runnable onRevocation = () -> {};

  TokenVerifier(PublicKey key, InstantSource clock) {
    this.key = key;
    this.keyFingerprint = TokenFormat.fingerprintOf(key);
    this.clock = clock;
  }

  /** Returns how groups know a token. Their logs hold this, so it cannot change. */
  public static long digestOf(String tokenId) {
    return ByteBuffer.wrap(Sha256.of(tokenId)).getLong();
  }

  /** The same for a token's name. No id has a colon. */
  public static long digestOfName(String name) {
    return digestOf("name:" + name);
  }

  /**
   * Returns a second that no token issued so far is later than, as far as this node can tell. It
   * goes by the tokens that it has seen as well, since their issuer's clock may have been ahead.
   */
  long latestIssueSecond() {
    return Math.max(clock.instant().getEpochSecond(), latestSeenSecond.get());
  }

  int keyFingerprint() {
    return keyFingerprint;
  }

  private Bearer bearerOf(TokenGrant grant) {
    return Bearer.newBuilder()
        .setToken(digestOf(grant.id()))
        .setScope(grant.scopeUnder(keyFingerprint))
        .setName(digestOfName(grant.name()))
        .setIssuedSecond(grant.issuedSecond())
        .build();
  }

  /** Returns null if the token is not this cluster's. {@code likely} is tried first. */
  @Nullable Verified verify(String token, @Nullable Verified likely) {
    byte[] digest = Sha256.of(token);
    if (likely != null && likely.isFor(digest)) {
      return likely;
    }
    int slot = ByteBuffer.wrap(digest).getChar();
    Verified known = recent.get(slot);
    if (known != null && known.isFor(digest)) {
      return known;
    }
    TokenGrant grant = TokenFormat.read(token, key);
    if (grant == null) {
      return null;
    }
    latestSeenSecond.accumulateAndGet(grant.issuedSecond(), Math::max);
    Bearer bearer = bearerOf(grant);
    Verified verified =
        new Verified(digest, grant, bearer, grant.requesterOf(bearer), new AtomicBoolean());
    recent.set(slot, verified);
    return verified;
  }

  /** Whether it is a blanket revocation that covers tokens which this node would take now. */
  boolean isPremature(Revocation revocation) {
    return revocation.isBlanket()
        && (revocation.key() == keyFingerprint
            || revocation.expirySecond() > clock.instant().getEpochSecond());
  }

  /** Takes the names of the map's sites, with those that are being added. */
  public void setSites(Set<String> sites) {
    nestedSites =
        sites.stream()
            .filter(
                site -> sites.stream().anyMatch(it -> !it.equals(site) && Zones.isWithin(site, it)))
            .sorted()
            .toList();
  }

  /** Returns the sites that lie within another. Most clusters have none. */
  List<String> nestedSites() {
    return nestedSites;
  }

  /** Refuses the tokens that the map lists, on open connections too. */
  public void revoke(List<String> entries) {
    if (!entries.equals(revokedIds)) {
      revokedIds = entries;
      setListed(RevocationText.readAll(entries));
    }
  }

  /** The same for those in a group's log. */
  public synchronized void revoke(RevokedTokens tokens) {
    RevokedTokens added = revoked.changeTo(tokens);
    if (!added.isEmpty()) {
      revoked = revoked.apply(added);
      unlisted = listed.changeTo(revoked);
      onRevocation.run();
    }
  }

  private synchronized void setListed(RevokedTokens tokens) {
    listed = tokens;
    revoke(tokens);
    unlisted = listed.changeTo(revoked);
  }

  /** Returns the revocations that a group has shown, and the map lacks. */
  public RevokedTokens unlisted() {
    return unlisted;
  }

  /** Sets what runs after each change of the revocations. It must not block. */
  public void onRevocation(Runnable listener) {
    onRevocation = listener;
  }

  /** Says that the revocations are no longer just those that the node happened to start with. */
  public void markCurrent() {
    current.complete(null);
  }

  public boolean isCurrent() {
    return current.isDone();
  }

  public CompletableFuture<@Nullable Void> whenCurrent() {
    return current.copy();
  }

  /** Returns the same object for as long as it does not change. */
  public RevokedTokens revoked() {
    return revoked;
  }

  /** Returns how long the token is still good. A connection, or a wait, may last longer. */
  long millisLeft(TokenGrant grant) {
    Optional<Instant> expiry = grant.expiry();
    return expiry.isEmpty() ? Long.MAX_VALUE : expiry.get().toEpochMilli() - clock.millis();
  }
}
