package io.viewq.node.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.TomlFile;
import io.viewq.storage.disk.RealDisk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups that this node has seen founded. It is kept outside the data, because an empty data
 * directory looks the same in a new cluster as on a wrong path. Any thread may call it.
 */
public final class FoundingRecord implements FoundedGroups {
  public static final String NAME = "founded.toml";

  /** How often to call {@link #save}, which tries a write that has failed again. */
  public static final int RETRY_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(FoundingRecord.class);
  private static final int VERSION = 1;

  private record Fields(int version, @Nullable String clusterId, @Nullable List<Integer> groups) {}

  private final Path home;
  private final String cluster;
  private final Executor writer;

  /** Each group's future is complete once a write that includes the group has been tried. */
  private final Map<Integer, CompletableFuture<Void>> groups = new ConcurrentHashMap<>();

  private final boolean isIncomplete;
  private volatile Optional<String> obstacle = Optional.empty();
  private Set<Integer> written;
  private boolean hasComplained;

  /**
   * Reads the record, and writes it back to learn whether that is possible. It blocks.
   *
   * @param home the node's directory, or the one that {@code --state} names
   * @param mayHaveServed whether the node may have run without keeping a record. What the file
   *     lists may then be only what it has seen since, so it forbids every founding
   * @param writer the one thread that calls {@link #save}
   * @throws ConfigException if the file cannot be read, since to go on without it is not safe
   */
  public FoundingRecord(Path home, String cluster, boolean mayHaveServed, Executor writer) {
    this.home = home;
    this.cluster = cluster;
    this.writer = writer;
    written = groupsIn(home, cluster);
    written.forEach(group -> groups.put(group, CompletableFuture.completedFuture(null)));
    isIncomplete = mayHaveServed;
    write(written);
  }

  @Override
  public boolean forbidsFounding(int group) {
    return isIncomplete || groups.containsKey(group);
  }

  /** Whether the node is known to have had a part in any group. */
  public boolean hasServed() {
    return !groups.isEmpty();
  }

  @Override
  public Optional<String> obstacle() {
    return obstacle;
  }

  @Override
  public CompletableFuture<Void> add(int group) {
    CompletableFuture<Void> tried = new CompletableFuture<>();
    CompletableFuture<Void> earlier = groups.putIfAbsent(group, tried);
    if (earlier != null) {
      return earlier;
    }
    writer.execute(this::save);
    return tried;
  }

  /** Brings the file up to date, blocking. */
  public void save() {
    Map<Integer, CompletableFuture<Void>> due = Map.copyOf(groups);
    if (obstacle.isPresent() || !written.equals(due.keySet())) {
      write(due.keySet());
    }
    due.values().forEach(tried -> tried.complete(null));
  }

  private void write(Set<Integer> founded) {
    try (RealDisk disk = new RealDisk(home)) {
      disk.replace(NAME, NAME + ".new", UTF_8.encode(textOf(founded)));
      written = founded;
      obstacle = Optional.empty();
    } catch (IOException e) {
      obstacle =
          Optional.of(
              "%s to be writable, so that the node can record the founding (%s); or else another place as its --state"
                  .formatted(home, e.getMessage()));
      if (!hasComplained && !written.equals(founded)) {
        hasComplained = true;
        LOG.warn(
            "cannot write {} ({}); allow that or give --state, so that the node remembers that it has served",
            home.resolve(NAME),
            e.toString());
      }
    }
  }

  /** The version goes in as a string, since {@code %d} would use the digits of the locale. */
  private String textOf(Set<Integer> founded) {
    return """
      version = %s
      # The node writes this file. These groups have been founded, so they never start empty again
      # unless an operator gives up their tasks with 'viewq recover --start-empty'.
      cluster_id = "%s"
      groups = %s
      """
        .formatted(VERSION, cluster, new TreeSet<>(founded));
  }

  /**
   * Returns the groups that the record in a node's directory lists, and writes nothing. It blocks.
   *
   * @throws ConfigException if the file cannot be read
   */
  public static Set<Integer> groupsIn(Path home, String cluster) {
    try {
      return TomlFile.read(home.resolve(NAME), text -> parse(text, cluster));
    } catch (NoSuchFileException _) {
      return Set.of();
    } catch (IOException e) {
      throw new ConfigException("cannot read %s (%s)".formatted(home.resolve(NAME), e), e);
    }
  }

  /** Passes over a record that an earlier cluster left in the same directory. */
  private static Set<Integer> parse(String text, String cluster) {
    Fields fields = TomlFile.given(text, Fields.class);
    TomlFile.requireVersion(fields.version(), VERSION);
    if (fields.clusterId() == null || fields.groups() == null) {
      throw new ConfigException("the file is incomplete; copy it from another node's directory");
    }
    return cluster.equals(fields.clusterId()) ? Set.copyOf(fields.groups()) : Set.of();
  }
}
