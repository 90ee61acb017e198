package io.viewq.cli.text;

import java.io.PrintWriter;
import java.util.concurrent.atomic.AtomicBoolean;

/** A warning that is printed if a signal ends the process before this is closed. */
public final class Parting implements AutoCloseable {
  private final AtomicBoolean isDue = new AtomicBoolean(true);

  public Parting(PrintWriter err, String warning) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> printIfDue(err, warning)));
  }

  @Override
  public void close() {
    isDue.set(false);
  }

  private void printIfDue(PrintWriter err, String warning) {
    if (isDue.get()) {
      err.printf("%nviewq: %s%n", Terminal.escape(warning));
    }
  }
}
