package io.viewq.client.engine;

import static io.viewq.client.engine.LastingToken.PATIENCE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class LastingTokenTest {
  private final AtomicLong clock = new AtomicLong();

  @Test
  void itOutlastsAMomentWithoutItsFile() {
    Queue<String> file = new ArrayDeque<>();
    LastingToken token = new LastingToken(file::remove, clock::get);
    assertThatThrownBy(token::read).isInstanceOf(NoSuchElementException.class);

    file.add("old\n");
    file.add("");
    for (int read = 0; read < 5; read++) {
      assertThat(token.read().token).isEqualTo("old");
    }

    file.add("new");
    assertThat(token.read().token).isEqualTo("new");
  }

  @Test
  void andACheckedExceptionAsKotlinThrowsIt() {
    Queue<String> file = new ArrayDeque<>();
    file.add("old");
    LastingToken token =
        new LastingToken(
            () -> file.isEmpty() ? unchecked(new IOException()) : file.remove(), clock::get);

    assertThat(token.read().token).isEqualTo("old");
    assertThat(token.read().token).isEqualTo("old");
  }

  @Test
  void aFormerTokensRefusalIsFinalOnlyOnceTheSupplierHasFailedForLong() {
    AtomicReference<String> file = new AtomicReference<>("expiring");
    LastingToken token = new LastingToken(file::get, clock::get);
    for (int replacement = 0; replacement < 2; replacement++) {
      file.set("expiring");
      assertThat(token.read().mayHaveSuccessor()).isFalse();

      file.set("");
      LastingToken.Reading former = token.read();
      clock.addAndGet(10 * PATIENCE_MILLIS); // While the former token is accepted, none runs out.
      assertThat(former.mayHaveSuccessor()).isTrue();
      clock.addAndGet(PATIENCE_MILLIS - 1);
      assertThat(token.read().mayHaveSuccessor()).isTrue();
      clock.addAndGet(1);
      assertThat(token.read().mayHaveSuccessor()).isFalse();
      assertThat(former.explain("It has expired.")).contains("expired", "returned no token");
    }
  }

  @SuppressWarnings("unchecked") // The cast is what hides the exception from the compiler.
  private static <T extends Exception> String unchecked(Exception failure) throws T {
    throw (T) failure;
  }
}
