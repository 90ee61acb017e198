package io.viewq.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.bench.load.ClosedLoop;
import io.viewq.bench.load.Payloads;
import io.viewq.bench.load.Queues;
import io.viewq.bench.load.Result;
import io.viewq.bench.load.Timing;
import io.viewq.bench.systems.Contender;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

final class CompareTest {
  private static final Result RIVAL = new Result(100, 200, 1, 10, 0, 0);
  private static final Result JUST_ENOUGH = new Result(500, 50, 1, 5, 0, 0);
  private static final List<Contender> RIVALS =
      List.of(Contender.NATS, Contender.RABBITMQ, Contender.JGROUPS);

  @Test
  void passesOnlyWhenEveryTargetIsMetWithoutAMistake() {
    assertThat(passes(JUST_ENOUGH, RIVALS)).isTrue();

    assertThat(passes(new Result(499, 50, 1, 5, 0, 0), RIVALS)).isFalse();
    assertThat(passes(new Result(500, 51, 1, 5, 0, 0), RIVALS)).isFalse();
    assertThat(passes(new Result(500, 50, 1, 5.1, 0, 0), RIVALS)).isFalse();
    assertThat(passes(new Result(500, 50, 1, 5, 1, 0), RIVALS)).isFalse();
    assertThat(passes(new Result(500, 50, 1, 5, 0, 1), RIVALS)).isFalse();
  }

  @Test
  void failsIfARivalWasLeftOut() {
    assertThat(passes(JUST_ENOUGH, List.of(Contender.NATS, Contender.RABBITMQ))).isFalse();
  }

  @Test
  void aPayloadCarriesItsNumber() {
    assertThat(Payloads.of(77)).hasSize(128);
    assertThat(Payloads.taskOf(Payloads.of(77))).isEqualTo(77);
  }

  @Test
  void noticesATaskThatIsGivenOutTwice() throws Exception {
    Result result = ClosedLoop.run(new Forgetful(), 1, 1, new Timing(Duration.ZERO, Duration.ZERO));

    assertThat(result.wrongClaims()).isPositive();
  }

  private static boolean passes(Result viewq, List<Contender> rivals) {
    Scoreboard scoreboard = new Scoreboard();
    for (Workload workload : Workload.values()) {
      scoreboard.add(workload, Contender.VIEWQ, viewq);
      rivals.forEach(rival -> scoreboard.add(workload, rival, RIVAL));
    }
    return scoreboard.meetsAllTargets();
  }

  /** Gives out its first task for ever, and holds the measurement up until it has done so twice. */
  private static final class Forgetful implements Queues, Queues.Session {
    private final CountDownLatch completions = new CountDownLatch(2);

    @Override
    public Session open(int queue, int connection) {
      return this;
    }

    @Override
    public void enqueue(long task) {}

    @Override
    public long claim() {
      return 0;
    }

    @Override
    public void complete() {
      completions.countDown();
    }

    @Override
    public Duration serverCpu() {
      while (completions.getCount() > 0) {
        Thread.onSpinWait();
      }
      return Duration.ZERO;
    }

    @Override
    public void close() {}
  }
}
