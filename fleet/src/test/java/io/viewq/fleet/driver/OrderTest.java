package io.viewq.fleet.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.viewq.fleet.link.Access;
import io.viewq.fleet.link.Credentials;
import io.viewq.fleet.load.Workload;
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

    List<Order> shares =
        new Order(nodes, Credentials.NONE.source(), 64, workload, access, 30_000).split(17_000);

    assertThat(shares).allMatch(share -> share.access().connections() * nodes.size() <= 17_000);
    assertThat(shares.stream().mapToInt(s -> s.access().connections()).sum()).isEqualTo(17_001);
    assertThat(shares.stream().mapToInt(s -> s.workload().devices()).sum()).isEqualTo(40_001);
    assertThat(shares.stream().mapToLong(s -> s.workload().backlog()).sum()).isEqualTo(1_003);
    assertThat(shares.stream().mapToDouble(Order::rate).sum()).isCloseTo(30_000, within(0.1));
  }

  @Test
  void aLargeClusterTakesNoMoreProcessesAndEachIsGivenAFewNodes() {
    Workload workload = new Workload("fleet", 5_000, 256, 1, 1, 50, 0, new Workload.Mix(0, 0, 0));
    List<String> nodes = IntStream.range(0, 1_000).mapToObj(i -> "host" + i + ":1").toList();
    Access access = new Access(/* http= */ false, 5_000, 2);

    List<Order> shares =
        new Order(nodes, Credentials.NONE.source(), 640, workload, access, 3_000).split(17_000);

    assertThat(shares).hasSize(2).allMatch(share -> share.nodes().size() == 5);
  }
}
