package io.viewq.cluster.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.group.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** The {@code nodes} of {@code client.toml}, which commands keep current until someone edits it. */
final class ListedNodes {
  private static final String REMARK =
      "# Commands keep this list current while it has the checksum ";

  private static final Pattern AS_WRITTEN =
      Pattern.compile(
          "(?m)^(?:"
              + Pattern.quote(REMARK)
              + "(?<checksum>\\p{XDigit}{8})\\R)?nodes = \\[\\R(?<lines>(?:  \".*\",\\R)*+)]\\R");

  private ListedNodes() {}

  static String setting(List<Address> nodes) {
    return REMARK + checksumOf(spell(nodes)) + "\n" + NodeFile.nodesSetting(nodes);
  }

  /**
   * Returns the text of that directory's file with these nodes, unless its list has been edited.
   */
  static Optional<String> replace(String text, List<Address> nodes, Path directory)
      throws IOException {
    Matcher setting = AS_WRITTEN.matcher(text);
    if (!setting.find()) {
      return Optional.empty();
    }
    List<String> listed =
        setting.group("lines").lines().map(line -> line.replaceAll("^  \"|\",$", "")).toList();
    String checksum = setting.group("checksum");
    // Earlier releases wrote no checksum, so there only the addresses can show an edit.
    boolean isUnedited =
        listed.equals(spell(nodes))
            || (checksum == null
                ? followsNodesIn(directory, listed) && !omitsANodeOf(directory, listed, nodes)
                : checksum.equals(checksumOf(listed)));
    return isUnedited
        ? Optional.of(setting.replaceFirst(Matcher.quoteReplacement(setting(nodes))))
        : Optional.empty();
  }

  /** Whether these are addresses of nodes, in ascending order of the nodes' numbers. */
  private static boolean followsNodesIn(Path directory, List<String> listed) throws IOException {
    int matched = 0;
    for (Set<String> addresses : addressesIn(directory).values()) {
      if (matched < listed.size() && addresses.contains(listed.get(matched))) {
        matched++;
      }
    }
    return matched == listed.size();
  }

  /**
   * Whether the list lacks a present node that has its files here. Whichever command wrote those
   * put it on the list.
   */
  private static boolean omitsANodeOf(Path directory, List<String> listed, List<Address> present)
      throws IOException {
    return configsIn(directory).stream()
        .map(NodeConfig::address)
        .anyMatch(address -> present.contains(address) && !listed.contains(address.toString()));
  }

  /** Returns every address that the nodes' own files give for each node. */
  private static SortedMap<NodeId, Set<String>> addressesIn(Path directory) throws IOException {
    SortedMap<NodeId, Set<String>> addresses = new TreeMap<>();
    for (NodeConfig config : configsIn(directory)) {
      ClusterConfig cluster = config.cluster();
      List<NodeId> names = cluster.names();
      for (int i = 0; i < names.size(); i++) {
        addresses
            .computeIfAbsent(names.get(i), _ -> new HashSet<>())
            .add(cluster.nodes().get(i).toString());
      }
    }
    return addresses;
  }

  private static List<NodeConfig> configsIn(Path directory) throws IOException {
    List<NodeConfig> configs = new ArrayList<>();
    for (NodeId node : ClusterDirectory.nodesIn(directory)) {
      try {
        configs.add(NodeFile.read(directory.resolve(node.toString())));
      } catch (ConfigException _) {
        // The other nodes' files name most of the same.
      }
    }
    return configs;
  }

  private static List<String> spell(List<Address> nodes) {
    return nodes.stream().map(Address::toString).toList();
  }

  private static String checksumOf(List<String> addresses) {
    CRC32C checksum = new CRC32C();
    checksum.update(String.join(",", addresses).getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
