package io.viewq.server.loop;

import java.util.function.Consumer;

/** Makes and ends a node's own threads. */
public final class Threads {
  private Threads() {}

  /** Returns an unstarted thread that tells {@code failed} of anything that its body throws. */
  public static Thread create(String name, Runnable body, Consumer<Throwable> failed) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler((_, thrown) -> failed.accept(thrown))
        .unstarted(body);
  }

  /** Waits for a thread to end, through interrupts: what it uses is about to be freed. */
  public static void join(Thread thread) {
    boolean interrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
