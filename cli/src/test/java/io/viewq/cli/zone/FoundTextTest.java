package io.viewq.cli.zone;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Found;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class FoundTextTest {
  @Test
  void noneIsFoundOnlyIfEveryGroupAnswered() {
    assertThat(textOf(Found.newBuilder())).isEqualTo("None found.\n");
    assertThat(textOf(Found.newBuilder().addUnavailableGroups(3))).startsWith("Not known");
  }

  private static String textOf(Found.Builder found) {
    StringWriter text = new StringWriter();
    FoundText.print(new PrintWriter(text), found.build());
    return text.toString();
  }
}
