package io.viewq.cli.zone;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.QueueInfo;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueueTableTest {
  @Test
  void aWaitThatMayBeTooShortSaysSo() {
    QueueInfo exact = QueueInfo.newBuilder().setQueue("q").setOldestReadyMs(7_000).build();
    QueueInfo bound = exact.toBuilder().setOldestReadyIsBound(true).build();
    StringWriter text = new StringWriter();

    QueueTable.IN_A_ZONE.print(
        new PrintWriter(text),
        List.of(exact, bound, bound.toBuilder().clearOldestReadyMs().build()));

    List<String> lines = text.toString().lines().toList();
    assertThat(lines.get(1)).endsWith(" 7s").doesNotContain("at least");
    assertThat(lines.get(2)).endsWith("at least 7s");
    assertThat(lines.get(3)).endsWith("unknown");
  }
}
