package io.viewq.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.Directories;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cli.SampleClient.Answer;
import io.viewq.cli.SampleClient.Question;
import io.viewq.cluster.config.NodeFile;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * What one release stored, unpacked in a directory: a secure cluster of one node as a crash left
 * it, a backup of the same moment, and what that node went on to answer. Its keys guard nothing.
 */
record Sample(Path root) {
  /** Has a zip file for each release. Relative to this module. */
  static final Path SHELF = Path.of("src/test/resources/releases");

  /** Likewise, but of three nodes without TLS. See {@link ClusterSampleWriter}. */
  static final Path CLUSTER_SHELF = Path.of("src/test/resources/clusters");

  /** Likewise, but of sites with standbys. See {@link SiteSampleWriter}. */
  static final Path SITE_SHELF = Path.of("src/test/resources/sites");

  /** Begins the id of the task that only one of those three has in its log. */
  static final String UNCOMMITTED = "uncommitted";

  record Exchange(Question question, Answer answer) {}

  /**
   * What the node was asked, in order.
   *
   * @param tasks the reads that a restored cluster must answer alike
   * @param rest all else, writes included
   */
  record Transcript(String initOptions, List<Exchange> tasks, List<Exchange> rest) {}

  static List<Path> releases() throws IOException {
    try (Stream<Path> zips = Files.list(SHELF)) {
      return zips.sorted().toList();
    }
  }

  /** A map fixes its addresses, so each cluster gets loopback addresses that no other test uses. */
  static String addresses(String release, int subnet, int nodes) {
    int own = 1 + Math.floorMod(release.hashCode(), 250);
    return IntStream.rangeClosed(1, nodes)
        .mapToObj(node -> "127.252.%d.%d%d:17400".formatted(own, subnet, node))
        .collect(Collectors.joining(","));
  }

  /** A machine has one witness for each node of a cluster, so tests that share it take turns. */
  static Closeable awaitTurn(Path site) throws IOException {
    String cluster = NodeFile.read(site.resolve("n1")).cluster().name();
    Path file =
        LocalCluster.SCRATCH.resolve(
            "viewq-sample-%s-%s".formatted(cluster, System.getProperty("user.name")));
    FileChannel turn = FileChannel.open(file, CREATE, WRITE);
    var _ = turn.lock();
    return turn;
  }

  static Sample unpack(Path zip, Path root) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(zip)) {
      copy(archive.getPath("sample"), root);
    }
    return new Sample(root);
  }

  /** Takes the files of a cluster whose nodes have ended. */
  void keep(LocalCluster cluster) throws IOException {
    Path from = cluster.directory();
    Directories.copy(from, site());
    for (LocalNode node : cluster.nodes()) {
      Files.delete(site().resolve(from.relativize(node.log())));
      // It is 64 MiB of zeros, which each start makes anew.
      Files.deleteIfExists(site().resolve(from.relativize(node.store())).resolve("headroom"));
    }
  }

  void pack(Path zip) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(zip, Map.of("create", "true"))) {
      copy(root, archive.getPath("sample"));
    }
  }

  /** Returns the directory that {@code viewq init} wrote. */
  Path site() {
    return root.resolve("site");
  }

  /**
   * Returns one that {@code viewq init --for-restore} wrote. Only samples of three nodes have it.
   */
  Path spareSite() {
    return root.resolve("spare");
  }

  Path backup() {
    return root.resolve("backup");
  }

  /** Whatever is done anew is dated after this, even if this machine's clock is behind. */
  Instant beforeAnySequel() {
    Instant taken =
        Instant.parse(
            JsonMapper.shared()
                .readTree(backup().resolve("manifest.json"))
                .path("taken_at")
                .asString());
    Instant testsBegan = Instant.ofEpochMilli(ManagementFactory.getRuntimeMXBean().getStartTime());
    return taken.isBefore(testsBegan) ? taken : testsBegan;
  }

  Transcript transcript() {
    return JsonMapper.shared().readValue(transcriptFile(), Transcript.class);
  }

  void write(Transcript transcript) {
    JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValue(transcriptFile(), transcript);
  }

  /** Runs a command, whose words are split at spaces, and returns its output. */
  static String viewq(Object... words) {
    CommandTest.Outcome outcome =
        CommandTest.run(
            Stream.of(words)
                .flatMap(
                    word ->
                        word instanceof String text
                            ? Stream.of(text.split(" ", -1))
                            : Stream.of(word.toString()))
                .toArray(String[]::new));
    assertThat(outcome.exitCode()).as(outcome.err()).isZero();
    return outcome.out();
  }

  private Path transcriptFile() {
    return root.resolve("transcript.json");
  }

  /** Unlike {@link Directories#copy}, it crosses file systems. */
  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path).toString()));
      }
    }
  }
}
