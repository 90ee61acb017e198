package io.viewq.cluster.config;

import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** How a node came into its cluster, which decides what its list of nodes means. */
public sealed interface Origin {
  Pattern RACK = Pattern.compile("[A-Za-z0-9._-]{1,64}");

  /**
   * It is one of the first. The list is n1, n2 and so on, and says where the groups begin.
   *
   * @param racks of each of them; empty if the cluster has none
   * @param sites likewise
   * @param restored whether the groups begin from a backup, so that none may begin empty
   * @param createdSecond when the files were written, since 1970; 0 if they do not say
   * @param mayHaveServed whether an earlier release made the cluster, whose nodes may then have
   *     founded its groups and kept no record of that
   * @param past those of the backup
   * @param level at which the cluster began; its map has the present one
   */
  record Founding(
      List<String> racks,
      FirstSites sites,
      boolean restored,
      long createdSecond,
      boolean mayHaveServed,
      PastGroups past,
      int level)
      implements Origin {
    /** Describes one that begins without splits, at this release's lowest level. */
    public Founding(
        List<String> racks,
        FirstSites sites,
        boolean restored,
        long createdSecond,
        boolean mayHaveServed) {
      this(
          racks,
          sites,
          restored,
          createdSecond,
          mayHaveServed,
          PastGroups.NONE,
          Program.CURRENT.lowestLevel());
    }

    /** Describes a cluster that is made now. */
    public Founding(List<String> racks) {
      this(
          racks,
          FirstSites.NONE,
          /* restored= */ false,
          Instant.now().getEpochSecond(),
          /* mayHaveServed= */ false,
          PastGroups.NONE,
          Program.CURRENT.highestLevel());
    }

    public Founding {
      racks = List.copyOf(racks);
      if (!restored && !past.equals(PastGroups.NONE)) {
        throw new ConfigException(
            "splits and site_order are only for a cluster that begins from a backup");
      }
      if (level < Program.FIRST_LEVEL) {
        throw new ConfigException("first_level is %s, but must be 1 or more".formatted(level));
      }
      if (level > Program.CURRENT.highestLevel()) {
        throw new ConfigException(Program.CURRENT.whyTooOldFor(level));
      }
      racks.forEach(Origin::requireRack);
    }
  }

  /**
   * It was added. The list only says whom to ask for the cluster's map.
   *
   * @param names of each of them
   * @param founder absent if the cluster's first files found nothing, or were not at hand
   */
  record Added(List<NodeId> names, Optional<Founder> founder) implements Origin {
    public Added {
      names = List.copyOf(names);
    }
  }

  /** A first node without which the cluster cannot be founded, and where its files put it. */
  record Founder(NodeId node, Address address) {}

  static void requireRack(String rack) {
    if (!RACK.matcher(rack).matches()) {
      throw new ConfigException(
          "'%s' cannot name a rack; use up to 64 letters, digits, '.', '_' and '-'"
              .formatted(rack));
    }
  }
}
