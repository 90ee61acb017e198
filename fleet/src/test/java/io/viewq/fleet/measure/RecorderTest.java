package io.viewq.fleet.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.viewq.fleet.link.Operation.Verb;
import org.junit.jupiter.api.Test;

class RecorderTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aWatchTakesWhatWasUnansweredAtAnyTimeInItHoweverLateTheAnswer() {
    Recorder recorder = new Recorder();
    long before = System.nanoTime() - SECOND;
    Recorder.Watch watch = recorder.watch(sample -> sample.group() == 1);
    long end = watch.stop();

    recorder.accept(new Sample(1, Verb.CLAIM, before, end));
    recorder.accept(new Sample(1, Verb.CLAIM, end - 1, end + 1_000 * SECOND));
    recorder.accept(new Sample(1, Verb.CLAIM, before - SECOND, before));
    recorder.accept(new Sample(1, Verb.CLAIM, end, end + SECOND));
    recorder.accept(new Sample(2, Verb.CLAIM, before, end));

    Figures.Waits waits = watch.close();
    assertThat(waits.count()).isEqualTo(2);
    assertThat(waits.longestMillis()).isCloseTo(1e6, within(1e3));
  }
}
