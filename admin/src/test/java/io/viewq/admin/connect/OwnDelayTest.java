package io.viewq.admin.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.NoAnswerException;
import io.viewq.client.ViewqClient;
import java.net.ConnectException;
import java.net.http.HttpTimeoutException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnDelayTest {
  @ParameterizedTest
  @CsvSource({"0.9, 1", "0.2, 3", "0.001, 10"})
  void theLessOfAProcessorACommandGetsTheMoreOftenItTries(double share, int expectedTries) {
    ViewqClient closed = ViewqClient.builder(List.of("127.0.0.1:7400")).build();
    closed.close();
    AtomicInteger tries = new AtomicInteger();
    Supplier<?> call =
        () -> {
          tries.incrementAndGet();
          return closed.describeCluster().run();
        };

    assertThatThrownBy(() -> OwnDelay.allowedFor(call, () -> share))
        .isInstanceOf(NoAnswerException.class);
    assertThat(tries).hasValue(expectedTries);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "0.2, 3", "0.001, 10"})
  void aSilentNodeIsAskedAgainAsOftenAsTheHostIsBusy(double share, int expectedTries) {
    assertThat(triesAfter(new HttpTimeoutException("silent"), share)).isEqualTo(expectedTries);
    assertThat(triesAfter(new ConnectException("refused"), share)).isOne();
  }

  private static int triesAfter(Exception failure, double share) {
    AtomicInteger tries = new AtomicInteger();
    CompletableFuture<?> answer =
        new OwnDelay(() -> share)
            .repeatIfSilent(
                () -> {
                  tries.incrementAndGet();
                  return CompletableFuture.failedFuture(new CompletionException(failure));
                });

    assertThatThrownBy(answer::join).hasCause(failure);
    return tries.get();
  }
}
