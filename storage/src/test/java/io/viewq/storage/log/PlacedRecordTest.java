package io.viewq.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.storage.disk.DamageException;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PlacedRecordTest {
  private static final int ATTEMPTS = 20_000;

  private final Random random = new Random(1);

  @Test
  void aMangledRecordIsReadOrRejectedEvenIfAChecksumMissedIt() throws IOException {
    LogRecord record = LogRecord.entry(3, 7, new byte[] {1, 2, 3});
    ByteBuffer valid = ByteBuffer.allocate(record.sizeBytes());
    new PlacedRecord(record, new Extent(0, record.sizeBytes()), Extent.NONE).encode(valid);
    int refused = 0;
    for (int i = 0; i < ATTEMPTS; i++) {
      byte[] bytes = mangle(valid.array());
      assertThat(PlacedRecord.isIntact(bytes)).isEqualTo(Arrays.equals(bytes, valid.array()));
      try {
        PlacedRecord read = PlacedRecord.decode(ByteBuffer.wrap(bytes), 0);
        assertThat(read.record().sizeBytes()).isLessThanOrEqualTo(bytes.length);
      } catch (DamageException | RefusedException expected) {
        refused++;
      }
    }
    assertThat(refused).isStrictlyBetween(ATTEMPTS / 10, ATTEMPTS);
  }

  @Test
  void aBatchHeaderWithAnyLengthIsJudgedWithoutFailing() {
    byte[] segment = new byte[64];
    for (int i = 0; i < ATTEMPTS; i++) {
      int bodyBytes = i % 2 == 0 ? random.nextInt() : Integer.MAX_VALUE - i / 2;
      new BatchHeader(5, 1, bodyBytes, 0).encode(segment);
      BatchHeader header = BatchHeader.find(ByteBuffer.wrap(segment), 0, 5);
      assertThat(header.fitsIn(segment.length)).isFalse();
    }
  }

  private byte[] mangle(byte[] valid) {
    byte[] bytes = Arrays.copyOf(valid, valid.length + random.nextInt(-8, 3));
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    return bytes;
  }
}
