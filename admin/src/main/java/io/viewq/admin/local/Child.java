package io.viewq.admin.local;

import io.viewq.admin.ClusterException;
import io.viewq.admin.Libc;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;

/** A process that never outlives this one, even if this one is killed. */
public final class Child {
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  // A shutdown hook does not run after SIGKILL, but the kernel still closes the watchdog's input.
  private static final String WATCHDOG = "trap '' HUP INT TERM; read -r _ || kill -KILL \"$0\"";

  private final Process process;

  public Child(ProcessBuilder command) throws IOException {
    process = command.start();
    try {
      Process watchdog = shell(WATCHDOG);
      // Left running, it could later kill a stranger that was given the same process id.
      var _ = process.onExit().thenRun(watchdog::destroyForcibly);
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
  }

  long pid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Returns the status of a process that has ended: 128 plus the number, if a signal ended it. */
  int exitStatus() {
    return process.exitValue();
  }

  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  void killWithoutWaiting() {
    process.destroyForcibly();
  }

  /** Sends SIGTERM and returns at once. */
  void terminate() {
    process.destroy();
  }

  boolean awaitExit(Duration limit) throws InterruptedException {
    return process.waitFor(limit);
  }

  void pause() throws IOException {
    signal(SIGSTOP);
  }

  void resume() throws IOException {
    signal(SIGCONT);
  }

  private void signal(int number) throws IOException {
    if (!isAlive() || Libc.KILL.call((int) pid(), number) != 0) {
      throw new ClusterException("could not send signal " + number + " to process " + pid());
    }
  }

  private Process shell(String script) throws IOException {
    return new ProcessBuilder("sh", "-c", script, Long.toString(pid()))
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }

  public Usage usage() throws IOException {
    return Usage.of(process.toHandle());
  }
}
