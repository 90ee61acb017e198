package io.viewq.cli;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.viewq.client.NoAnswerException;
import io.viewq.client.ViewqClient;
import io.viewq.protocol.wire.ClusterMap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.toml.TomlMapper;

/** The options with which a command finds its cluster. */
public final class ClusterOptions {
  private static final String VARIABLE = "VIEWQ_NODES";
  private static final List<String> LOCAL_CLUSTER =
      IntStream.range(0, 5).mapToObj(i -> "127.0.0.1:" + (7400 + 10 * i)).toList();
  private static final Duration FIRST_ANSWER = Duration.ofSeconds(3);

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record ClientFile(@Nullable List<String> nodes) {}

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
      description = "Read the nodes from DIR/client.toml, which 'viewq init' writes.")
  private @Nullable Path directory;

  /** Returns the nodes as {@code host:port}, with their HTTP ports. */
  public List<String> nodes() {
    if (nodes != null && directory != null) {
      throw new CommandException(ExitCode.USAGE, "give --nodes or --cluster, not both");
    }
    if (nodes != null) {
      return nodes;
    }
    if (directory != null) {
      return read(directory.resolve("client.toml"));
    }
    String listed = System.getenv(VARIABLE);
    return listed == null || listed.isBlank()
        ? LOCAL_CLUSTER
        : Stream.of(listed.split(",")).map(String::strip).toList();
  }

  /** Returns a client of the cluster, which has not yet tried to reach it. */
  public ViewqClient client() {
    try {
      return ViewqClient.builder(nodes()).build();
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()));
    }
  }

  /** Returns the cluster's map, or fails soon if no node answers. */
  public static ClusterMap reach(ViewqClient client) {
    try {
      return client.describeCluster().deadline(FIRST_ANSWER).run();
    } catch (NoAnswerException e) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          e.getMessage()
              + ". Start a cluster with 'viewq up', or name one with --nodes, --cluster or "
              + VARIABLE
              + ".");
    }
  }

  private static List<String> read(Path file) {
    try {
      List<String> listed = new TomlMapper().readValue(file, ClientFile.class).nodes();
      if (listed == null) {
        throw new CommandException(ExitCode.USAGE, file + " has no 'nodes'");
      }
      return listed;
    } catch (JacksonException e) {
      throw new CommandException(
          ExitCode.USAGE, "cannot read " + file + ": " + e.getOriginalMessage());
    }
  }
}
