package io.viewq.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.rows.Table;
import io.viewq.storage.disk.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkTest {
  @Test
  void aMangledChunkWithAGoodChecksumIsRefusedOrReadButNeverFailsOtherwise() {
    Chunk.Row row = new Chunk.Row(Table.ROWS, new byte[] {1, 2}, new byte[] {3});
    byte[] valid = new Chunk(1, 2, 3, true, List.of(row, row)).encode();
    Random random = new Random(1);
    int attempts = 20_000;
    int refused = 0;
    for (int i = 0; i < attempts; i++) {
      byte[] bytes = Arrays.copyOf(valid, valid.length + random.nextInt(-3, 4));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      ByteBuffer.wrap(bytes).putInt(Checksums.crc(bytes, Integer.BYTES, bytes.length));
      try {
        assertThat(Chunk.decode(bytes).encode()).hasSameSizeAs(bytes);
      } catch (IllegalArgumentException expected) {
        refused++;
      }
    }
    assertThat(refused).isStrictlyBetween(attempts / 10, attempts);
  }
}
