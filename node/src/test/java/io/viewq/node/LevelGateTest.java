package io.viewq.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.gather.MapCheck;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class LevelGateTest {
  private final List<BooleanSupplier> polls = new ArrayList<>();
  private final List<ErrorCode> refusals = new ArrayList<>();
  private int level = 2;
  private boolean isAnswered;
  private long nowMillis;
  private int passed;
  private final LevelGate gate =
      new LevelGate(() -> level, () -> () -> isAnswered, () -> nowMillis, polls::add);

  @Test
  void aRequestGoesOnOnceTheNodeHearsOfTheRise() {
    send();
    poll();
    assertThat(passed).isZero();

    level = 3;
    isAnswered = true;
    poll();
    send();

    assertThat(passed).isEqualTo(2);
    assertThat(refusals).isEmpty();
    assertThat(polls).isEmpty();
  }

  @Test
  void onlyTheDirectorysWordMakesARefusalFinal() {
    send();
    nowMillis += MapCheck.PATIENCE_MILLIS;
    poll();
    send();
    isAnswered = true;
    poll();

    assertThat(refusals).containsExactly(ErrorCode.NO_QUORUM, ErrorCode.INVALID_REQUEST);
    assertThat(passed).isZero();
  }

  @Test
  void onlySoManyWaitAtOnce() {
    for (int sent = 0; sent <= LevelGate.MOST_WAITING; sent++) {
      send();
    }
    assertThat(refusals).containsOnly(ErrorCode.NO_QUORUM);
    assertThat(polls).hasSize(LevelGate.MOST_WAITING + 1 - refusals.size());

    isAnswered = true;
    poll();
    send();

    assertThat(polls).hasSize(1);
  }

  private void poll() {
    polls.removeIf(it -> !it.getAsBoolean());
  }

  private void send() {
    Caller caller =
        new Caller() {
          @Override
          public void reply(Reply reply) {
            refusals.add(reply.getFailure().getCode());
          }

          @Override
          public boolean isGone() {
            return false;
          }
        };
    gate.pass(3, "locks", caller, () -> passed++);
  }
}
