package io.viewq.lab.stage;

import io.viewq.lab.measure.Recorder;
import java.io.IOException;

/** Devices whose waits are judged together. */
public interface Waiters {
  /** Returns what stands before the names of their figures. */
  String label();

  Recorder recorder();

  /** Returns once the recorder has each operation that was due before the given time. */
  void awaitAnswers(long dueNanos) throws IOException, InterruptedException;
}
