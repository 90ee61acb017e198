package io.viewq.lab.link;

import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.viewq.admin.connect.Credentials;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** TLS for the simulated HTTP devices. */
final class DeviceTls {
  private DeviceTls() {}

  /**
   * Returns Netty's TLS, if any. It resumes no session, as devices could not resume each other's.
   */
  static @Nullable SslContext trusting(Credentials credentials) {
    Path authority = credentials.source().authority();
    if (authority == null) {
      return null;
    }
    try {
      SslContext context =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.OPENSSL_REFCNT)
              .trustManager(authority.toFile())
              .endpointIdentificationAlgorithm("HTTPS")
              .option(OpenSslContextOption.USE_TASKS, false)
              .build();
      ((OpenSslSessionContext) context.sessionContext()).setSessionCacheEnabled(false);
      return context;
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
