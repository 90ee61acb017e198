package io.viewq.cluster.config;

import static io.viewq.cluster.config.TomlFile.TOML;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/** Reads and writes the {@code node.toml} in a node's directory. */
public final class NodeFile {
  public static final String NAME = "node.toml";

  private static final int VERSION = 2;

  /**
   * It lacks only optional settings, but its cluster may have served without a record of the
   * founding.
   */
  private static final int EARLIER_VERSION = 1;

  private static final String RESTORED_SETTING =
      """
      # The groups begin from a backup. One that no node has restored waits.
      restored = true
      """;

  /** Read first, since a file of another version may have any other fields. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Header(int version) {}

  record Fields(
      int version,
      int node,
      String clusterId,
      int groups,
      int siteGroups,
      int replicas,
      String retryWindow,
      String keepFinished,
      String keepEvents,
      boolean secure,
      boolean insecure,
      boolean restored,
      long created,
      int firstLevel,
      List<String> nodes,
      List<String> racks,
      List<String> sites,
      List<String> siteOrder,
      List<PastSplit> splits,
      List<Integer> skippedGroups,
      List<String> removedSites,
      List<Integer> numbers,
      int founder,
      String founderAddress) {
    Origin origin(boolean mayHaveServed) {
      if (!numbers.isEmpty() && !(racks.isEmpty() && sites.isEmpty())) {
        throw new ConfigException(
            "%1$s cannot go with numbers: a node that was added learns the %1$s from the others"
                .formatted(racks.isEmpty() ? "sites" : "racks"));
      }
      return numbers.isEmpty()
          ? new Origin.Founding(
              racks,
              new FirstSites(sites),
              restored,
              created,
              mayHaveServed,
              new PastGroups(siteOrder, splits, skippedGroups, removedSites),
              firstLevel)
          : new Origin.Added(
              numbers.stream().map(NodeId::new).toList(),
              founder < 1
                  ? Optional.empty()
                  : Optional.of(
                      new Origin.Founder(new NodeId(founder), Address.parse(founderAddress))));
    }

    Protection protection() {
      if (secure && insecure) {
        throw new ConfigException("secure and insecure cannot both be true");
      }
      return secure ? Protection.SECURE : insecure ? Protection.INSECURE : Protection.LOOPBACK;
    }
  }

  private NodeFile() {}

  /**
   * Reads the directory's file.
   *
   * @throws ConfigException if it is missing or has a mistake
   */
  public static NodeConfig read(Path directory) {
    Path file = directory.resolve(NAME);
    try {
      return TomlFile.read(file, NodeFile::parse);
    } catch (NoSuchFileException e) {
      throw new ConfigException(
          "%s has no %s; give one of the directories that 'viewq init' wrote, such as DIR/n1"
              .formatted(directory, NAME),
          e);
    } catch (IOException e) {
      throw new ConfigException("cannot read %s: %s".formatted(file, e), e);
    }
  }

  /** Numbers go in as strings, since {@code %d} would use the digits of the locale. */
  static void write(Path directory, NodeConfig config) throws IOException {
    ClusterConfig cluster = config.cluster();
    String text =
        """
        version = %s
        node = %s

        # Fixed when the cluster is created. Nodes that differ in these refuse each other.
        cluster_id = "%s"
        groups = %s
        %sreplicas = %s
        retry_window = "%s"
        keep_finished = "%s"

        # This one can be changed. Give all nodes the same, and restart one after another.
        keep_events = "%s"
        # TLS on every port, and tokens, with the certificate and keys in this directory.
        secure = %b
        # Allows hosts other than loopback to run without TLS or tokens.
        insecure = %b

        # Each node serves HTTP on its port, the native protocol on the next,
        # and its peers on the one after that.
        %s"""
            .formatted(
                versionFor(cluster.origin()),
                config.self().number(),
                cluster.name(),
                cluster.groups(),
                cluster.siteGroups() == 0 ? "" : "site_groups = " + cluster.siteGroups() + "\n",
                cluster.replicas(),
                Durations.format(cluster.retryWindow()),
                Durations.format(cluster.keepFinished()),
                Durations.format(cluster.keepEvents()),
                cluster.isSecure(),
                cluster.protection() == Protection.INSECURE,
                nodesSetting(cluster.nodes()) + originSetting(cluster.origin()));
    DraftFile.write(directory.resolve(NAME), text);
  }

