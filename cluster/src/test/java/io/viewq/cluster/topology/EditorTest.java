package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.security.RevocationText;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.Bearer;
import io.viewq.state.access.Revocation;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EditorTest {
  @Test
  void movesAreOneToAGroupAndFewToANode() {
    Rehearsal cluster = new Rehearsal(".....", 64, 5).add(".".repeat(20));
    assertThat(cluster.map.groups())
        .as("before the new nodes have started")
        .allMatch(group -> group.arriving().isEmpty());

    cluster.settle(
        map -> {
          List<Placement> moving =
              map.groups().stream().filter(group -> !group.arriving().isEmpty()).toList();
          assertThat(moving).allMatch(group -> group.arriving().size() == 1);
          assertThat(moving.stream().collect(groupingBy(Placement::arriving, counting())).values())
              .allMatch(count -> count <= GroupMoves.ARRIVALS_PER_NODE);
          assertThat(
                  moving.stream()
                      .flatMap(group -> group.replicas().stream())
                      .collect(groupingBy(node -> node, counting()))
                      .values())
              .allMatch(count -> count <= GroupMoves.MOVING_GROUPS_PER_NODE);
        });
  }

  @Test
  void removingANodeCallsOffTheMovesToIt() {
    Rehearsal cluster = new Rehearsal(".....", 64, 5).add(".");
    cluster.startNodes();
    assertThat(cluster.map.groupsOf(new NodeId(6))).isNotEmpty();

    cluster.make(new MapChange.Remove(nodes(6))).settle();

    assertThat(cluster.moved).isZero();
    assertThat(cluster.add(".").map.nodes().getLast().node())
        .as("a name is never used twice")
        .hasToString("n7");
  }

  @Test
  void aDrainedNodeStaysAndCanTakeReplicasAgain() {
    Rehearsal cluster = new Rehearsal("....", 8, 3).make(new MapChange.Drain(nodes(1))).settle();
    assertThat(cluster.map.groupsOf(new NodeId(1))).isEmpty();

    cluster.make(new MapChange.Undrain(nodes(1))).settle();

    assertThat(cluster.perNode(all -> all).getMin()).isEqualTo(6);
  }

  @Test
  void aDeadNodesAddressMayGoToItsReplacementOnly() {
    Rehearsal cluster = new Rehearsal("...", 8, 3);
    Address address = cluster.map.member(new NodeId(2)).address();
    assertRefused(cluster, new MapChange.Replace(new NodeId(1), address), "overlaps n2");

    cluster.make(new MapChange.Replace(new NodeId(2), address));

    assertRefused(cluster, new MapChange.Undrain(nodes(2)), "overlaps n4");
    assertRefused(cluster, new MapChange.Drain(nodes(2)), "overlaps n4");
    assertThat(cluster.settle().map.ring()).isEqualTo(nodes(1, 4, 3));
  }

  @Test
  void theAddressOfAnOnlyCopyGoesToNoOtherNodeUntilThatHasMoved() {
    Rehearsal cluster = new Rehearsal("..", 8, 1);
    Address address = cluster.map.member(new NodeId(2)).address();
    assertRefused(cluster, new MapChange.Replace(new NodeId(2), address), "only copy");

    cluster.make(new MapChange.Remove(nodes(2)));
    assertRefused(cluster, adding(address.toString()), "only copy");

    cluster.settle().make(adding(address.toString()));
  }

  @Test
  void noGroupsMajorityGivesUpItsAddressesAtOnce() {
    Rehearsal cluster = new Rehearsal(".....", 5, 3);
    Address fourth = cluster.map.member(new NodeId(4)).address();
    Address fifth = cluster.map.member(new NodeId(5)).address();
    cluster.make(new MapChange.Replace(new NodeId(4), fourth));

    assertRefused(cluster, new MapChange.Replace(new NodeId(5), fifth), "need n5 for a majority");
    cluster.make(new MapChange.Remove(nodes(5)));
    assertRefused(cluster, adding(fifth.toString()), "need n5 for a majority");

    cluster.settle().make(adding(fifth.toString()));
  }

  @Test
  void aMinorityMayGiveUpItsAddressesAtOnce() {
    Rehearsal cluster = new Rehearsal(".....", 5, 5);
    for (NodeId node : nodes(1, 2)) {
      cluster.make(new MapChange.Replace(node, cluster.map.member(node).address()));
    }

    assertThat(cluster.map.displaced()).isEqualTo(nodes(1, 2));
  }

  @Test
  void aStalledMoveGivesItsTurnToAnotherGroupAndEndsLater() {
    Rehearsal cluster = new Rehearsal("...", 8, 3);
    cluster.make(new MapChange.Replace(new NodeId(3), cluster.newAddress())).startNodes();
    NodeId heir = new NodeId(4);
    assertThat(cluster.map.groupsOf(heir)).containsExactly(0, 1);
    long wish = cluster.map.group(0).assignment().wish().version();

    cluster.make(new MapChange.Stalled(0, wish - 1));
    assertThat(cluster.map.groupsOf(heir)).as("after an outdated report").containsExactly(0, 1);
    cluster.make(new MapChange.Stalled(0, wish));
    assertThat(cluster.map.groupsOf(heir)).containsExactly(1, 2);

    assertThat(cluster.settle().map.groupsOf(heir)).hasSize(9);
  }

  @Test
  void aNewNodeNeedsAnAddressThatWorksWithTheOthers() {
    Rehearsal cluster = new Rehearsal("...", 8, 3);
    Address six = Address.parse("[2001:db8::1]:7400");
    cluster.make(adding("192.0.2.1:7400"));

    assertRefused(cluster, adding("new_host:7400"), "underscore");
    assertRefused(cluster, adding("0.0.0.0:7400"), "names no host");
    assertRefused(cluster, adding("127.0.0.1:7400"), "loopback");
    assertRefused(cluster, adding(six.toString()), "is IPv6");
    assertRefused(cluster, new MapChange.Replace(new NodeId(1), six), "is IPv6");
    cluster.make(new MapChange.Replace(new NodeId(4), six));
    assertThat(cluster.map.member(new NodeId(5)).address()).isEqualTo(six);
  }

  private static MapChange adding(String address) {
    return new MapChange.Add(List.of(new MapChange.Newcomer(Address.parse(address), "")));
  }

  @Test
  void whatIsUnsafeOrMistakenIsRefused() {
    Rehearsal cluster = new Rehearsal("aabbcc", 8, 5);

    assertRefused(cluster, new MapChange.Drain(nodes(1, 3)), "4 nodes would be left");
    assertRefused(cluster, new MapChange.Drain(nodes(9)), "no node n9");
    assertRefused(cluster, new MapChange.Add(cluster.newcomers(".")), "has racks");
    assertRefused(cluster, new MapChange.Add(cluster.newcomers("\"")), "cannot name a rack");
    assertRefused(cluster, new MapChange.Revoke(List.of("eyJhbGciOi")), "16 hexadecimal digits");
    List<String> tooMany =
        LongStream.rangeClosed(0, Revocations.MAX_IDS)
            .mapToObj(HexFormat.of()::toHexDigits)
            .toList();
    assertRefused(cluster, new MapChange.Revoke(tooMany), "at most");

    cluster.add("ab").settle();
    MapChange lastOfARack = new MapChange.Remove(nodes(5, 6));
    assertRefused(cluster, lastOfARack, "one rack would then hold a majority");
    cluster.make(new Proposal(lastOfARack, /* dryRun= */ false, /* force= */ true)).settle();
    assertThat(Rehearsal.crowding(cluster.map)).isEqualTo(3);
  }

  /** After a recovery, groups give revocations back as digests, and nodes as ids. */
  @Test
  void aRevocationThatComesBackInBothFormsTakesRoomOnce() {
    List<String> ids =
        LongStream.range(0, Revocations.MAX_IDS).mapToObj(HexFormat.of()::toHexDigits).toList();
    String digest = RevocationText.of(RevocationText.read(ids.getFirst()));
    Rehearsal cluster = new Rehearsal("...", 1, 3).make(new MapChange.Revoke(List.of(digest)));

    cluster.make(new MapChange.Revoke(ids));

    assertThat(cluster.map.revoked()).contains(ids.getLast());
  }

  @Test
  void theDirectoryDeniesAChangeThatIsMadeWithATokenOfAVoidedKey() {
    Topology map =
        new Rehearsal("...", 1, 3).map.withRevoked(List.of(RevocationText.of(Revocation.ofKey(7))));
    Proposal change = Proposal.of(new MapChange.Rebalance());

    assertThat(
            change
                .by("a", Bearer.newBuilder().setScope(Revocation.scopeOf(7, 0)).build(), 2)
                .isDeniedBy(map))
        .isTrue();
    assertThat(
            change
                .by("a", Bearer.newBuilder().setScope(Revocation.scopeOf(8, 0)).build(), 2)
                .isDeniedBy(map))
        .isFalse();
  }

  @Test
  void aMapSurvivesPackingAndDamageIsNoticed() throws IOException {
    Rehearsal cluster =
        new Rehearsal("abcde", 8, 5)
            .add("a")
            .make(new MapChange.Revoke(List.of("0123456789abcdef")));
    cluster.startNodes();
    byte[] packed = TopologyJson.pack(cluster.map);
    assertThat(TopologyJson.unpack(packed, Topology.class)).isEqualTo(cluster.map);

    packed[packed.length - 6] ^= 1;

    assertThatThrownBy(() -> TopologyJson.unpack(packed, Topology.class))
        .isInstanceOf(IOException.class);
  }

  private static void assertRefused(Rehearsal cluster, MapChange change, String why) {
    assertThatThrownBy(() -> cluster.make(change))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(why);
  }
}
