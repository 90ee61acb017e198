package io.viewq.node.directory;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MapTreeTest {
  private final List<NodeId> order = IntStream.rangeClosed(1, 1_000).mapToObj(NodeId::new).toList();
  private final MapTree tree = new MapTree(order, 5);

  @Test
  void aThousandNodesAreThreeHopsFromTheDirectoryAndNoneHasManyChildren() {
    List<NodeId> others = order.subList(5, order.size());

    assertThat(others.stream().collect(groupingBy(tree::parentOf, counting())).values())
        .allMatch(children -> children <= MapTree.FAN_OUT);
    assertThat(others).allMatch(node -> hopsToARoot(node) <= 3);
  }

  @Test
  void aNodeWhoseParentFailsLooksUpwardsAndThenEverywhere() {
    SplittableRandom random = new SplittableRandom(1);
    NodeId node = new NodeId(8);
    Function<Integer, Set<NodeId>> tried =
        failures ->
            Stream.generate(() -> tree.sourceFor(node, failures, random).orElseThrow())
                .limit(20_000)
                .collect(toSet());

    assertThat(tried.apply(0)).containsExactly(new NodeId(1));
    assertThat(tried.apply(1)).containsExactlyInAnyOrderElementsOf(order.subList(0, 7));
    assertThat(tried.apply(20)).hasSize(999).doesNotContain(node);
  }

  @Test
  void whenARackFailsItsChildrenScatterAndStillReachTheDirectory() {
    SplittableRandom random = new SplittableRandom(1);
    Predicate<NodeId> lives = node -> node.number() % 5 != 1;
    Map<NodeId, NodeId> sources = new HashMap<>();
    for (NodeId node : order.subList(5, order.size()).stream().filter(lives).toList()) {
      Stream<NodeId> tries =
          IntStream.range(0, 6).mapToObj(i -> tree.sourceFor(node, i, random).orElseThrow());
      sources.put(node, tries.filter(lives).findFirst().orElseThrow());
    }

    assertThat(sources.values().stream().collect(groupingBy(node -> node, counting())).values())
        .allMatch(children -> children <= 2 * MapTree.FAN_OUT);
    assertThat(sources.keySet())
        .allMatch(node -> Stream.iterate(node, Objects::nonNull, sources::get).count() <= 10);
  }

  private int hopsToARoot(NodeId node) {
    return node.number() <= 5 ? 0 : 1 + hopsToARoot(tree.parentOf(node).orElseThrow());
  }
}
