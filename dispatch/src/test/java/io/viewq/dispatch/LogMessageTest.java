package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LogMessageTest {
  @Test
  void keepsItsFormat() {
    LogMessage message = new LogMessage(LogMessage.Kind.PROBE, 3, -2, Device.open("w"));
    String hex = "0102" + "0000000000000003" + "fffffffffffffffe" + "1207667265657a657222030a0177";

    assertThat(HexFormat.of().formatHex(message.encode())).isEqualTo(hex);
    assertThat(LogMessage.decode(ByteBuffer.wrap(HexFormat.of().parseHex("ff" + hex)).position(1)))
        .isEqualTo(message);
  }

  @Test
  void aMangledMessageIsReadOrSkippedButNeverStopsAReplica() {
    byte[] valid = new LogMessage(LogMessage.Kind.REQUEST, 3, -2, Device.open("w")).encode();
    Random random = new Random(1);
    int attempts = 20_000;
    int skipped = 0;
    for (int i = 0; i < attempts; i++) {
      byte[] bytes = Arrays.copyOf(valid, i % 2 == 0 ? valid.length : random.nextInt(2, 40));
      bytes[random.nextInt(1, bytes.length)] = (byte) random.nextInt();
      skipped += LogMessage.decode(ByteBuffer.wrap(bytes)) == null ? 1 : 0;
    }
    assertThat(skipped).isStrictlyBetween(attempts / 10, attempts);
  }

  @Test
  void refusesAnotherVersion() {
    byte[] bytes = LogMessage.timer(1).encode();
    bytes[0] = 2;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> LogMessage.decode(ByteBuffer.wrap(bytes)))
        .withMessageContaining("version 2");
  }
}
