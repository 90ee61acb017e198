package io.viewq.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.DirectoryRecovery;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The hellos between a recovered directory's nodes and those that it has forgotten. */
class TwoHistoriesTest {
  private static final Address FORGOTTEN = new Address("127.0.0.8", 17_400);
  private static final Address SUCCESSOR = new Address("127.0.0.9", 17_400);

  private final ClusterConfig cluster = TestClusters.cluster(3, 1, 3);
  private final Topology old = Topology.of(cluster).withVersion(2).withLevel(3);
  private final Topology recovered = recovered();

  @Test
  void onlyTheMapPassesBetweenTwoErasOfTheDirectory() {
    PeerIdentity present = first(1, recovered);
    PeerIdentity absent = first(2, old);

    assertThat(greet(absent, present, Purpose.DIRECTORY).name()).isEqualTo(absent.self());
    for (Purpose purpose : List.of(Purpose.DATA, Purpose.HEARTBEAT, Purpose.RELAY)) {
      assertThatThrownBy(() -> greet(absent, present, purpose)).hasMessageContaining("recovered");
      assertThatThrownBy(() -> greet(present, absent, purpose)).hasMessageContaining("recovered");
      assertThat(greet(first(2, recovered), present, purpose).stranger()).isEmpty();
    }
  }

  @Test
  void aNodeWhoseNameHasGoneToAnotherIsOnlyAGuest() {
    PeerIdentity present = first(1, adding(recovered, SUCCESSOR));

    Introduction introduction = greet(forgottenNode(), present, Purpose.DIRECTORY);

    assertThat(introduction.name()).isEqualTo(Introduction.GUEST);
    assertThat(introduction.stranger()).contains(FORGOTTEN);
    assertThatThrownBy(() -> greet(forgottenNode(), present, Purpose.DATA))
        .hasMessageContaining("another node's name");
  }

  @Test
  void aNodeIsNotToldOfTheRemovalOfItsNamesake() {
    PeerIdentity present = first(1, adding(recovered, SUCCESSOR).without(new NodeId(4)));
    Hello hello = forgottenNode().hello(present.self(), Purpose.DIRECTORY);

    assertThat(present.answerTo(hello).to()).isEqualTo(hello.from());
    assertThat(greet(forgottenNode(), present, Purpose.DIRECTORY).name())
        .isEqualTo(Introduction.GUEST);
    assertThat(greet(forgottenNode(), present, Purpose.DIRECTORY).directoryEra()).isEmpty();
  }

  /** It then stops, as {@code MapCacheTest} shows. */
  @Test
  void aProgramThatIsTooOldIsLetInToBeGivenTheMap() {
    NodeConfig config = new NodeConfig(new NodeId(2), cluster, new Program("0.4.0", 1, 2));
    PeerIdentity tooOld = new PeerIdentity(config, 2, null, () -> old.withLevel(2));
    PeerIdentity present = first(1, recovered);

    assertThat(greet(tooOld, present, Purpose.DIRECTORY).name()).isEqualTo(Introduction.GUEST);
    assertThatThrownBy(() -> greet(tooOld, present, Purpose.DATA)).hasMessageContaining("too old");
  }

  @Test
  void anAddressThatRunsPastTheHelloIsRefused() {
    ByteBuf bytes = forgottenNode().hello(new NodeId(1), Purpose.DIRECTORY).encode();
    bytes.setShort(Hello.BYTES + Long.BYTES, 999);

    assertThatThrownBy(() -> Hello.decode(bytes)).isInstanceOf(BadFrameException.class);
  }

  private static Introduction greet(PeerIdentity from, PeerIdentity to, Purpose purpose) {
    Hello hello = Hello.decode(from.hello(to.self(), purpose).encode());
    to.admit(hello);
    from.admit(Hello.decode(to.answerTo(hello).encode()));
    return to.introductionOf(hello);
  }

  private PeerIdentity first(int number, Topology map) {
    return new PeerIdentity(new NodeConfig(new NodeId(number), cluster), number, null, () -> map);
  }

  private PeerIdentity forgottenNode() {
    Topology map = adding(old, FORGOTTEN);
    NodeConfig config = MapPage.of(cluster, map).configAt(FORGOTTEN, Optional.empty());
    return new PeerIdentity(config, 4, null, () -> map);
  }

  private Topology adding(Topology map, Address address) {
    MapChange add = new MapChange.Add(List.of(new MapChange.Newcomer(address, "")));
    return Editor.publish(new Editor(cluster).apply(map, Proposal.of(add)));
  }

  private Topology recovered() {
    Lineup lost = old.group(old.directory()).assignment().lineup();
    Lineup lineup = new Lineup(1L << 40, lost.replicas(), null, lost.wish());
    return DirectoryRecovery.firstMap(old, lineup, List.of()).withVersion(1_000_000);
  }
}
