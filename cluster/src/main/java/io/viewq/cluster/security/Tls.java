package io.viewq.cluster.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.OpenSslSessionTicketKey;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.AccessMode;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One node's TLS, on BoringSSL. Each connection asks for its handler here, on any thread. */
public final class Tls implements AutoCloseable {
  private static final String TLS_1_3 = "TLSv1.3";

  /** Android has had nothing newer before its version 10, and scanners last long. */
  private static final String TLS_1_2 = "TLSv1.2";

  /** All have forward secrecy. For TLS 1.3, BoringSSL offers its own three in any case. */
  private static final List<String> CIPHERS =
      List.of(
          "TLS_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256");

  /** Netty would compress the certificate anew for each handshake, at a ninth of its cost. */
  private static final OpenSslCertificateCompressionConfig NO_COMPRESSION =
      OpenSslCertificateCompressionConfig.newBuilder().build();

  /** What is made of one set of files. */
  private record Contexts(
      BigInteger signature, SslContext fromClients, SslContext fromPeers, SslContext toPeers) {
    void release() {
      List.of(fromClients, fromPeers, toPeers).forEach(ReferenceCountUtil::release);
    }
  }

  private static final int TICKET_KEY_BYTES = 16;

  private final ClusterConfig cluster;
  // A context must not be freed while a handler is being made from it. A handler keeps it alive.
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private Contexts contexts;

  private Tls(
      ClusterConfig cluster,
      List<X509Certificate> authority,
      List<X509Certificate> chain,
      PrivateKey key)
      throws SSLException {
    this.cluster = cluster;
    SslContext fromClients =
        build(SslContextBuilder.forServer(key, chain).protocols(TLS_1_3, TLS_1_2));
    SslContext fromPeers =
        build(
            SslContextBuilder.forServer(key, chain)
                .trustManager(authority)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(TLS_1_3));
    // Both ends check the other's name by one rule, in objectionTo, once they know who it claims to
    // be.
    SslContext toPeers =
        build(
            SslContextBuilder.forClient()
                .keyManager(key, chain)
                .trustManager(authority)
                .endpointIdentificationAlgorithm(null)
                .protocols(TLS_1_3));
    contexts =
        new Contexts(
            new BigInteger(chain.getFirst().getSignature()), fromClients, fromPeers, toPeers);
  }

  /**
   * Reads the node's PEM files.
   *
   * @throws ConfigException unless its peers would accept it with them
   */
  static Tls load(NodeConfig node, Path authority, Path chain, Path key, InstantSource clock)
      throws IOException {
    for (Path file : List.of(authority, chain, key)) {
      try {
        file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
      } catch (IOException e) {
        throw new ConfigException(
            "%s needs %s, which is missing or unreadable".formatted(node.self(), file), e);
      }
    }
    List<X509Certificate> authorities = Pem.readCertificates(authority);
    List<X509Certificate> certificates = Pem.readCertificates(chain);
    PrivateKey privateKey = Pem.readAnyPrivateKey(key);
    Instant began = clock.instant();
    String problem;
    try {
      Tls tls = new Tls(node.cluster(), authorities, certificates, privateKey);
      problem = tls.rehearse(node);
      if (problem == null) {
        return tls;
      }
      tls.close();
    } catch (SSLException | IllegalArgumentException e) {
      problem = describe(e);
    }
    String refusal =
        "%s cannot use %s with the key %s and the authority %s: %s"
            .formatted(node.self(), chain, key, authority, problem);
    // The handshake's failure does not tell reliably whether a date is at fault.
    for (X509Certificate certificate : certificates) {
      try {
        // It may have become valid during the handshake.
        certificate.checkValidity(Date.from(began));
        certificate.checkValidity(Date.from(clock.instant()));
      } catch (CertificateExpiredException | CertificateNotYetValidException e) {
        throw new ConfigException(refusal + ". " + describeDates(certificate), e);
      }
    }
    throw new ConfigException(refusal);
  }

  private static String describeDates(X509Certificate certificate) {
    return "The certificate of %s is valid from %s to %s, and this machine's clock says %s"
        .formatted(
            certificate.getSubjectX500Principal(),
            certificate.getNotBefore().toInstant(),
            certificate.getNotAfter().toInstant(),
            Instant.now().truncatedTo(ChronoUnit.SECONDS));
  }

  public SslHandler acceptClient(ByteBufAllocator allocator) {
    return handler(Contexts::fromClients, allocator);
  }

