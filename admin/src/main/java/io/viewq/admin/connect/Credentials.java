package io.viewq.admin.connect;

import io.netty.util.NetUtil;
import io.viewq.client.Trust;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.security.Role;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.cluster.security.TokenIssuer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** What this project's own clients need in order to get into a cluster. */
public final class Credentials {
  /** For a cluster that is not secure. */
  public static final Credentials NONE = new Credentials(null, "", null, "");

  /**
   * All that another process on this machine needs in order to have the same credentials.
   *
   * @param operator the directory with the key that signs tokens, if each worker is to have its own
   */
  public record Source(
      @Nullable Path authority, String token, @Nullable Path operator, String clusterId) {
    public Credentials load() throws IOException {
      Credentials admin = (authority == null ? NONE : of(authority, token)).forCluster(clusterId);
      return operator == null ? admin : admin.issuingFrom(operator);
    }
  }

  /** What protects the devices' traffic. */
  public enum Security {
    NONE,
    /** TLS, and one token for all. */
    SHARED_TOKEN,
    /** TLS, and a token for each HTTP device or Java client. */
    OWN_TOKENS
  }

  private record Authority(Path file, SSLContext trust) {}

  private record Issuer(Path directory, TokenIssuer tokens) {}

  private final @Nullable Authority authority;
  private final String token;
  private final @Nullable Issuer issuer;
  private final String clusterId;

  private Credentials(
      @Nullable Authority authority, String token, @Nullable Issuer issuer, String clusterId) {
    this.authority = authority;
    this.token = token;
    this.issuer = issuer;
    this.clusterId = clusterId;
  }

  /** Trusts the authority in a PEM file, and presents one token for all workers. */
  public static Credentials of(Path authority, String token) throws IOException {
    try (InputStream pem = Files.newInputStream(authority)) {
      return new Credentials(new Authority(authority, Trust.only(pem)), token.strip(), null, "");
    }
  }

  /** Uses all that {@code viewq init} wrote for a secure cluster, so each worker has its token. */
  public static Credentials ofOperator(Path directory) throws IOException {
    return of(
            directory.resolve(ClusterDirectory.AUTHORITY_FILE),
            Files.readString(directory.resolve(ClusterDirectory.ADMIN_TOKEN_FILE)))
        .issuingFrom(directory);
  }

  /** Returns credentials that give each worker a token, signed with a cluster directory's key. */
  public Credentials issuingFrom(Path directory) throws IOException {
    return new Credentials(
        authority, token, new Issuer(directory, TokenIssuer.of(directory)), clusterId);
  }

  /** Returns these credentials for one cluster only, so that any other refuses them. */
  public Credentials forCluster(String id) {
    return new Credentials(authority, token, issuer, id);
  }

  public Source source() {
    return new Source(
        authority == null ? null : authority.file(),
        token,
        issuer == null ? null : issuer.directory(),
        clusterId);
  }

  public Security security() {
    if (authority == null) {
      return Security.NONE;
    }
    return issuer == null ? Security.SHARED_TOKEN : Security.OWN_TOKENS;
  }

  public String scheme() {
    return authority == null ? "http" : "https";
  }

  public ViewqClient.Builder javaClient(List<String> nodes) {
    ViewqClient.Builder builder = ViewqClient.builder(nodes).clusterId(clusterId);
    return authority == null ? builder : builder.tls(authority.trust()).token(token);
  }

  /** Returns these credentials with TLS sessions of their own, as on a device of its own. */
  public Credentials withOwnSessions() {
    if (authority == null) {
      return this;
    }
    try {
      return new Credentials(of(authority.file(), token).authority, token, issuer, clusterId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public HttpClient httpClient() {
    // A host's -Dhttp.proxyHost is meant for the internet. The native port is dialled directly too.
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    return (authority == null ? builder : builder.sslContext(authority.trust())).build();
  }

  public HttpRequest.Builder request(Address node, String path) {
    boolean fitsAUri = URI.create("//" + node).getHost() != null;
    Address dialled = fitsAUri ? node : new Address(numericHost(node.host()), node.port());
    return authorize(HttpRequest.newBuilder(URI.create(scheme() + "://" + dialled + path)));
  }

  /** The JDK's HTTP client refuses names that resolvers take, such as Compose's stack_viewq. */
  private String numericHost(String name) {
    if (authority != null) {
      throw new ConfigException(
          "no certificate can name the host '%s'; give the node's own name or IP address"
              .formatted(name));
    }
    try {
      return NetUtil.toAddressString(InetAddress.getByName(name));
    } catch (UnknownHostException _) {
      return "unknown.invalid"; // This never resolves either, so only that node's request fails.
    }
  }

  public HttpRequest.Builder authorize(HttpRequest.Builder request) {
    if (!clusterId.isEmpty()) {
      request.header("Viewq-Cluster", clusterId);
    }
    return authority == null ? request : request.header("Authorization", authorization());
  }

  /**
   * Returns those of one simulated device. It also enqueues, so it takes a supervisor's role.
   * Signing takes a millisecond, which is spread over the cores.
   */
  public CompletableFuture<Credentials> ofWorker(String worker) {
    return issuer == null
        ? CompletableFuture.completedFuture(this)
        : CompletableFuture.supplyAsync(
            () ->
                new Credentials(
                    authority,
                    issuer.tokens().issue(TokenGrant.of(Role.SUPERVISOR, worker)),
                    null,
                    clusterId));
  }

  /** Returns the value of the Authorization header, or "" if there is to be none. */
  public String authorization() {
    return authority == null ? "" : "Bearer " + token;
  }
}
