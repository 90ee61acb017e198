package io.viewq.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.NodeId;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TrafficTest {
  private static final NodeId HUB = new NodeId(1);
  private static final NodeId PEER = new NodeId(2);

  /** In each check. One link by itself would not count as busy. */
  private static final int SHARE_BYTES = 15 << 10;

  private final Map<NodeId, Traffic> nodes = new HashMap<>();
  private int notes;

  TrafficTest() {
    IntStream.rangeClosed(1, 11).mapToObj(NodeId::new).forEach(n -> nodes.put(n, new Traffic(n)));
  }

  @Test
  void smallSharesAddUpForTheSenderAndItsPeersUntilTheyStop() {
    run(30, SHARE_BYTES, 0);
    assertThat(nodes.values()).allMatch(it -> it.sendsMuch(HUB) && !it.receivesMuch(HUB));
    assertThat(nodes.values()).noneMatch(it -> it.sendsMuch(PEER) || it.receivesMuch(PEER));

    run(20, 0, 0);
    assertThat(nodes.values()).noneMatch(it -> it.sendsMuch(HUB));
  }

  @Test
  void theyAddUpForTheReceiverToo() {
    run(30, 0, SHARE_BYTES);

    assertThat(nodes.values()).allMatch(it -> it.receivesMuch(HUB) && !it.sendsMuch(HUB));
  }

  @Test
  void aTrickleIsNeverMuchAndIdleLinksCostNoNotes() {
    run(100, 50, 50);
    assertThat(notes).isZero();

    run(100, SHARE_BYTES / 3, SHARE_BYTES / 3);
    assertThat(nodes.values()).noneMatch(it -> it.sendsMuch(HUB) || it.receivesMuch(HUB));
  }

  @Test
  void aNegativeCountIsABadFrame() {
    ByteBuffer frame = ByteBuffer.wrap(new Traffic.Note(-1, false, false).encode());

    assertThatThrownBy(() -> Traffic.Note.decode(frame)).isInstanceOf(BadFrameException.class);
  }

  private void run(int checks, int bytesFromHub, int bytesToHub) {
    Map<NodeId, Integer> atHub = new HashMap<>();
    nodes.keySet().stream().filter(n -> !n.equals(HUB)).forEach(n -> atHub.put(n, bytesToHub));
    for (int i = 0; i < checks; i++) {
      nodes.forEach(
          (node, traffic) ->
              traffic.check(
                  node.equals(HUB) ? atHub : Map.of(HUB, bytesFromHub),
                  (to, note) -> deliver(node, to, note)));
    }
  }

  private void deliver(NodeId from, NodeId to, Traffic.Note note) {
    notes++;
    assertThat(nodes)
        .hasEntrySatisfying(
            to, it -> it.heard(from, Traffic.Note.decode(ByteBuffer.wrap(note.encode()))));
  }
}