  /** Returns the TOML that lists the nodes. An address has no character that needs an escape. */
  static String nodesSetting(List<Address> nodes) {
    return nodes.stream().map("  \"%s\",\n"::formatted).collect(joining("", "nodes = [\n", "]\n"));
  }

  private static int versionFor(Origin origin) {
    return switch (origin) {
      case Origin.Founding founding -> founding.mayHaveServed() ? EARLIER_VERSION : VERSION;
      case Origin.Added added -> added.founder().isEmpty() ? EARLIER_VERSION : VERSION;
    };
  }

  private static String originSetting(Origin origin) {
    return switch (origin) {
      case Origin.Founding(
              List<String> racks,
              FirstSites sites,
              boolean restored,
              long created,
              _,
              PastGroups past,
              int level) ->
          namesSetting("racks", racks)
              + namesSetting("sites", sites.ofNodes())
              + createdSetting(created)
              + levelSetting(level)
              + (restored ? RESTORED_SETTING : "")
              + (past.equals(PastGroups.NONE) ? "" : TOML.writeValueAsString(past));
      case Origin.Added(List<NodeId> names, Optional<Origin.Founder> founder) ->
          "# Their numbers. This node was added later, and asks them for the cluster's map.\nnumbers = %s\n"
                  .formatted(names.stream().map(NodeId::number).toList())
              + founder.map(NodeFile::founderSetting).orElse("");
    };
  }

  private static String createdSetting(long created) {
    return """
    # When init wrote this, in seconds since 1970. All nodes need the same. A day later, the nodes
    # begin a cluster only on the word of 'viewq cluster found'.
    created = %s
    """
        .formatted(created);
  }

  /** Releases that have only the first level refuse the setting. */
  private static String levelSetting(int level) {
    return level == Program.FIRST_LEVEL
        ? ""
        : "# The level at which the cluster began. Upgrades leave it as it is.\nfirst_level = "
            + level
            + "\n";
  }

  private static String founderSetting(Origin.Founder founder) {
    return """
    # A first node, which this one calls so that it never takes the cluster for a new one.
    founder = %s
    founder_address = "%s"
    """
        .formatted(founder.node().number(), founder.address());
  }

  /** A rack's or a site's name has no character that needs an escape. */
  private static String namesSetting(String key, List<String> names) {
    return names.isEmpty()
        ? ""
        : names.stream().collect(joining("\", \"", key + " = [\"", "\"]\n"));
  }

  private static NodeConfig parse(String written) {
    String text = TomlFile.withAsciiDigits(written);
    int version = TOML.readValue(text, Header.class).version();
    if (version != EARLIER_VERSION) {
      TomlFile.requireVersion(version, VERSION);
    }
    // No earlier release could start from a file with other digits.
    boolean mayHaveServed = version == EARLIER_VERSION && text.equals(written);
    TomlFile.given(text, Fields.class); // Or a misspelt setting would be called missing.
    ObjectNode defaults = TOML.createObjectNode().put("secure", false).put("restored", false);
    defaults.put("created", 0).put("founder", 0).put("founder_address", "");
    defaults.put("site_groups", 0).putArray("sites");
    defaults.put("keep_events", "").put("first_level", Program.FIRST_LEVEL);
    defaults.putArray("racks");
    defaults.putArray("splits");
    defaults.putArray("site_order");
    defaults.putArray("skipped_groups");
    defaults.putArray("removed_sites");
    defaults.putArray("numbers");
    Fields fields =
        TOML.treeToValue(defaults.setAll(TOML.readValue(text, ObjectNode.class)), Fields.class);
    return new NodeConfig(
        new NodeId(fields.node()),
        new ClusterConfig(
            ClusterConfig.parseId(fields.clusterId()),
            fields.nodes().stream().map(Address::parse).toList(),
            fields.groups(),
            fields.siteGroups(),
            fields.replicas(),
            Durations.parse(fields.retryWindow()),
            Durations.parse(fields.keepFinished()),
            fields.keepEvents().isEmpty()
                ? ClusterConfig.impliedKeepEvents(Durations.parse(fields.keepFinished()))
                : Durations.parse(fields.keepEvents()),
            fields.protection(),
            fields.origin(mayHaveServed)));
  }
}
