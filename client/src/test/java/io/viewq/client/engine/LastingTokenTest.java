package io.viewq.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void andACheckedExceptionAsKotlinThrowsIt() {
    Queue<String> file = new ArrayDeque<>();
    file.add("old");
    LastingToken token =
        new LastingToken(() -> file.isEmpty() ? unchecked(new IOException()) : file.remove());

    assertThat(token.get()).isEqualTo("old");
    assertThat(token.get()).isEqualTo("old");
  }

  @Test
  @ExpectedToFail(
      value = "the supplier is asked only for a new connection",
      withExceptions = AssertionError.class)
  void itDoesNotFallBackOnATokenThatHadBeenReplaced() {
    AtomicReference<String> file = new AtomicReference<>("expiring");
    LastingToken token = new LastingToken(file::get);
    assertThat(token.get()).isEqualTo("expiring");

    file.set("successor");
    file.set("");

    assertThat(token.get()).isNotEqualTo("expiring");
  }

  @SuppressWarnings("unchecked") // The cast is what hides the exception from the compiler.
  private static <T extends Exception> String unchecked(Exception failure) throws T {
    throw (T) failure;
  }
}
