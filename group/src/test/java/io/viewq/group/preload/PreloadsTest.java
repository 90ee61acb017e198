package io.viewq.group.preload;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Clock;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.log.Bundle;
import io.viewq.group.message.Message;
import io.viewq.group.message.Message.Submit;
import io.viewq.group.message.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five nodes each have one uplink of 20 Mbit/s, which all their peers share. */
final class PreloadsTest {
  private static final int MEGABYTE = 1_000_000;
  private static final int TICK_MILLIS = 10;

  private record Arrival(long micros, long number, Runnable event) {}

  private final Queue<Arrival> arrivals =
      new PriorityQueue<>(comparingLong(Arrival::micros).thenComparingLong(Arrival::number));
  private final List<Node> nodes = IntStream.range(0, 5).mapToObj(Node::new).toList();
  private final Node sender = nodes.getFirst();
  private final Random dice = new Random(1);
  private double bytesPerMicro = 2.5;
  private long nowMicros;
  private long numbers;

  @Test
  void theUplinkIsFullAndItsQueueShort() {
    Upload first = sender.preload(MEGABYTE);
    Upload second = sender.preload(MEGABYTE);

    assertThat(runUntil(first)).isBetween(1_600L, 1_900L);
    assertThat(runUntil(second)).isBetween(3_200L, 3_500L);
    assertThat(sender.longestQueueMicros).isLessThan(50_000);
  }

  @Test
  void aPeerWhoseAnswersWaitBehindItsOwnSlicesIsNotLeftBehind() {
    nodes.get(1).preload(5 * MEGABYTE);
    Upload first = sender.preload(MEGABYTE);
    Upload second = sender.preload(MEGABYTE);

    assertThat(runUntil(first)).isLessThan(2_100);
    runUntil(second);
    for (Node peer : sender.peers()) {
      assertThat(sender.bytesToSubmit(first, peer)).isLessThan(100);
      assertThat(sender.bytesToSubmit(second, peer)).isLessThan(100);
    }
  }

  @Test
  void aDistantFastLinkIsSoonFilled() {
    bytesPerMicro = 1_000;
    nodes.forEach(node -> node.wayMicros = 20_000);

    assertThat(runUntil(sender.preload(MEGABYTE))).isLessThan(600);
    assertThat(runUntil(sender.preload(MEGABYTE))).isLessThan(700);
  }

  @Test
  void aMessageIsRestoredToTheByteAndItsNextTryGoesWhole() {
    Upload upload = sender.preload(50_000);
    Node peer = nodes.get(1);
    runUntil(upload);

    assertThat(sender.bytesToSubmit(upload, peer)).isLessThan(100);
    assertThat(sender.bytesToSubmit(upload, peer)).isGreaterThan(50_000);
    runFor(100);

    assertThat(peer.received).hasSize(2).allMatch(upload::isIn);
  }

  @Test
  void aPeerHoldsOnlySoMuchAndLosesAMessageThatNamesWhatItHasDropped() {
    bytesPerMicro = 1_000;
    Upload upload = sender.preload(50_000);
    Node peer = nodes.get(1);
    runUntil(upload);
    for (int i = 0; i < 10; i++) {
      runUntil(nodes.get(2).preload(MEGABYTE, List.of(peer)));
    }

    assertThat(sender.bytesToSubmit(upload, peer)).isLessThan(100);
    runFor(100);

    assertThat(peer.received).isEmpty();
  }

  /** Returns the time since the test began. */
  private long runUntil(Upload upload) {
    while (!upload.ended().isDone()) {
      assertThat(nowMicros).isLessThan(20_000_000);
      runFor(TICK_MILLIS);
    }
    return nowMicros / 1_000;
  }

  private void runFor(long millis) {
    for (long left = millis; left > 0; left -= TICK_MILLIS) {
      long endMicros = nowMicros + 1_000 * TICK_MILLIS;
      while (!arrivals.isEmpty() && arrivals.element().micros() <= endMicros) {
        nowMicros = arrivals.element().micros();
        arrivals.remove().event().run();
      }
      nowMicros = endMicros;
      nodes.forEach(node -> node.preloads.tick(TICK_MILLIS));
    }
  }

  private byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    dice.nextBytes(bytes);
    return bytes;
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Upload(byte[] bytes, CompletableFuture<Void> ended) {
    boolean isIn(Message message) {
      return message instanceof Submit submit
          && submit.bundle().messages().equals(List.of(ByteBuffer.wrap(bytes)));
    }
  }

  private final class Node implements Clock, Transport {
    final NodeId id;
    final Preloads preloads;
    final List<Message> received = new ArrayList<>();
    long wayMicros = 100;
    long idleMicros;
    long longestQueueMicros;
    long sentBytes;

    Node(int index) {
      id = new NodeId(index + 1);
      preloads =
          new Preloads(
              id, (long) index << 32, Tuning.DEFAULT, this, _ -> this, _ -> true, 8 * MEGABYTE);
    }

    List<Node> peers() {
      return nodes.stream().filter(node -> !node.equals(this)).toList();
    }

    Upload preload(int bytes) {
      return preload(bytes, peers());
    }

    Upload preload(int bytes, List<Node> peers) {
      byte[] message = randomBytes(bytes);
      List<NodeId> to = peers.stream().map(peer -> peer.id).toList();
      return new Upload(message, preloads.transport(0).preload(message, to, 2));
    }

    long bytesToSubmit(Upload upload, Node to) {
      long before = sentBytes;
      Bundle bundle = Bundle.of(id, 1, 1, List.of(upload.bytes()), upload.bytes().length);
      preloads.transport(0).send(to.id, new Submit(Epoch.NONE, 1, 0, bundle));
      return sentBytes - before;
    }

    @Override
    public void send(NodeId to, Message message) {
      byte[] bytes = message.encode();
      sentBytes += bytes.length;
      idleMicros = Math.max(idleMicros, nowMicros) + Math.round(bytes.length / bytesPerMicro);
      longestQueueMicros = Math.max(longestQueueMicros, idleMicros - nowMicros);
      Node peer = nodes.get(to.number() - 1);
      arrivals.add(new Arrival(idleMicros + wayMicros, ++numbers, () -> peer.take(id, bytes)));
    }

    private void take(NodeId from, byte[] bytes) {
      Message message = preloads.receive(from, 0, Message.decode(ByteBuffer.wrap(bytes)));
      if (message != null) {
        received.add(message);
      }
    }

    @Override
    public boolean hasRoom(NodeId to) {
      return true;
    }

    /** No two nodes' clocks agree. */
    @Override
    public long monotonicMillis() {
      return nowMicros / 1_000 - 77_000L * id.number();
    }

    @Override
    public long wallMillis() {
      throw new AssertionError("slices need no wall clock");
    }
  }
}
