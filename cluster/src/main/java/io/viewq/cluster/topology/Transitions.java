package io.viewq.cluster.topology;

import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.ConfigException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the directory refuses while a site is between two places or two histories.
 *
 * <p>A change is judged by what it does to the site, so one that leaves the site alone always
 * passes. So do a promotion, a discard, the turning back of a switch or of a zone's move, and the
 * replacement or removal of single nodes, since each of those may be the only way on.
 */
record Transitions(Proposal proposal, Topology before, Topology after) {
  /** What a change may do to a site, with the words for that. */
  private enum Effect {
    TAKES_FROM_OLD_NODES("no zone can be taken from them"),
    MOVES_ZONES("no zone can move in or out"),
    SPLITS_A_GROUP("none of its groups can be split"),
    REPLANS_NODES("its groups and copies cannot be given other nodes"),
    DRAINS_OLD_NODES("its old nodes cannot be drained"),
    COUNTS_OTHER_KEEPERS("its number of keepers cannot change"),
    ENDS_THE_STANDBY("its standby cannot be removed"),
    SWITCHES("it cannot switch");

    private final String words;

    Effect(String words) {
      this.words = words;
    }
  }

  /** The table. A site may be in several at once, and they end in this order. */
  private enum Transition {
    UNFENCED(EnumSet.of(Effect.TAKES_FROM_OLD_NODES)),
    OLD_DATA(
        EnumSet.of(
            Effect.MOVES_ZONES,
            Effect.DRAINS_OLD_NODES,
            Effect.COUNTS_OTHER_KEEPERS,
            Effect.ENDS_THE_STANDBY,
            Effect.SWITCHES)),
    SWITCH(
        EnumSet.of(
            Effect.MOVES_ZONES,
            Effect.SPLITS_A_GROUP,
            Effect.REPLANS_NODES,
            Effect.COUNTS_OTHER_KEEPERS,
            Effect.ENDS_THE_STANDBY));

    @SuppressWarnings("ImmutableEnumChecker") // Nothing changes the set.
    private final Set<Effect> refused;

    Transition(Set<Effect> refused) {
      this.refused = refused;
    }
  }

  /** Some of a group's zones are given to a group that is to live at that site. */
  private record Handover(int group, String to) {}

  /**
   * @throws ConfigException which names the safe way, if the change must wait
   */
  void requireAllowed() {
    for (Site site : before.sites()) {
      for (Transition transition : Transition.values()) {
        if (isIn(transition, site)) {
          for (Effect effect : transition.refused) {
            if (has(effect, site)) {
              throw new ConfigException(refusal(transition, site, effect));
            }
          }
        }
      }
    }
  }

  private boolean isIn(Transition transition, Site site) {
    return switch (transition) {
      case UNFENCED -> Fences.isUnfenced(before, site.name());
      case OLD_DATA -> Fences.keepsOldData(before, site.name());
      case SWITCH -> Switches.isUnderWay(before, site.name());
    };
  }

  private static String refusal(Transition transition, Site site, Effect effect) {
    return switch (transition) {
      case UNFENCED ->
          "the old nodes of %s may still serve its zones, so %s. Wait until 'viewq status' shows it as fenced, or stop those and run 'viewq resume --site %1$s --old-nodes-stopped'"
              .formatted(site.name(), effect.words);
      case OLD_DATA ->
          "%s has been promoted, and its old data is kept, so %s; see 'viewq standby gap %1$s', and run 'viewq standby discard %1$s' first"
              .formatted(site.name(), effect.words);
      case SWITCH ->
          "%s is switching to %s, so %s; run 'viewq cluster wait' first. If the switch is stuck, 'viewq cluster replace' replaces a lost node, and 'viewq standby switch %1$s --to %s' turns it back"
              .formatted(
                  site.name(), site.place(), effect.words, requireNonNull(site.standby()).host());
    };
  }

