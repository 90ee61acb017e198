package io.viewq.client.engine;

import io.viewq.client.io.Connection;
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

  private final @Nullable Supplier<String> token;

  public Credentials(@Nullable SSLContext trust, @Nullable Supplier<String> token) {
    if (token != null && trust == null) {
      throw new IllegalArgumentException(
          "a token is sent only over TLS; also give the cluster's certificate authority");
    }
    this.trust = trust;
    this.token = token;
  }

  /** Sends the token, if there is one, as a new connection's first request. */
  void presentOn(Connection connection) {
    if (token != null) {
      connection.send(
          Request.newBuilder()
              .setId(REQUEST_ID)
              .setAuthenticate(Authenticate.newBuilder().setToken(token.get().trim()))
              .build());
    }
  }
}
