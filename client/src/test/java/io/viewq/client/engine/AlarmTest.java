package io.viewq.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.io.EventLoop;
import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AlarmTest {
  @Test
  void anAlarmThatWasBroughtForwardLeavesNoTimerBehind() throws Exception {
    EventLoop loop = EventLoop.start("test");
    CompletableFuture<Boolean> rang = new CompletableFuture<>();
    CompletableFuture<WeakReference<Alarm>> made = new CompletableFuture<>();
    loop.execute(
        () -> {
          Alarm alarm = new Alarm(loop, () -> rang.complete(true));
          alarm.ringBy(EventLoop.now() + 3_600_000);
          alarm.ringNow();
          made.complete(new WeakReference<>(alarm));
        });
    rang.get();

    for (int tries = 0; tries < 100 && !made.get().refersTo(null); tries++) {
      System.gc();
      Thread.sleep(20);
    }

    assertThat(made.get().get()).isNull();
    loop.stop();
  }
}
