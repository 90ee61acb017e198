package io.viewq.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.NoSuchElementException;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LastingTokenTest {
  @Test
  void itOutlastsAMomentWithoutItsFile() {
    Queue<String> file = new ArrayDeque<>();
    LastingToken token = new LastingToken(file::remove);
    assertThatThrownBy(token::get).isInstanceOf(NoSuchElementException.class);

    file.add("old\n");
    file.add("");
    for (int read = 0; read < 5; read++) {
      assertThat(token.get()).isEqualTo("old");
    }

    file.add("new");
    assertThat(token.get()).isEqualTo("new");
  }
}
