package io.viewq.lab.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.viewq.admin.connect.Credentials;
import io.viewq.lab.link.Access;
import io.viewq.lab.load.Assignment;
import io.viewq.lab.load.Workload;
import io.viewq.lab.load.ZoneShare;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OrderTest {
  @Test
  void sharesAddUpAndEachFitsAProcessEvenIfItsClientsReachEveryNode() {
    Workload workload =
        new Workload("fleet", 40_001, 256, 1, 1, 50, 1_003, new Workload.Mix(0, 0, 0));
    List<String> nodes = List.of("a:1", "b:1", "c:1", "d:1", "e:1");
    Access access = new Access(/* http= */ false, 17_001, 8);

    List<Order> shares = split(nodes, workload, access);

    assertThat(shares).allMatch(share -> share.access().connections() * nodes.size() <= 17_000);
    assertThat(shares.stream().mapToInt(s -> s.access().connections()).sum()).isEqualTo(17_001);
    assertThat(shares.stream().mapToInt(s -> s.assignment().devices()).sum()).isEqualTo(40_001);
    assertThat(shares.stream().mapToLong(s -> s.assignment().backlog()).sum()).isEqualTo(1_003);
    assertThat(shares.stream().mapToDouble(Order::rate).sum()).isCloseTo(30_000, within(0.1));
    assertThat(shares)
        .flatMap(share -> share.assignment().shares())
        .containsExactlyInAnyOrderElementsOf(workload.shares());
  }

  @Test
  void aZoneThatIsTooLargeForOneProcessIsSliced() {
    Workload workload = new Workload("fleet", 40_000, 1, 1, 1, 50, 100, new Workload.Mix(0, 0, 0));

    assertThat(split(List.of("a:1"), workload, new Access(/* http= */ true, 40_000, 1)))
        .flatMap(share -> share.assignment().shares())
        .containsExactlyInAnyOrder(
            new ZoneShare("fleet-1", 1, 13_333, 33),
            new ZoneShare("fleet-1", 2, 13_333, 33),
            new ZoneShare("fleet-1", 3, 13_334, 34));
  }

  @Test
  void aLargeClusterTakesNoMoreProcessesAndEachIsGivenAFewNodes() {
    Workload workload = new Workload("fleet", 5_000, 256, 1, 1, 50, 0, new Workload.Mix(0, 0, 0));
    List<String> nodes = IntStream.range(0, 1_000).mapToObj(i -> "host" + i + ":1").toList();
    Access access = new Access(/* http= */ false, 5_000, 2);

    assertThat(split(nodes, workload, access))
        .hasSize(2)
        .allMatch(share -> share.nodes().size() == 5);
  }

  @Test
  void thePartsOfAFleetHaveEachZoneOnce() {
    Workload workload =
        new Workload("fleet", 40_000, 256, 3, 1, 50, 1_003, new Workload.Mix(0, 0, 0));
    Order whole = order(List.of("a:1"), workload, new Access(/* http= */ false, 40_000, 2));

    List<Order> parts =
        IntStream.rangeClosed(1, 5).mapToObj(i -> Part.parse(i + "/5").of(whole)).toList();

    assertThat(parts).allMatch(part -> Math.abs(part.rate() - 6_000) < 60);
    assertThat(parts)
        .flatMap(part -> part.assignment().shares())
        .containsExactlyInAnyOrderElementsOf(workload.shares());
  }

  private static List<Order> split(List<String> nodes, Workload workload, Access access) {
    return order(nodes, workload, access).split(17_000);
  }

  private static Order order(List<String> nodes, Workload workload, Access access) {
    Assignment all = new Assignment(workload, workload.shares(), /* finishedAreKept= */ true);
    return new Order(nodes, Credentials.NONE.source(), 64, all, access, 30_000.0);
  }
}
