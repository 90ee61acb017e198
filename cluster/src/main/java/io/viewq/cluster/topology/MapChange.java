package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.cluster.config.Address;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import io.viewq.state.zones.ZoneHandover;
import java.util.List;
import java.util.Map;

/** What may be asked of the directory. Repeating one does no more than asking once. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "action")
public sealed interface MapChange {
  /** A node that is to be added, whose rack and site are empty if the cluster has none. */
  record Newcomer(
      Address address,
      @JsonSetter(nulls = Nulls.AS_EMPTY) String rack,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) String site) {
    /** Describes one for a cluster without sites. */
    public Newcomer(Address address, String rack) {
      this(address, rack, "");
    }
  }

  /** Gives new nodes their share of the replicas. If their site is new, it is made. */
  @JsonTypeName("add")
  record Add(List<Newcomer> nodes) implements MapChange {}

  /** Moves all replicas off the nodes, which stay in the cluster. */
  @JsonTypeName("drain")
  record Drain(List<NodeId> nodes) implements MapChange {}

  /** Undoes a drain, or a removal that has not finished. */
  @JsonTypeName("undrain")
  record Undrain(List<NodeId> nodes) implements MapChange {}

  /** Moves all replicas off the nodes, and then forgets them. */
  @JsonTypeName("remove")
  record Remove(List<NodeId> nodes) implements MapChange {}

  /**
   * Removes a node, and gives its place and its replicas to a new one in the same rack and site.
   */
  @JsonTypeName("replace")
  record Replace(NodeId node, Address address) implements MapChange {}

  /**
   * Removes the nodes of a lost site, and adds others. See {@link Reseating} for its groups.
   *
   * @param nodes all that it has. If none of them is left, this does nothing
   * @param heirs their own sites are not read
   */
  @JsonTypeName("replace_site")
  record ReplaceSite(String site, List<NodeId> nodes, List<Newcomer> heirs) implements MapChange {}

  /**
   * Removes a site's nodes. Its groups move to where the shared ones live.
   *
   * @param abandoned the groups that are not to move, but to get a {@link Reseating}
   */
  @JsonTypeName("remove_site")
  record RemoveSite(String site, @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> abandoned)
      implements MapChange {}

  /** Spreads the replicas as evenly as the racks allow, however many must move. */
  @JsonTypeName("rebalance")
  record Rebalance() implements MapChange {}

  /**
   * Gives the zones a group of their own, or one for each that they are in. The site may be empty.
   */
  @JsonTypeName("move_zones")
  record MoveZones(List<String> zones, @JsonSetter(nulls = Nulls.AS_EMPTY) String site)
      implements MapChange {}

  /**
   * Gives about half of a group's zones a new group.
   *
   * @param earlier how often that has been done to the group. If more often, this does nothing
   * @param salt picks the half
   * @param acknowledge whether the split is {@linkplain GroupSplit#unacknowledged marked} until an
   *     {@link Acknowledge}
   */
  @JsonTypeName("split")
  record Halve(
      int group,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int earlier,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int salt,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean acknowledge)
      implements MapChange {
    public Halve(int group, int earlier, int salt) {
      this(group, earlier, salt, /* acknowledge= */ false);
    }
  }

  /** Says that the proposer of the split with that child knows its outcome. */
  @JsonTypeName("acknowledge_split")
  record Acknowledge(int child) implements MapChange {}

  /**
   * Has the host keep copies of the site's groups, or changes those settings.
   *
   * @param replicas 0 keeps the present number, which at first is that of a group's replicas
   */
  @JsonTypeName("add_standby")
  record AddStandby(
      String site, String host, int mbit, @JsonSetter(nulls = Nulls.AS_EMPTY) int replicas)
      implements MapChange {}

  /** Deletes the copies of the site's groups. */
  @JsonTypeName("remove_standby")
  record RemoveStandby(String site) implements MapChange {}

  /** Moves the site's groups to its standby's host. Where they were becomes the standby. */
  @JsonTypeName("switch_site")
  record SwitchSite(String site, String to) implements MapChange {}

  /**
   * Takes the site's groups from a place that is lost, and gives them to the other that has their
   * data. See {@link Promotions}.
   *
   * @param seen the version of the map that the proposer went by, so that two who disagree do not
   *     undo each other's promotion. 0 skips that check
   * @param absent the nodes there that do not answer
   * @param completeAtMs see {@link Fence.Group#completeAtMillis}, by group. Nobody knows these
   *     until the groups have said what they kept, so only a repeat of the change gives them, and
   *     then does nothing else
   * @param waiting groups of the site that were seen not to serve. An undoing takes these too, and
   *     lets the others that its promotion did not take move as usual. Any promotion takes one that
   *     may have lost its majority in a step which the map lacks
   * @param holders by group, the nodes there that have copies, the best first. It is needed only
   *     where others than the keepers have them. Release 0.5.0 knows neither of these two
   */
  @JsonTypeName("promote")
  record Promote(
      String site,
      String to,
      @JsonSetter(nulls = Nulls.AS_EMPTY) long seen,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<NodeId> absent,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Integer, Long> completeAtMs,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Integer> waiting,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          Map<Integer, List<NodeId>> holders)
      implements MapChange {
    /** Describes one that goes by the map alone. */
    public Promote(
        String site, String to, long seen, List<NodeId> absent, Map<Integer, Long> completeAtMs) {
      this(site, to, seen, absent, completeAtMs, List.of(), Map.of());
    }
  }

  /**
   * An operator's word that the old nodes of the site's fences, up to that version, are stopped.
   */
  @JsonTypeName("vouch_for_fence")
  record VouchForFence(String site, long version) implements MapChange {}

  /**
   * Deletes what a promoted site's old replicas had.
   *
   * @param version that of the last promotion's {@link Fence}, so that no later one is meant
   */
  @JsonTypeName("discard_old_data")
  record DiscardOldData(String site, long version) implements MapChange {}

  /** Has every node refuse the tokens with these ids. */
  @JsonTypeName("revoke")
  record Revoke(List<String> tokens) implements MapChange {}

  /**
   * Shows a recovered directory an older map, and revokes what that lists. See {@link Adoption}.
   */
  @JsonTypeName("remind")
  record Remind(Topology map) implements MapChange {}

  /** Like {@link Remind}, with an operator's word that second owners are to give their zones up. */
  @JsonTypeName("adopt")
  record Adopt(Topology map) implements MapChange {
    /** Below it, every reminder counts as that word, since its sender may know no fence. */
    public static final int LEVEL = 3;

    /** Returns the change that gives the word to a directory with the present map. */
    public static MapChange of(Topology older, Topology present) {
      return present.level() < LEVEL ? new Remind(older) : new Adopt(older);
    }
  }

  /** What a node runs. */
  record NodeProgram(NodeId node, Program program) {}

  /**
   * Raises the cluster's level to that of its nodes' release.
   *
   * @param programs only a node sets them, once it has asked all others. A forced proposal does
   *     without the nodes that have not answered
   */
  @JsonTypeName("upgrade")
  record Upgrade(
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<NodeProgram> programs)
      implements MapChange {}

  /** What only nodes may say. */
  sealed interface Report extends MapChange {}

  /** Changes nothing. Its verdict tells which version of the map is the newest. */
  @JsonTypeName("ask")
  record Ask() implements Report {}

  /** A node is running, and the directory has all that it knows. */
  @JsonTypeName("started")
  record Started(NodeId node) implements Report {}

  /** A group has been founded, or its roster has changed. */
  @JsonTypeName("moved")
  record Moved(int group, Lineup lineup) implements Report {}

  /**
   * A replica asks to begin an era of its group, before a flush that may lose acknowledged entries.
   * See {@link EraGrant}.
   *
   * @param replaces the era of the lineup among whose seats it has counted its majority
   */
  @JsonTypeName("grant")
  record Grant(int group, long replaces, EraGrant grant) implements Report {}

  /** The newcomer of the wish with that version has long heard from no sequencer of the group. */
  @JsonTypeName("stalled")
  record Stalled(int group, long wish) implements Report {}

  /** A group owns no zone of those any more. See {@link Placement#secondOwners}. */
  @JsonTypeName("yielded")
  record Yielded(int group, List<Integer> to) implements Report {}

  /** A replica of a group that is being split has its copy for the child ready. */
  @JsonTypeName("copied")
  record Copied(int child, NodeId node) implements Report {}

  /** A node that the site's {@link Standby} awaits has had all that the other copies had. */
  @JsonTypeName("filled")
  record Filled(String site, NodeId node) implements Report {}

  /**
   * A node takes no part in the old era of the site's fence with that version.
   *
   * @param seen the version of the map on its disk
   */
  @JsonTypeName("fenced")
  record Fenced(String site, long fence, NodeId node, long process, long seen) implements Report {}

  /**
   * A group has begun the era that follows that fence, after that position.
   *
   * @param fromEra that of the last lineup in the history which it has gone on from
   */
  @JsonTypeName("kept")
  record Kept(String site, long fence, int group, long position, long fromEra) implements Report {}

  /** A replica keeps finding no room for its copy, in the split that began with that version. */
  @JsonTypeName("no_room")
  record NoRoom(int child, long version, NodeId node) implements Report {}

  /**
   * A group has made a split that the map lacks. See {@link ForgottenSplits}.
   *
   * @param era that of the reporting replica's state
   * @param version that of the map which began the split
   */
  @JsonTypeName("forked")
  record Forked(int parent, long era, long version, List<String> zones, int salt)
      implements Report {}

  /**
   * A group's replicas should prefer to be its sequencer in another order. It is dropped unless the
   * map is still as its sender saw it, so that two nodes never both unload onto a third.
   *
   * @param wish the version of the group's present wish
   * @param firstSequences the groups that already prefer the first node of the new order
   */
  @JsonTypeName("reorder")
  record Reorder(int group, long wish, List<NodeId> order, List<Integer> firstSequences)
      implements Report {}

  /** A group has logged which of a site's zones it keeps. See {@link Site#lastNumber}. */
  @JsonTypeName("ceded")
  record Ceded(
      int group,
      String site,
      ZoneHandover cession,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long lastNumber)
      implements Report {
    public Ceded(int group, String site, ZoneHandover cession) {
      this(group, site, cession, /* lastNumber= */ 0);
    }
  }
}
