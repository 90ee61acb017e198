package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.group.Assignment;
import io.viewq.group.Epoch;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Wish;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one group is, and where it is going.
 *
 * @param assignment its roster as last reported, and the one step that it has been asked to take
 * @param target its replicas once all steps are taken, in the order in which they prefer to be the
 *     sequencer
 * @param founded whether it has reported that it exists. Until then it takes no step, so a map that
 *     moves a group always forbids founding it again
 * @param grant the last one, if there has been any
 * @param secondOwners the groups that must give up its zones before it serves them again, since an
 *     {@link Adoption} has brought it back
 * @param leastEra above the eras of all second owners that it has had, or 0. Their robots may be at
 *     its pallets, with higher tokens, so it must begin an era, and with that a quarantine. After a
 *     {@link Reseating}, it is above the era of the lineup
 */
public record Placement(
    Assignment assignment,
    List<NodeId> target,
    boolean founded,
    @JsonInclude(JsonInclude.Include.NON_NULL) @JsonSetter(nulls = Nulls.SET)
        @Nullable EraGrant grant,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> secondOwners,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long leastEra) {
  /**
   * That of a number which was {@linkplain GroupNumbers skipped}. Nothing is ever due for it. It
   * names a node that no cluster can have, since the commands of 0.3.0 cannot read an empty one.
   */
  static final Placement VACANT = at(List.of(new NodeId(999_999_999))).asFounded();

  /**
   * An old side that still runs goes on counting tokens and sessions. Each era begins a million
   * numbers above the last, so it needs days to pass this many.
   */
  static final int ERAS_AHEAD_OF_OLD_SIDE = 3_600;

  public Placement {
    target = List.copyOf(target);
    secondOwners = List.copyOf(secondOwners);
  }

  /** Makes that of a group which has never been granted an era. */
  public Placement(Assignment assignment, List<NodeId> target, boolean founded) {
    this(assignment, target, founded, null, List.of(), 0);
  }

  static Placement at(List<NodeId> replicas) {
    return new Placement(Assignment.founding(replicas), replicas, /* founded= */ false);
  }

  /** Returns the nodes that have a seat, in the order in which they prefer to be the sequencer. */
  public List<NodeId> replicas() {
    return assignment.lineup().replicas();
  }

  /** Returns the replicas as they will be once the step under way is over. */
  public List<NodeId> wish() {
    return assignment.wish().replicas();
  }

  /** Returns the nodes to which the step under way is copying the group. */
  public List<NodeId> arriving() {
    return without(wish(), replicas());
  }

  /** Returns the nodes from which the step under way takes the group. */
  public List<NodeId> departing() {
    return without(replicas(), wish());
  }

  /** Counts the replicas that have yet to move, including one that is on its way. */
  public int movesLeft() {
    return departing().size() + without(target, wish()).size();
  }

  public boolean hasArrived() {
    return assignment.isSettled() && wish().equals(target);
  }

  /** Whether a replica has yet to move, and no step is under way. */
  public boolean awaitsItsTurn() {
    return assignment.isSettled() && movesLeft() > 0;
  }

  /** Returns the nodes of the rosters that the group is moving to. It may be there by now. */
  public List<NodeId> heirs() {
    return futureRosters().flatMap(List::stream).distinct().toList();
  }

  /**
   * Returns the silent nodes of a roster that the group is moving to, unless the others are a
   * majority there. The map may show a move as it began, long after its end. Were the old nodes to
   * begin the group again, they would outrank the intact copies on these.
   */
  public List<NodeId> silentHeirs(Predicate<NodeId> hasAnswered) {
    return futureRosters()
        .filter(
            roster ->
                Majority.spare((int) roster.stream().filter(hasAnswered).count(), roster.size())
                    < 0)
        .flatMap(roster -> roster.stream().filter(hasAnswered.negate()))
        .distinct()
        .toList();
  }

  private Stream<List<NodeId>> futureRosters() {
    return Stream.of(wish(), target).filter(roster -> !replicas().containsAll(roster));
  }

  /** Whether the two differ at most in which of the same nodes should lead. */
  public boolean differsOnlyInRoles(Placement other) {
    return founded == other.founded
        && Objects.equals(grant, other.grant)
        && secondOwners.equals(other.secondOwners)
        && leastEra == other.leastEra
        && assignment.lineup().era() == other.assignment.lineup().era()
        && Stream.of(this, other).allMatch(it -> it.staysOn(target));
  }

  private boolean staysOn(List<NodeId> nodes) {
    return Stream.of(assignment.nodes(), replicas(), wish(), target)
        .allMatch(list -> list.containsAll(nodes) && nodes.containsAll(list));
  }

  /** Whether it has ever been asked to take a step. */
  public boolean hasSetOut() {
    return !assignment.equals(Assignment.founding(replicas()));
  }

  /** Whether it has yet to be founded, and by other nodes than at first. */
  public boolean hasOtherFounders() {
    Lineup lineup = assignment.lineup();
    return !founded && lineup.generation() == 0 && lineup.wish().version() > 0;
  }

  /** Returns the highest era that the group has been granted, or has reported. */
  public long era() {
    return Math.max(grant == null ? 0 : grant.era(), assignment.lineup().era());
  }

  /** Whether it serves only once it has begun a new era. */
  public boolean owesEra() {
    return assignment.lineup().era() < leastEra;
  }

  /** See {@link Reseating}. It counts as founded, so that empty disks never begin it unasked. */
  Placement reseated(List<NodeId> seats, long lastEra) {
    long era = lastEra + 1;
    Wish wish = assignment.wishing(seats).wish();
    Lineup lineup = new Lineup(Epoch.firstOf(era, 0).counter(), seats, null, wish);
    return new Placement(
        new Assignment(wish, lineup),
        target,
        /* founded= */ true,
        grant,
        secondOwners,
        Math.max(leastEra, era + ERAS_AHEAD_OF_OLD_SIDE));
  }

  /** Returns it with the duty to begin an era far above those of an old side. */
  Placement aheadOfOldSide(long era) {
    return outranking(era + ERAS_AHEAD_OF_OLD_SIDE);
  }

  Placement withGrant(@Nullable EraGrant newGrant) {
    return new Placement(assignment, target, founded, newGrant, secondOwners, leastEra);
  }

  Placement withSecondOwners(List<Integer> groups) {
    return new Placement(assignment, target, founded, grant, groups, leastEra);
  }

  /** Returns it with the duty to begin an era above that one, and above its own. */
  Placement outranking(long otherEra) {
    long least = Math.max(leastEra, Math.max(era(), otherEra) + 1);
    return new Placement(assignment, target, founded, grant, secondOwners, least);
  }

  boolean isVacant() {
    return target.equals(VACANT.target);
  }

  Placement asFounded() {
    return new Placement(assignment, target, /* founded= */ true, grant, secondOwners, leastEra);
  }

  Placement towards(List<NodeId> newTarget) {
    return new Placement(assignment, newTarget, founded, grant, secondOwners, leastEra);
  }

  Placement wishing(List<NodeId> replicas) {
    return new Placement(
        assignment.wishing(replicas), target, founded, grant, secondOwners, leastEra);
  }

  /** Returns it without the step under way, and with the same target. */
  Placement calledOff() {
    return wishing(replicas().subList(0, target.size()));
  }

  /** Calls off a step to a node outside the target, which may be full or dead. */
  Placement withoutStrayStep() {
    return target.containsAll(arriving()) ? this : calledOff();
  }

  Placement recording(Lineup lineup) {
    Wish heeded = lineup.wish();
    Assignment merged = assignment.merge(new Assignment(heeded, lineup));
    boolean isOvertaken =
        lineup.era() > assignment.lineup().era() && grant != null && grant.overtakes(lineup.era());
    // A recovered directory may have used a version again, and the group would never heed that.
    boolean isTie = merged.wish().version() == heeded.version() && !merged.wish().equals(heeded);
    return new Placement(
        isTie ? merged.wishing(heeded.replicas()) : merged,
        target,
        /* founded= */ true,
        grant,
        secondOwners,
        isOvertaken ? Math.max(leastEra, era() + 1) : leastEra);
  }

  static <T> List<T> without(List<T> items, List<T> others) {
    return items.stream().filter(item -> !others.contains(item)).toList();
  }
}
