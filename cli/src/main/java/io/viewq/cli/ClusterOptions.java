package io.viewq.cli;

import static io.viewq.cli.CommandException.usage;

import io.viewq.cli.text.Output;
import io.viewq.client.AccessException;
import io.viewq.client.NoAnswerException;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.TomlFile;
import io.viewq.dispatch.access.RevokedTokens;
import io.viewq.fleet.link.Credentials;
import io.viewq.protocol.wire.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command finds its cluster. */
public final class ClusterOptions {
  private static final String VARIABLE = "VIEWQ_NODES";
  private static final String ID_VARIABLE = "VIEWQ_CLUSTER_ID";
  private static final String AUTHORITY_VARIABLE = "VIEWQ_CA";
  private static final String TOKEN_VARIABLE = "VIEWQ_TOKEN";
  private static final List<String> LOCAL_CLUSTER =
      IntStream.range(0, 5).mapToObj(i -> "127.0.0.1:" + (7400 + 10 * i)).toList();
  private static final Duration FIRST_ANSWER = Duration.ofSeconds(3);

  private record ClientFile(
      @Nullable Integer version,
      @Nullable String clusterId,
      @Nullable List<String> nodes,
      @Nullable String ca,
      @Nullable String tokenFile) {}

  /**
   * A cluster that has answered, and credentials that no other cluster accepts.
   *
   * @param tunnel where the map's node answers, if it cannot be reached at its own address
   */
  public record Reached(ClusterMap map, Credentials credentials, Optional<Address> tunnel) {
    /** Returns an address for what any node can answer. */
    public Address contact() {
      return tunnel.or(() -> Tunnel.addressOfAuthor(map)).orElseThrow();
    }

