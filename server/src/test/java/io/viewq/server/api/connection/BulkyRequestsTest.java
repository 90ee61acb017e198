package io.viewq.server.api.connection;

import static io.viewq.server.api.connection.BulkyRequests.FEW;
import static io.viewq.server.api.connection.BulkyRequests.LONG_PASS_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkyRequestsTest {
  private static final int FLOOD = 10_000;

  private final Queue<Runnable> afterPass = new ArrayDeque<>();
  private long nowNanos;
  private final BulkyRequests bulky = new BulkyRequests(() -> nowNanos, afterPass::add);

  @Test
  void aShortPassTakesAnyNumber() {
    assertThat(admitted(_ -> "busy", LONG_PASS_NANOS / FLOOD)).isEqualTo(FLOOD);
  }

  @Test
  void aPassThatHasRunLongRefusesTheBusyZoneAndNoOther() {
    assertThat(admitted(_ -> "busy", LONG_PASS_NANOS / 500)).isEqualTo(500);

    assertThat(bulky.admit("quiet")).isTrue();
    assertThat(bulky.admit("busy")).isFalse();
  }

  @Test
  void aFloodFromManyZonesIsBoundedToo() {
    assertThat(admitted(i -> "zone" + i, LONG_PASS_NANOS / 500)).isEqualTo(500 + FEW);
  }

  @Test
  void aSlowNodeTakesAFewInEachPass() {
    for (int pass = 0; pass < 2; pass++) {
      assertThat(admitted(_ -> "busy", LONG_PASS_NANOS)).isEqualTo(FEW);
      assertThat(afterPass).hasSize(1);
      afterPass.remove().run();
    }
  }

  private int admitted(IntFunction<String> zone, long nanosEach) {
    return IntStream.range(0, FLOOD).map(i -> take(zone.apply(i), nanosEach) ? 1 : 0).sum();
  }

  private boolean take(String zone, long nanos) {
    boolean isAdmitted = bulky.admit(zone);
    nowNanos += isAdmitted ? nanos : 0;
    return isAdmitted;
  }
}
