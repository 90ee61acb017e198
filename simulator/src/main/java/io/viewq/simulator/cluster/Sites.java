package io.viewq.simulator.cluster;

import io.viewq.simulator.core.Dice;
import java.util.List;
import java.util.stream.Stream;

/**
 * A run's sites. Each has as many nodes as a group has replicas, in this order.
 *
 * @param first those with which the cluster is created. The empty name stands for nodes without one
 * @param groups how many each of those has; 0 if there are none
 * @param added one that may be added while the cluster runs. Its nodes run from the start
 * @param splits how many groups may be split off others
 */
public record Sites(List<String> first, int groups, String added, int splits) {
  public static final Sites NONE = new Sites(List.of(), 0, "");

  /** A cluster that was created without sites, and gains one. */
  public static final Sites FIRST_IS_ADDED = new Sites(List.of(""), 0, "new");

  /** A cluster that never has a site, but whose groups the directory's rules place. */
  public static final Sites ONLY_SHARED = new Sites(List.of(""), 0, "");

  public Sites(List<String> first, int groups, String added) {
    this(first, groups, added, 0);
  }

  public Sites withSplits(int most) {
    return new Sites(first, groups, added, most);
  }

  /** The added site takes its zones from the shared groups or from a site, or encloses a site. */
  static Sites draw(Dice dice) {
    int groups = dice.between(1, 2);
    return dice.pick(
        List.of(
            FIRST_IS_ADDED,
            new Sites(List.of("east", "west"), groups, "new"),
            new Sites(List.of("east"), groups, "east-annex"),
            new Sites(List.of("", "new-annex"), groups, "new")));
  }

  public boolean isEmpty() {
    return first.isEmpty();
  }

  public List<String> all() {
    return added.isEmpty() ? first : Stream.concat(first.stream(), Stream.of(added)).toList();
  }
}
