package io.viewq.api.connection;

import static io.viewq.api.connection.BulkyRequests.FEW;
import static io.viewq.api.connection.BulkyRequests.LONG_PASS_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.connection.BulkyRequests.Envelope;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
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

    assertThat(bulky.admit(batch("quiet", "s"))).isTrue();
    assertThat(bulky.admit(batch("busy", "s"))).isFalse();
  }

  @Test
  void aFloodFromManyZonesIsBoundedToo() {
    assertThat(admitted(i -> "zone" + i, LONG_PASS_NANOS / 500)).isEqualTo(500 + FEW + FEW);
  }

  @Test
  void aSlowNodeTakesAFewInEachPass() {
    for (int pass = 0; pass < 2; pass++) {
      assertThat(admitted(_ -> "busy", LONG_PASS_NANOS)).isEqualTo(FEW);
      assertThat(afterPass).hasSize(1);
      afterPass.remove().run();
    }
  }

  @Test
  void aBusySessionLeavesAnotherOfItsZoneATurnInEachPass() {
    for (int pass = 0; pass < 3; pass++) {
      admitted(_ -> "busy", LONG_PASS_NANOS / 500);

      assertThat(bulky.admit(batch("busy", "other"))).isTrue();
      assertThat(bulky.admit(batch("busy", "other"))).isFalse();
      afterPass.remove().run();
    }
  }

  @Test
  void sessionsThatAlwaysComeInTheSameOrderAllGetATurn() {
    Set<Integer> served = new HashSet<>();
    for (int pass = 0; pass < FLOOD / FEW; pass++) {
      for (int session = 0; session < FLOOD; session++) {
        if (take(batch("busy", "s" + session), LONG_PASS_NANOS / 500)) {
          served.add(session);
        }
      }
      afterPass.remove().run();
    }

    assertThat(served.size()).isEqualTo(FLOOD);
  }

  @Test
  void aFloodOfSessionsLeavesAnotherProducerATurnWithinTenSeconds() {
    boolean isServed = false;
    while (nowNanos < 20 * LONG_PASS_NANOS) {
      for (int session = 0; session < FLOOD; session++) {
        take(batch("busy", "s" + session), LONG_PASS_NANOS / 500);
      }
      isServed |= bulky.admit(batch("busy", "other"));
      afterPass.remove().run();
    }

    assertThat(isServed).isTrue();
  }

  private static Envelope batch(String zone, String session) {
    return new Envelope(zone, session, /* isHolders= */ false);
  }

  private int admitted(IntFunction<String> zone, long nanosEach) {
    return IntStream.range(0, FLOOD)
        .map(i -> take(batch(zone.apply(i), "s"), nanosEach) ? 1 : 0)
        .sum();
  }

  private boolean take(Envelope request, long nanos) {
    boolean isAdmitted = bulky.admit(request);
    nowNanos += isAdmitted ? nanos : 0;
    return isAdmitted;
  }
}
