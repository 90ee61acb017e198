package io.viewq.admin.text;

import java.io.PrintWriter;
import java.util.concurrent.atomic.AtomicBoolean;

/** Last words, which are said if a signal ends the process before this is closed. */
public final class SignalNotice implements AutoCloseable {
  private final AtomicBoolean isDue = new AtomicBoolean(true);

  public SignalNotice(PrintWriter err, String warning) {
    this(() -> Terminal.complain(err, warning));
  }

  public SignalNotice(Runnable words) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> sayIfDue(words)));
  }

  @Override
  public void close() {
    isDue.set(false);
  }

  private void sayIfDue(Runnable words) {
    if (isDue.get()) {
      words.run();
    }
  }
}
