package io.viewq.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ConfigException;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Wish;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Whatever an operator asks for, in the middle of whatever moves, is refused or gives a map that
 * all nodes can read. Any other outcome would stop every replica of the directory.
 */
class CarelessChangesTest {
  /** {@code -Dseeds=N} tries more. */
  private static final int SEEDS = Integer.getInteger("seeds", 30);

  private static final int STEPS = 100;
  private static final List<String> FIRST_RACKS =
      List.of(".....", ".......", "aaaaa", "aabbc", "abcde", "aabbccddee");
  private static final List<String> RACKS = List.of("", "", "a", "b", "c", "f", "\"");
  private static final List<String> HOSTS =
      List.of(
          "host1", "HOST2", "new", "other", "[::1]", "[::]", "[.]", "[" + "a".repeat(300) + "]");

  private final Random random = new Random();
  private Rehearsal cluster;

  @Test
  void eachIsRefusedOrGivesAMapThatCanBeReadAndReached() {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        run(seed);
      } catch (IOException | RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private void run(int seed) throws IOException {
    random.setSeed(seed);
    cluster = new Rehearsal(pick(FIRST_RACKS), pick(List.of(1, 3, 16)), pick(List.of(1, 3, 5)));
    for (int step = 0; step < STEPS; step++) {
      try {
        cluster.make(new Proposal(change(), /* dryRun= */ false, random.nextBoolean()));
      } catch (ConfigException refused) {
        assertThat(refused).message().isNotEmpty();
      }
      assertThat(TopologyJson.unpack(TopologyJson.pack(cluster.map), Topology.class))
          .isEqualTo(cluster.map);
      some(() -> random.nextInt(cluster.map.groups().size())).forEach(this::advance);
    }
    cluster.settle();
  }

  private MapChange change() {
    return switch (random.nextInt(8)) {
      case 0, 1 -> new MapChange.Add(some(() -> new MapChange.Newcomer(address(), pick(RACKS))));
      case 2 -> new MapChange.Drain(some(this::node));
      case 3 -> new MapChange.Undrain(some(this::node));
      case 4 -> new MapChange.Remove(some(this::node));
      case 5 -> new MapChange.Replace(node(), address());
      case 6 -> new MapChange.Started(node());
      default -> new MapChange.Rebalance();
    };
  }

  /** Has a group take one step towards its wish, and report it. */
  private void advance(int group) {
    Lineup lineup = cluster.map.group(group).assignment().lineup();
    Wish wish = cluster.map.group(group).assignment().wish();
    List<NodeId> leavers = Placement.without(lineup.replicas(), wish.replicas());
    Lineup next = lineup;
    if (!wish.equals(lineup.wish())) {
      next = lineup.heeding(wish);
    } else if (lineup.replicas().size() > wish.replicas().size()) {
      next = lineup.releasing(leavers.getFirst());
    } else if (lineup.recruit() != null) {
      next = lineup.seatingRecruit();
    } else if (!leavers.isEmpty()) {
      next = lineup.enlisting(cluster.map.group(group).arriving().getFirst());
    }
    cluster.make(new MapChange.Moved(group, next));
  }

  private NodeId node() {
    return new NodeId(1 + random.nextInt(cluster.map.lastNumber() + 1));
  }

  private Address address() {
    return Address.parse(pick(HOSTS) + ":" + pick(List.of(7400, 7401, 7410, 7420, 65_533)));
  }

  private <T> List<T> some(Supplier<T> draw) {
    return Stream.generate(draw).limit(random.nextInt(4)).toList();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
