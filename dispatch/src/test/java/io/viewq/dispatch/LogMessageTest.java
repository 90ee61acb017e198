package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.HexFormat;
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
  void refusesAnotherVersion() {
    byte[] bytes = LogMessage.timer(1).encode();
    bytes[0] = 2;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> LogMessage.decode(ByteBuffer.wrap(bytes)))
        .withMessageContaining("version 2");
  }
}
