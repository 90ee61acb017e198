package io.viewq.cli.options;

import static io.viewq.admin.CommandException.usage;
import static java.util.Objects.requireNonNullElse;

import io.viewq.admin.FileErrors;
import io.viewq.admin.connect.ClusterFinder;
import io.viewq.admin.connect.Contact;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.Reached;
import io.viewq.cli.text.Output;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.TomlFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
  private static final String VARIABLE = ClusterFinder.NODES_VARIABLE;
  private static final String ID_VARIABLE = "VIEWQ_CLUSTER_ID";
  private static final String AUTHORITY_VARIABLE = "VIEWQ_CA";
  private static final String TOKEN_VARIABLE = "VIEWQ_TOKEN";
  private static final List<String> LOCAL_CLUSTER =
      IntStream.range(0, 5).mapToObj(i -> "127.0.0.1:" + (7400 + 10 * i)).toList();

  private record ClientFile(
      @Nullable Integer version,
      @Nullable String clusterId,
      @Nullable List<String> nodes,
      @Nullable List<String> standbyNodes,
      @Nullable String ca,
      @Nullable String tokenFile) {}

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
      ClientFile file = read(directory);
      List<String> listed = file.nodes();
      if (listed == null) {
        throw usage(directory.resolve(ClusterDirectory.CLIENT_FILE) + " has no 'nodes'");
      }
      List<String> spares = requireNonNullElse(file.standbyNodes(), List.of());
      return Stream.concat(listed.stream(), spares.stream()).distinct().toList();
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
    return ClusterFinder.reach(contact(), nodes(), credentials(), output::warn);
  }

  /** Like {@link #reach(Output)}, for commands that show which nodes refuse the token. */
  public Reached reachPastRefusals(Output output) throws InterruptedException {
    Contact contact = contact(() -> ClusterFinder.contactPastRefusals(nodes(), credentials()));
    return ClusterFinder.reach(contact, nodes(), credentials(), output::warn);
  }

  private Contact contact() {
    return contact(() -> ClusterFinder.contact(nodes(), credentials()));
  }

  private static Contact contact(Supplier<Contact> attempt) {
    try {
      return attempt.get();
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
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
    if (settings.standbyNodes() != null) {
      settings.standbyNodes().forEach(Address::parse);
    }
    return settings;
  }
}
