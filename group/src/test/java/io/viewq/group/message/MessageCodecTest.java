package io.viewq.group.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.View;
import io.viewq.group.log.Bundle;
import io.viewq.group.log.Entry;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import io.viewq.group.message.ReplicaReport.Reading;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class MessageCodecTest {
  private static final NodeId NODE = new NodeId(300);
  private static final Epoch EPOCH = new Epoch(7, -5);
  private static final Incarnation INCARNATION = new Incarnation(-1, Long.MIN_VALUE);
  private static final View VIEW =
      new View(
          3,
          40,
          EPOCH,
          NODE,
          List.of(new NodeId(1), NODE),
          Roster.vacant(List.of(new NodeId(1), NODE)).admit(NODE, INCARNATION),
          View.Cause.RESUMED,
          "größer",
          true,
          Long.MAX_VALUE,
          9);
  private static final LogOutline LOG = new LogOutline(1, 40, 42, List.of(VIEW));
  private static final Bundle BUNDLE =
      Bundle.of(NODE, -9, 2, List.of(new byte[0], new byte[200]), 200);
  private static final Entry.Stamp STAMP = new Entry.Stamp(EPOCH, 123_456, 39);
  private static final List<Entry> ENTRIES = List.of(STAMP.on(VIEW), STAMP.on(BUNDLE));
  private static final ReplicaReport REPORT =
      new ReplicaReport(
          INCARNATION,
          ReplicaTrust.UNPROVEN,
          EPOCH,
          true,
          LOG,
          123_000,
          Lineup.founding(List.of(NODE)).enlisting(new NodeId(4_000)),
          false,
          new Reading(EPOCH, 5),
          Reading.NONE,
          -1);
  private static final Message.Ack ACK =
      new Message.Ack(EPOCH, 4, INCARNATION, ReplicaTrust.VOTER, 41, 5);

  private static final List<Message> SAMPLES =
      List.of(
          new Message.Submit(EPOCH, 3, 1, BUNDLE),
          new Message.Append(
              EPOCH, 4, new Mark(EPOCH, 39), ENTRIES, 38, 37, 34, new SequencerTimes(36, 35, -1)),
          ACK,
          new Message.Slice(3, -7, 10, 8, ByteBuffer.wrap(new byte[] {1, 2})),
          new Message.SliceAck(3, -7, 10, -5, 4),
          new Message.Preloaded(-7, List.of(NODE)),
          new Message.Abridged(
              List.of(ByteBuffer.allocate(0), ByteBuffer.allocate(2)), List.of(-7L)),
          new Message.Mismatch(ACK, LOG, 17),
          new Message.BarrierRequest(-3),
          new Message.BarrierReply(-3, 41),
          new Message.Attestation(LOG.end(), -1, -2),
          new Message.Probe(REPORT, true, false),
          new Message.Handover(EPOCH, "n1 is shutting down", true),
          new Message.Wedge(EPOCH, 2),
          new Message.Promise(1, REPORT),
          new Message.Superseded(EPOCH),
          new Message.Fetch(EPOCH, LOG.end(), LOG),
          new Message.Fetched(EPOCH, Mark.ORIGIN, ENTRIES),
          new Message.NeedsSnapshot(EPOCH, 12, List.of(NODE)),
          new Message.ChunkRequest(8, 9),
          new Message.Chunk(8, 7, 9, new byte[] {1, 2}),
          new Message.Chunk(
              8,
              7,
              0,
              new Checkpoint(4, 9, 5, -7, List.of(new Checkpoint.DeliveredView(VIEW, 9, -8)))
                  .encode()),
          new Message.Chunk(8, 7, 10, null));

  @Test
  void everyKindComesBackAsItWasSent() {
    assertThat(SAMPLES.stream().<Class<?>>map(Message::getClass))
        .contains(
            Stream.of(Message.class, Message.Preloading.class)
                .flatMap(it -> Stream.of(it.getPermittedSubclasses()))
                .filter(Class::isRecord)
                .toArray(Class<?>[]::new));
    for (Message sent : SAMPLES) {
      assertThat(decode(sent.encode()))
          .usingRecursiveComparison()
          .withEqualsForType(ByteBuffer::equals, ByteBuffer.class)
          .isEqualTo(sent);
    }
  }

  @Test
  void checkpointComesBackAsItWasSaved() {
    Checkpoint saved =
        new Checkpoint(42, 99, 5, -7, List.of(new Checkpoint.DeliveredView(VIEW, 90, -8)));
    assertThat(Checkpoint.decode(saved.encode())).isEqualTo(saved);
  }

  @Test
  void truncatedOrPaddedMessageIsRefused() {
    for (Message sample : SAMPLES) {
      byte[] whole = sample.encode();
      for (int length = 0; length <= whole.length + 1; length++) {
        byte[] resized = Arrays.copyOf(whole, length);
        if (length != whole.length) {
          assertThatIllegalArgumentException().isThrownBy(() -> decode(resized));
        }
      }
    }
  }

  @Test
  void unknownVersionIsNamed() {
    byte[] bytes = ACK.encode();
    bytes[0] = 99;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decode(bytes))
        .withMessage("a group message has format version 99; this program reads 4");
  }

  @Test
  void mangledMessageIsRefusedOrReadButNeverFailsOtherwise() {
    fuzz(SAMPLES.stream().map(Message::encode).toList(), bytes -> decode(decode(bytes).encode()));
  }

  @Test
  void mangledEntryOrCheckpointIsRefusedOrReadButNeverFailsOtherwise() {
    Entry.Stamp stamp = new Entry.Stamp(VIEW.epoch(), 5, 4);
    Bundle bundle = Bundle.of(VIEW.sequencer(), 7, 1, List.of(new byte[3], new byte[1]), 4);
    Checkpoint saved =
        new Checkpoint(4, 9, 5, -7, List.of(new Checkpoint.DeliveredView(VIEW, 9, 8)));

    fuzz(List.of(saved.encode()), Checkpoint::decode);
    fuzz(
        List.of(stamp.on(VIEW).bytes(), stamp.on(bundle).bytes()),
        bytes -> {
          if (Entry.decode(bytes) instanceof Entry.Messages entry) {
            assertThat(entry.bundle().messages()).hasSizeLessThan(bytes.length);
          }
        });
  }

  private static void fuzz(List<byte[]> samples, Consumer<byte[]> decoder) {
    SplittableRandom random = new SplittableRandom(1);
    int attempts = 50_000;
    int refused = 0;
    for (int i = 0; i < attempts; i++) {
      byte[] bytes = samples.get(random.nextInt(samples.size())).clone();
      for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        decoder.accept(bytes);
      } catch (IllegalArgumentException expected) {
        refused++;
      }
    }
    assertThat(refused).isStrictlyBetween(attempts / 10, attempts);
  }

  private static Message decode(byte[] bytes) {
    return Message.decode(ByteBuffer.wrap(bytes));
  }
}