    /** Fails if the command is behind a tunnel, since it needs the nodes' own addresses. */
    public void requireNoTunnel(String need) {
      if (tunnel.isPresent()) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "this command reaches n%d at %s, but not at the node's own address, %s. %s, so run it where the nodes' addresses can be reached, as on one of them."
                .formatted(
                    map.getNode(), tunnel.get(), Tunnel.addressOfAuthor(map).orElseThrow(), need));
      }
    }
  }

  @Option(
      names = "--nodes",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Some of the cluster's nodes, with their HTTP ports. Default: "
              + VARIABLE
              + ", else the cluster of 'viewq up'.")
  private @Nullable List<String> nodes;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "Use the cluster of DIR/client.toml, which 'viewq init' writes, and no other.")
  private @Nullable Path directory;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description =
          "A secure cluster's ca.pem. Default: that of --cluster, else " + AUTHORITY_VARIABLE + ".")
  private @Nullable Path authority;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "Holds the token to present. Default: the token in "
              + TOKEN_VARIABLE
              + ", else the file of --cluster.")
  private @Nullable Path tokenFile;

  /** The cluster that answered first, if none was named. */
  private String metId = "";

  /** Whether the environment names a cluster. */
  public static boolean isNamedByEnvironment() {
    return variable(VARIABLE).isPresent();
  }

  /** Returns the nodes as {@code host:port}, with their HTTP ports. */
  public List<String> nodes() {
    if (nodes != null && directory != null) {
      throw usage("give --nodes or --cluster, not both");
    }
    if (nodes != null) {
      return nodes;
    }
    if (directory != null) {
      List<String> listed = read(directory).nodes();
      if (listed == null) {
        throw usage(directory.resolve(ClusterDirectory.CLIENT_FILE) + " has no 'nodes'");
      }
      return listed;
    }
    String listed = System.getenv(VARIABLE);
    return listed == null || listed.isBlank()
        ? LOCAL_CLUSTER
        : Stream.of(listed.split(",")).map(String::strip).toList();
  }

  /** Returns the directory that {@code --cluster} names. */
  public Optional<Path> directory() {
    return Optional.ofNullable(directory);
  }

  public Credentials credentials() {
    Optional<String> id =
        directory == null
            ? variable(ID_VARIABLE)
            : Optional.ofNullable(read(directory).clusterId());
    return secrets().forCluster(id.orElse(metId));
  }

  private Credentials secrets() {
    Optional<Path> trusted =
        Optional.ofNullable(authority)
            .or(
                () ->
                    directory == null
                        ? variable(AUTHORITY_VARIABLE).map(Path::of)
                        : listed(ClientFile::ca));
    if (trusted.isEmpty()) {
      if (tokenFile != null) {
        throw usage("a token is sent only over TLS; also give --ca or --cluster");
      }
      return Credentials.NONE;
    }
    try {
      return Credentials.of(trusted.get(), token());
    } catch (IOException e) {
      throw usage("cannot read the authority: " + FileErrors.describe(e));
    }
  }

  /** Returns a client that has reached the cluster, and that no other cluster will answer. */
  public ViewqClient client() {
    Contact contact = contact();
    if (credentials().source().clusterId().isEmpty()) {
      // The client follows the map, whose addresses may be another cluster's here, as in a tunnel.
      metId = contact.map().getClusterId();
      contact.client().close();
      contact = contact();
    }
    return contact.client();
  }

  /** Finds the cluster for a command that goes on to ask its nodes over HTTP. */
  public Reached reach(Output output) throws InterruptedException {
    return reach(contact(), output);
  }

  /** Like {@link #reach(Output)}, for commands that show which nodes refuse the token. */
  public Reached reachPastRefusals(Output output) throws InterruptedException {
    return reach(contact(() -> Contact.pastRefusals(nodes(), credentials(), FIRST_ANSWER)), output);
  }

  private Reached reach(Contact contact, Output output) throws InterruptedException {
    contact.client().close();
    Credentials credentials = credentials().forCluster(contact.map().getClusterId());
    try (Tunnel tunnel = new Tunnel(nodes(), contact.map(), credentials)) {
      ClusterMap newest = NewestMap.from(contact.map(), credentials, output::warn);
      // Any other node has answered at its own address.
      boolean isFirst = newest.getNode() == contact.map().getNode();
      return new Reached(newest, credentials, isFirst ? tunnel.entrance() : Optional.empty());
    }
  }

  /** Asks the nodes of a map for the present one. */
  public static ClusterMap mapAfter(ClusterMap older, Credentials credentials)
      throws InterruptedException {
    List<String> nodes =
        older.getNodesList().stream()
            .map(node -> new Address(node.getHost(), node.getPort()).toString())
            .toList();
    Contact contact = explaining(() -> Contact.with(nodes, credentials, FIRST_ANSWER));
    contact.client().close();
    return NewestMap.from(contact.map(), credentials, _ -> {});
  }

  private Contact contact() {
    return contact(() -> Contact.with(nodes(), credentials(), FIRST_ANSWER));
  }

  private static Contact contact(Supplier<Contact> attempt) {
    try {
      return explaining(attempt);
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the cluster's map, or fails soon if no node answers. */
  public static ClusterMap reach(ViewqClient client) {
    return explaining(
        () -> OwnDelay.allowedFor(() -> client.describeCluster().deadline(FIRST_ANSWER).run()));
  }

  private static <T> T explaining(Supplier<T> firstCall) {
    try {
      return firstCall.get();
    } catch (AccessException e) {
      throw new CommandException(
          ExitCode.DENIED, e.getMessage() + " See --cluster, --ca and --token-file.");
    } catch (NoAnswerException e) {
      // The client waits for most nodes to refuse a token, but one's word on a revocation is final.
      if (String.valueOf(e.getMessage()).contains(RevokedTokens.MESSAGE)) {
        throw new CommandException(ExitCode.DENIED, RevokedTokens.MESSAGE);
      }
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          e.getMessage()
              + ". Check that these nodes run, with HTTP on these ports, and that each next port can be reached too. Name others with --nodes, --cluster or "
              + VARIABLE
              + ", or start a cluster with 'viewq up'.");
    }
  }

  /** A token is never an argument, since other users can read those. */
  private String token() {
    return Optional.ofNullable(tokenFile)
        .map(ClusterOptions::readToken)
        .or(() -> variable(TOKEN_VARIABLE))
        .or(() -> listed(ClientFile::tokenFile).map(ClusterOptions::readToken))
        .orElseThrow(
            () ->
                usage(
                    "a secure cluster needs a token; give --token-file, %s or token_file in client.toml"
                        .formatted(TOKEN_VARIABLE)));
  }

  /** Returns a file that the cluster's client.toml names. */
  private Optional<Path> listed(Function<ClientFile, @Nullable String> setting) {
    return Optional.ofNullable(directory)
        .flatMap(home -> Optional.ofNullable(setting.apply(read(home))).map(home::resolve));
  }

  private static Optional<String> variable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
  }

  private static String readToken(Path file) {
    try {
      if (Files.isDirectory(file) || Files.size(file) == 0) {
        throw usage(file + " holds no token; 'viewq token' issues one");
      }
      return TomlFile.textOf(file);
    } catch (IOException e) {
      throw usage("cannot read the token: " + FileErrors.describe(e));
    }
  }

  private static ClientFile read(Path directory) {
    Path file = directory.resolve(ClusterDirectory.CLIENT_FILE);
    if (!Files.isDirectory(directory) || Files.notExists(file)) {
      throw usage("cannot read " + file + "; give --cluster the directory that 'viewq init' wrote");
    }
    try {
      return TomlFile.read(file, ClusterOptions::parse);
    } catch (IOException e) {
      throw usage("cannot read " + FileErrors.describe(e));
    }
  }

  private static ClientFile parse(String text) {
    ClientFile settings = TomlFile.given(text, ClientFile.class);
    if (settings.version() != null) {
      TomlFile.requireVersion(settings.version(), ClusterDirectory.CLIENT_FILE_VERSION);
    }
    if (settings.clusterId() != null) {
      ClusterConfig.parseId(settings.clusterId());
    }
    if ("".equals(settings.ca())) {
      throw new ConfigException("ca is empty; give a file's path, or leave the line out");
    }
    if ("".equals(settings.tokenFile())) {
      throw new ConfigException("token_file is empty; give a file's path, or leave the line out");
    }
    if (settings.nodes() != null) {
      settings.nodes().forEach(Address::parse);
    }
    return settings;
  }
}
