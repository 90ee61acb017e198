package io.viewq.lab.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.viewq.lab.link.Operation.Verb;
import org.junit.jupiter.api.Test;

class RecorderTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aWatchTakesWhatWasUnansweredAtAnyTimeInItHoweverLateTheAnswer() {
    Recorder recorder = new Recorder();
    long before = System.nanoTime() - SECOND;
    Recorder.Watch watch = recorder.watch(sample -> sample.group() == 1);
    long end = watch.stop();

    recorder.accept(claim(1, before, end));
    recorder.accept(claim(1, end - 1, end + 1_000 * SECOND));
    recorder.accept(claim(1, before - SECOND, before));
    recorder.accept(claim(1, end, end + SECOND));
    recorder.accept(claim(2, before, end));

    Figures.Waits waits = watch.close();
    assertThat(waits.count()).isEqualTo(2);
    assertThat(waits.longestMillis()).isCloseTo(1e6, within(1e3));
  }

  private static Sample claim(int group, long dueNanos, long answeredNanos) {
    return new Sample(0, group, 0, Verb.CLAIM, false, false, dueNanos, answeredNanos);
  }
}
