package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.NoAnswerException;
import io.viewq.client.ViewqClient;
import java.util.List;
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
}
