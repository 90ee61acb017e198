package io.viewq.group.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.viewq.group.Encoder;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BundleTest {
  private static final NodeId NODE = new NodeId(1);
  private static final Entry.Stamp STAMP = new Entry.Stamp(new Epoch(1, 1), 0, 0);

  private final Bundle plain =
      bundleOf(
          IntStream.range(0, 100)
              .mapToObj(i -> ("claim in zone dock, number " + i).getBytes(UTF_8))
              .toList());

  @Test
  void keepsItsMessagesInFewerBytesThroughAnEntry() {
    byte[] stored = STAMP.on(plain.compressed()).bytes();

    assertThat(stored.length).isLessThan(plain.size() / 2);
    assertThat(((Entry.Messages) Entry.decode(stored)).bundle().messages())
        .isEqualTo(plain.messages());
  }

  @Test
  void countsAtItsPlainSizeInEveryBound() {
    Entry entry = STAMP.on(plain.compressed());

    assertThat(plain.compressed().size()).isEqualTo(plain.size());
    assertThat(entry.size()).isEqualTo(STAMP.on(plain).size());
    assertThat(entry.heapBytes()).isGreaterThan(plain.size());
  }

  @Test
  void leavesSmallRandomAndHugeOnesAsTheyAre() {
    byte[] random = new byte[4_000];
    new Random(1).nextBytes(random);

    for (byte[] message : List.of(new byte[100], random, new byte[2 << 20])) {
      Bundle bundle = bundleOf(List.of(message));
      assertThat(bundle.compressed()).isEqualTo(bundle);
    }
  }

  @Test
  void refusesToUnpackMoreThanAnySenderPacks() {
    ByteBuffer packed = new Encoder(16).number(0).number(1 << 30).bytes(new byte[3]).toBuffer();

    assertThatIllegalArgumentException().isThrownBy(new Bundle(NODE, 1, 1, packed)::messages);
  }

  @Test
  void readsOrRefusesEveryDamagedCopy() {
    ByteBuffer packed = plain.compressed().packed();
    int refused = 0;
    for (int bit = 0; bit < 8 * packed.remaining(); bit++) {
      byte[] damaged = new byte[packed.remaining()];
      packed.get(packed.position(), damaged);
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      try {
        var _ = new Bundle(NODE, 1, 1, ByteBuffer.wrap(damaged)).messages();
      } catch (IllegalArgumentException _) {
        refused++;
      }
    }

    assertThat(refused).isPositive();
  }

  private static Bundle bundleOf(List<byte[]> messages) {
    return Bundle.of(NODE, 1, 1, messages, messages.stream().mapToInt(it -> it.length).sum());
  }
}