  private boolean has(Effect effect, Site site) {
    MapChange change = proposal.change();
    Site next = after.site(site.name()).orElse(site);
    // A node reports what has happened already.
    boolean isAsked = !(change instanceof MapChange.Report);
    boolean endsStandby = site.standby() != null && (next.standby() == null || next.isRemoved());
    return switch (effect) {
      case TAKES_FROM_OLD_NODES ->
          handovers()
              .flatMap(it -> Fences.unfencedSiteOf(after, it.group()).stream())
              .anyMatch(site.name()::equals);
      case MOVES_ZONES -> isAsked && handovers().anyMatch(it -> crossesBorderOf(site.name(), it));
      case SPLITS_A_GROUP ->
          isAsked && handovers().anyMatch(it -> before.siteOf(it.group()).equals(site.name()));
      case REPLANS_NODES -> isPlannedChangeOfNodes(change) && isReplanned(site);
      case DRAINS_OLD_NODES ->
          change instanceof MapChange.Drain(var nodes)
              && nodes.stream()
                  .map(before::member)
                  .anyMatch(node -> node.takesReplicas() && hasOldDataAt(node.site(), site));
      case COUNTS_OTHER_KEEPERS ->
          change instanceof MapChange.AddStandby && keeperCount(site) != keeperCount(next);
      case ENDS_THE_STANDBY -> endsStandby && !isForcedRemovalOfStandby();
      case SWITCHES -> change instanceof MapChange.SwitchSite && !next.place().equals(site.place());
    };
  }

  /** If both places are lost, neither a switch nor a promotion can end in any other way. */
  private boolean isForcedRemovalOfStandby() {
    return proposal.force() && proposal.change() instanceof MapChange.RemoveStandby;
  }

  /** Returns what the change begins or redirects: splits, moves, and cessions to a new site. */
  private Stream<Handover> handovers() {
    Stream<Handover> splits =
        after.splits().stream()
            .filter(split -> !split.isCalledOff() && !isAsBefore(split))
            .map(it -> new Handover(it.isDecided() ? it.child() : it.parent(), it.site()));
    Stream<Handover> cessions =
        after.sitesUnderWay().stream()
            .filter(site -> before.plannedSite(site.name()).isEmpty())
            .flatMap(site -> site.awaited().stream().map(it -> new Handover(it, site.name())));
    return Stream.concat(splits, cessions);
  }

  private boolean isAsBefore(GroupSplit split) {
    return before
        .splitOf(split.child())
        .filter(it -> it.version() == split.version() && it.site().equals(split.site()))
        .isPresent();
  }

  /** A group that is leaving is covered until it has arrived, and may be called back until then. */
  private boolean crossesBorderOf(String site, Handover handover) {
    return handover.to().equals(site)
        ? !Standbys.covers(before, site, handover.group())
        : before.siteOf(handover.group()).equals(site);
  }

  private static boolean isPlannedChangeOfNodes(MapChange change) {
    return change instanceof MapChange.Add
        || change instanceof MapChange.Drain
        || change instanceof MapChange.Undrain
        || change instanceof MapChange.Rebalance;
  }

  /** The keepers are chosen only after this check, so one that is off its ring counts as moved. */
  private boolean isReplanned(Site site) {
    List<Integer> groups = Pool.numbersOf(before, site.name());
    return groups.stream()
            .anyMatch(it -> !before.group(it).target().equals(after.group(it).target()))
        || requireNonNull(site.standby()).keepers().stream()
            .flatMap(node -> before.find(node).stream())
            .anyMatch(it -> it.takesReplicas() && !after.member(it.node()).takesReplicas());
  }

  private static boolean hasOldDataAt(String place, Site site) {
    return site.fences().stream().anyMatch(it -> it.keepsData() && it.place().equals(place))
        && !site.place().equals(place);
  }

  private static int keeperCount(Site site) {
    return site.standby() == null ? 0 : site.standby().nodes().size();
  }
}
