package io.viewq.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.cluster.config.ConfigException;
import io.viewq.state.access.Revocation;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.interfaces.RSAPublicKey;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A token is a JSON Web Token signed with RS256. Nodes so hold only a public key, and of the
 * signatures that allow this, RSA's is by far the cheapest to check.
 *
 * <p>The date and the site are in the header. Nodes of 0.4.0 refuse a claim that they do not know,
 * but do not read the header, and whoever issues a token cannot tell which nodes will see it.
 */
final class TokenFormat {
  static final String KEY_ALGORITHM = "RSA";
  static final int KEY_BITS = 2048;
  static final int MAX_CHARS = 4 << 10;

  /** Never taken from the token's header. */
  private static final String SIGNATURE = "SHA256withRSA";

  private static final int VERSION = 1;
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

  /** An unknown claim is refused, since it could be a restriction. */
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  @JsonInclude(JsonInclude.Include.NON_NULL)
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Header(@Nullable String alg, @Nullable Long iat, @Nullable String site) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Claims(
      int v,
      @JsonSetter(nulls = Nulls.FAIL) String jti,
      @JsonSetter(nulls = Nulls.FAIL) String role,
      @JsonSetter(nulls = Nulls.FAIL) String sub,
      @JsonSetter(nulls = Nulls.FAIL) String zones,
      @JsonSetter(contentNulls = Nulls.FAIL) @Nullable List<String> queues,
      @Nullable Long exp) {}

  private TokenFormat() {}

  static String write(TokenGrant grant, PrivateKey key) {
    Long expiry = grant.expiry().map(Instant::getEpochSecond).orElse(null);
    Claims claims =
        new Claims(
            VERSION,
            grant.id(),
            grant.role(),
            grant.name(),
            grant.zonePrefix(),
            grant.queues().isLimited() ? grant.queues().patterns() : null,
            expiry);
    if (grant.issuedSecond() > Revocation.LAST_ISSUE_SECOND) {
      throw new ConfigException(
          "the token would be dated %s; set this machine's clock"
              .formatted(Instant.ofEpochSecond(grant.issuedSecond())));
    }
    Header header = new Header("RS256", grant.issuedSecond(), grant.site().orElse(null));
    String signed =
        BASE64.encodeToString(JSON.writeValueAsBytes(header))
            + "."
            + BASE64.encodeToString(JSON.writeValueAsBytes(claims));
    try {
      Signature signature = Signature.getInstance(SIGNATURE);
      signature.initSign(key);
      signature.update(signed.getBytes(UTF_8));
      String token = signed + "." + BASE64.encodeToString(signature.sign());
      if (token.length() > MAX_CHARS) {
        throw new ConfigException(
            "the token would have over %d characters; name fewer queues, or cover them with a PREFIX*"
                .formatted(MAX_CHARS));
      }
      return token;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign a token", e);
    }
  }

  /** Returns null unless the text is a token of this version that the key's owner has signed. */
  static @Nullable TokenGrant read(String token, PublicKey key) {
    int claimsAt = token.indexOf('.') + 1;
    int signedLength = token.lastIndexOf('.');
    if (signedLength < claimsAt) {
      return null;
    }
    try {
      Signature signature = Signature.getInstance(SIGNATURE);
      signature.initVerify(key);
      signature.update(token.substring(0, signedLength).getBytes(UTF_8));
      return signature.verify(decode(token.substring(signedLength + 1)))
          ? grantOf(
              JSON.readValue(decode(token.substring(0, claimsAt - 1)), Header.class),
              JSON.readValue(decode(token.substring(claimsAt, signedLength)), Claims.class))
          : null;
    } catch (GeneralSecurityException
        | IllegalArgumentException
        | JacksonException
        | ArithmeticException _) {
      return null;
    }
  }

  /** Returns how a revocation names the key, which is never 0. Maps and logs hold this. */
  static int fingerprintOf(PublicKey key) {
    return ByteBuffer.wrap(Sha256.of(((RSAPublicKey) key).getModulus().toString(16))).getInt() | 1;
  }

  private static @Nullable TokenGrant grantOf(@Nullable Header header, @Nullable Claims claims) {
    if (header == null || claims == null) {
      return null;
    }
    long issuedSecond = Objects.requireNonNullElse(header.iat(), 0L);
    if (claims.v() != VERSION || issuedSecond < 0 || issuedSecond > Revocation.LAST_ISSUE_SECOND) {
      return null;
    }
    Optional<Instant> expiry =
        Optional.ofNullable(claims.exp())
            .map(second -> Instant.ofEpochMilli(Math.multiplyExact(second, 1_000)));
    Set<Role> roles =
        Stream.of(claims.role().split(",", -1)).map(Role::parse).collect(Collectors.toSet());
    QueueRights queues =
        claims.queues() == null ? QueueRights.ALL : new QueueRights(claims.queues());
    return new TokenGrant(
        claims.jti(),
        roles,
        claims.sub(),
        claims.zones(),
        Optional.ofNullable(header.site()),
        queues,
        issuedSecond,
        expiry);
  }

  private static byte[] decode(String part) {
    return Base64.getUrlDecoder().decode(part);
  }
}
