package io.viewq.client.engine;

import io.viewq.client.io.Connection;
import io.viewq.client.io.EventLoop;
import io.viewq.client.io.Frame;
import io.viewq.protocol.wire.Authenticate;
import io.viewq.protocol.wire.Request;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Whom a client trusts, and how it proves itself. */
public final class Credentials {
  // Like a ping's, its ID belongs to no exchange.
  private static final long REQUEST_ID = 1;

  /** Null for plain text. */
  final @Nullable SSLContext trust;

  private final @Nullable LastingToken token;
  private final String clusterId;
  private final boolean isIdLearned;

  public Credentials(
      @Nullable SSLContext trust, @Nullable Supplier<String> token, String clusterId) {
    this(
        trust,
        token == null ? null : new LastingToken(token, EventLoop::now),
        clusterId,
        /* isIdLearned= */ false);
  }

  private Credentials(
      @Nullable SSLContext trust,
      @Nullable LastingToken token,
      String clusterId,
      boolean isIdLearned) {
    if (token != null && trust == null) {
      throw new IllegalArgumentException(
          "a token is sent only over TLS; also give the cluster's certificate authority");
    }
    this.trust = trust;
    this.token = token;
    this.clusterId = clusterId;
    this.isIdLearned = isIdLearned;
  }

  /**
   * Returns those for an address in that cluster's map. Seen from this machine it may lead to
   * another cluster, which then refuses the connection before it takes a request.
   */
  Credentials forNodeOf(String mapsClusterId) {
    return clusterId.isEmpty()
        ? new Credentials(trust, token, mapsClusterId, /* isIdLearned= */ true)
        : this;
  }

  /** Whether a refusal can be of something that the application gave, and not just of a map. */
  boolean answerForRefusals() {
    return trust != null || !isIdLearned;
  }

  /** Sends the token and the cluster's id, if any, as a new connection's first request. */
  LastingToken.@Nullable Reading presentOn(Connection connection) {
    LastingToken.Reading reading = token == null ? null : token.read();
    if (token != null || !clusterId.isEmpty()) {
      Request credentials =
          Request.newBuilder()
              .setAuthenticate(
                  Authenticate.newBuilder()
                      .setToken(reading == null ? "" : reading.token)
                      .setClusterId(clusterId))
              .build();
      connection.send(new Frame(credentials).withId(REQUEST_ID));
    }
    return reading;
  }
}
