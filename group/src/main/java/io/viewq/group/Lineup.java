package io.viewq.group;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a group lives: its {@link Roster} by name. Each change is a view, and adds or takes away at
 * most one seat.
 *
 * @param generation rises with each change; 0 is the lineup that founds the group
 * @param replicas the nodes that have a seat, in the order in which they prefer to be the
 *     sequencer. In the middle of a move there is one more than the wish names
 * @param recruit the node that has copied the group and is next to get a seat
 * @param wish the newest one that the group has taken up
 */
public record Lineup(long generation, List<NodeId> replicas, @Nullable NodeId recruit, Wish wish) {
  public Lineup {
    replicas = List.copyOf(replicas);
  }

  /** Returns the lineup of a new group. */
  public static Lineup founding(List<NodeId> replicas) {
    return new Lineup(0, replicas, null, new Wish(0, replicas));
  }

  /** Returns the size of a majority of the seats, however small the view is. */
  public int majority() {
    return replicas.size() / 2 + 1;
  }

  /** Returns how many disks a cold start needs. One more than a majority outvotes an old one. */
  public int coldQuorum() {
    return Math.min(majority() + 1, replicas.size());
  }

  public boolean seats(NodeId node) {
    return replicas.contains(node);
  }

  /** Whether the node has a seat, or is the recruit. */
  public boolean names(NodeId node) {
    return seats(node) || node.equals(recruit);
  }

  /** Whether the wish has come true. */
  public boolean isSettled() {
    return recruit == null && replicas.equals(wish.replicas());
  }

  /** Returns the nodes that it names or wishes for. */
  public List<NodeId> nodes() {
    return Stream.of(replicas.stream(), Stream.ofNullable(recruit), wish.replicas().stream())
        .flatMap(nodes -> nodes)
        .distinct()
        .toList();
  }

  public Lineup orNewer(Lineup other) {
    return other.generation > generation ? other : this;
  }

  /** Returns the next lineup, which takes up the wish and drops a recruit that it does not want. */
  public Lineup heeding(Wish newer) {
    return next(replicas.stream(), recruit != null && newer.wants(recruit) ? recruit : null, newer);
  }

  /** Returns the next lineup, in which that node is the recruit. */
  public Lineup enlisting(NodeId node) {
    return next(replicas.stream(), node, wish);
  }

  /** Returns the next lineup, in which the recruit has a seat. */
  public Lineup seatingRecruit() {
    return next(
        Stream.concat(replicas.stream(), Stream.of(Invariant.present(recruit))), null, wish);
  }

  /** Returns the next lineup, without that node's seat. */
  public Lineup releasing(NodeId node) {
    return next(replicas.stream().filter(other -> !other.equals(node)), recruit, wish);
  }

  /** Returns this lineup as an operator's recovery renews it: newer than any of an earlier era. */
  public Lineup recoveredIn(Epoch epoch) {
    return new Lineup(Math.max(generation + 1, epoch.counter()), replicas, recruit, wish);
  }

  /** Returns the {@link Epoch#era} of the last recovery that renewed this lineup, or 0. */
  public long era() {
    return new Epoch(generation, 0).era();
  }

  private Lineup next(Stream<NodeId> seated, @Nullable NodeId nextRecruit, Wish nextWish) {
    Comparator<NodeId> preference =
        Comparator.comparingInt(
            node -> nextWish.wants(node) ? nextWish.replicas().indexOf(node) : Integer.MAX_VALUE);
    return new Lineup(generation + 1, seated.sorted(preference).toList(), nextRecruit, nextWish);
  }
}
