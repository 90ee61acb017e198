package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What is left of a site's old era, after a {@link Reseating}. A site works while it is cut off, so
 * its old replicas may serve until they get the map.
 *
 * @param version that of the map which took the groups away
 * @param place the site whose nodes were taken for lost
 * @param keepsData whether the old replicas become copies, and stay until they are discarded
 */
public record Fence(
    long version,
    String place,
    boolean keepsData,
    State state,
    List<Group> groups,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Witness> witnesses) {
  /** Stands for a position or a time that nobody has told. */
  public static final long UNKNOWN = -1;

  /** What is known of the old replicas. */
  public enum State {
    /** They may be serving. */
    UNFENCED,
    /** An operator has said that they are stopped. */
    VOUCHED,
    /** So many have stopped for good that the others can acknowledge nothing. */
    CONFIRMED
  }

  /**
   * One group that was taken away.
   *
   * @param era the old replicas' eras are below it, and the group's later ones above
   * @param formerEra that of the lineup which was replaced, or 0 if that had yet to begin its era
   * @param nodes all that may have a seat in the old era. A recruit gets one only once the map has
   *     it, so an old side that is cut off can add no other
   * @param completeAtMillis the wall-clock time until which the new era has all of the old
   * @param keptTo the last position that both have in common, or 0 if that cannot be told
   */
  public record Group(
      int group, long era, long formerEra, List<NodeId> nodes, long completeAtMillis, long keptTo) {
    public Group {
      nodes = List.copyOf(nodes);
    }

    Group keepingTo(long position) {
      return new Group(group, era, formerEra, nodes, completeAtMillis, position);
    }

    Group completeAt(long millis) {
      return new Group(group, era, formerEra, nodes, millis, keptTo);
    }
  }

  /**
   * A node that takes no part in the old era. One that loses its disk afterwards may be seated
   * there again, so only nodes count that have all stopped at one time.
   *
   * @param process tells one run of the node from another
   * @param since the version of the map that first had its word, and so was made after it stopped
   * @param seen that process was still running when it had a map of this version
   */
  public record Witness(NodeId node, long process, long since, long seen) {}

  public Fence {
    groups = List.copyOf(groups);
    witnesses = List.copyOf(witnesses);
  }

  public Optional<Group> group(int number) {
    return groups.stream().filter(it -> it.group() == number).findFirst();
  }

  /** Returns the nodes of all old rosters, in ascending order. */
  public List<NodeId> nodes() {
    return groups.stream().flatMap(it -> it.nodes().stream()).distinct().sorted().toList();
  }

  /** Whether a report of that process would bring the confirmation nearer. */
  public boolean awaitsWordOf(NodeId node, long process) {
    return state != State.CONFIRMED
        && nodes().contains(node)
        && witness(node, process).filter(it -> it.seen() >= latestSince()).isEmpty();
  }

  /**
   * Takes a node's word.
   *
   * @param nextVersion that of the map which is being made
   * @param replicas the size of the smallest roster that a group can have
   */
  Fence hearing(MapChange.Fenced report, long nextVersion, int replicas) {
    if (!awaitsWordOf(report.node(), report.process())) {
      return this;
    }
    Witness heard =
        witness(report.node(), report.process())
            .map(
                it ->
                    new Witness(
                        it.node(),
                        it.process(),
                        it.since(),
                        report.seen() >= latestSince() ? latestSince() : it.seen()))
            .orElse(new Witness(report.node(), report.process(), nextVersion, 0));
    if (witnesses.contains(heard)) {
      return this;
    }
    List<Witness> all =
        Stream.concat(
                witnesses.stream().filter(it -> !it.node().equals(heard.node())), Stream.of(heard))
            .toList();
    return all.stream().anyMatch(it -> leaveNoMajority(stoppedAt(it.since(), all), replicas))
        ? new Fence(version, place, keepsData, State.CONFIRMED, groups, List.of())
        : new Fence(version, place, keepsData, state, groups, all);
  }

  private static List<NodeId> stoppedAt(long mapVersion, List<Witness> all) {
    return all.stream()
        .filter(it -> it.since() <= mapVersion && mapVersion <= it.seen())
        .map(Witness::node)
        .toList();
  }

  private boolean leaveNoMajority(List<NodeId> stopped, int replicas) {
    return groups.stream()
        .allMatch(
            it -> Majority.spare(Placement.without(it.nodes(), stopped).size(), replicas) < 0);
  }

  private Optional<Witness> witness(NodeId node, long process) {
    return witnesses.stream()
        .filter(it -> it.node().equals(node) && it.process() == process)
        .findFirst();
  }

  private long latestSince() {
    return witnesses.stream().mapToLong(Witness::since).max().orElse(0);
  }

  Fence vouchedFor() {
    return state == State.UNFENCED
        ? new Fence(version, place, keepsData, State.VOUCHED, groups, witnesses)
        : this;
  }

  /** Returns it as it stands once old nodes have served again. */
  Fence reopened() {
    return new Fence(version, place, keepsData, State.UNFENCED, groups, List.of());
  }

  Fence withoutData() {
    return new Fence(version, place, /* keepsData= */ false, state, groups, witnesses);
  }

  Fence with(Group changed) {
    return new Fence(
        version,
        place,
        keepsData,
        state,
        groups.stream().map(it -> it.group() == changed.group() ? changed : it).toList(),
        witnesses);
  }

  /** A group that has yet to say what it kept, or has kept nothing for sure, gets no time. */
  Fence dated(Map<Integer, Long> completeAtMillis) {
    Fence next = this;
    for (Group group : groups) {
      if (group.completeAtMillis() == UNKNOWN && group.keptTo() > 0) {
        next = next.with(group.completeAt(completeAtMillis.getOrDefault(group.group(), UNKNOWN)));
      }
    }
    return next;
  }

  /** Whether the map can forget it. */
  boolean isOver() {
    return !keepsData && state != State.UNFENCED;
  }
}
