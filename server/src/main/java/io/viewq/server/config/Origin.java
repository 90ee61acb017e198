package io.viewq.server.config;

import io.viewq.group.NodeId;
import java.util.List;
import java.util.regex.Pattern;

/** How a node came into its cluster, which decides what its list of nodes means. */
public sealed interface Origin {
  Pattern RACK = Pattern.compile("[A-Za-z0-9._-]{1,64}");

  /**
   * It is one of the first. The list is n1, n2 and so on, and says where the groups begin.
   *
   * @param racks of each of them; empty if the cluster has none
   * @param restored whether the groups begin from a backup, so that none may begin empty
   * @param mayHaveServed whether an earlier release made the cluster, whose nodes may then have
   *     founded its groups and kept no record of that
   */
  record Founding(List<String> racks, boolean restored, boolean mayHaveServed) implements Origin {
    public Founding(List<String> racks, boolean restored) {
      this(racks, restored, /* mayHaveServed= */ false);
    }

    public Founding(List<String> racks) {
      this(racks, /* restored= */ false);
    }

    public Founding {
      racks = List.copyOf(racks);
      racks.forEach(Origin::requireRack);
    }
  }

  /**
   * It was added. The list only says whom to ask for the cluster's map.
   *
   * @param names of each of them
   */
  record Added(List<NodeId> names) implements Origin {
    public Added {
      names = List.copyOf(names);
    }
  }

  static void requireRack(String rack) {
    if (!RACK.matcher(rack).matches()) {
      throw new ConfigException(
          "'%s' cannot name a rack; use up to 64 letters, digits, '.', '_' and '-'"
              .formatted(rack));
    }
  }
}