  public SslHandler acceptPeer(ByteBufAllocator allocator) {
    return handler(Contexts::fromPeers, allocator);
  }

  public SslHandler dialPeer(ByteBufAllocator allocator) {
    return handler(Contexts::toPeers, allocator);
  }

  /** Returns why the other end of a peer connection is not that node, or null if it is. */
  public @Nullable String objectionTo(Channel channel, NodeId claimed, @Nullable Address address) {
    try {
      Certificate[] chain =
          channel.pipeline().get(SslHandler.class).engine().getSession().getPeerCertificates();
      return NodeNames.objectionTo((X509Certificate) chain[0], cluster, claimed, address);
    } catch (SSLPeerUnverifiedException | CertificateParsingException e) {
      return describe(e);
    }
  }

  /** Whether a channel's exception comes from what the other end sent to its TLS. */
  public static boolean isFailure(Throwable thrown) {
    return thrown instanceof SSLException
        || (thrown instanceof DecoderException && thrown.getCause() instanceof SSLException);
  }

  /** Says what went wrong, without the bytes that Netty quotes, which could hold a token. */
  public static String describe(Throwable failure) {
    if (failure instanceof NotSslRecordException) {
      return "it does not speak TLS";
    }
    Throwable cause = failure.getCause();
    return cause == null ? String.valueOf(failure.getMessage()) : describe(cause);
  }

  /** Frees the contexts once the last connection has closed. */
  @Override
  public void close() {
    contexts.release();
  }

  /**
   * Seals clients' tickets under the first secret, and opens those of any. A resumed session shows
   * no certificate, so its ticket ends with the one that it began with.
   */
  void useTicketSecrets(List<String> secrets) {
    OpenSslSessionTicketKey[] keys =
        secrets.stream()
            .map(secret -> secret + " " + contexts.signature())
            .map(
                seed ->
                    new OpenSslSessionTicketKey(
                        derive("name", seed), derive("hmac", seed), derive("aes", seed)))
            .toArray(OpenSslSessionTicketKey[]::new);
    ((OpenSslSessionContext) contexts.fromClients().sessionContext()).setTicketKeys(keys);
  }

  private static byte[] derive(String use, String seed) {
    return Arrays.copyOf(Sha256.of(use + " " + seed), TICKET_KEY_BYTES);
  }

  /** Gives new connections what the other has loaded, and leaves open ones as they are. */
  void replaceWith(Tls renewed) {
    lock.writeLock().lock();
    try {
      contexts.release();
      contexts = renewed.contexts;
    } finally {
      lock.writeLock().unlock();
    }
  }

  /**
   * Shakes hands with itself, and returns what its peers would object to. That also loads the code,
   * which would otherwise hold up the heartbeats' thread at its first connection.
   */
  private @Nullable String rehearse(NodeConfig node) {
    EmbeddedChannel dialler = new EmbeddedChannel(dialPeer(ByteBufAllocator.DEFAULT));
    EmbeddedChannel acceptor = new EmbeddedChannel(acceptPeer(ByteBufAllocator.DEFAULT));
    try {
      while (!dialler.outboundMessages().isEmpty()) {
        pass(dialler, acceptor);
        pass(acceptor, dialler);
      }
      return objectionTo(acceptor, node.self(), node.address());
    } catch (DecoderException e) {
      return describe(e);
    } finally {
      for (EmbeddedChannel channel : List.of(dialler, acceptor)) {
        var _ = channel.pipeline().close();
        channel.releaseOutbound();
      }
    }
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    while (!from.outboundMessages().isEmpty()) {
      to.writeInbound(from.outboundMessages().remove());
    }
  }

  private static SslContext build(SslContextBuilder builder) throws SSLException {
    // Counting references frees a closed connection's native memory at once, with no finalizer.
    return builder
        .sslProvider(SslProvider.OPENSSL_REFCNT)
        .ciphers(CIPHERS)
        .option(OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS, NO_COMPRESSION)
        .option(OpenSslContextOption.USE_TASKS, false) // They would run on the same thread.
        .build();
  }

  private SslHandler handler(Function<Contexts, SslContext> side, ByteBufAllocator allocator) {
    lock.readLock().lock();
    try {
      SslHandler handler = side.apply(contexts).newHandler(allocator);
      handler.setHandshakeTimeoutMillis(0); // Each port has a deadline of its own.
      // Closing must not wait for the other end to read.
      handler.setCloseNotifyFlushTimeoutMillis(1);
      return handler;
    } finally {
      lock.readLock().unlock();
    }
  }
}
