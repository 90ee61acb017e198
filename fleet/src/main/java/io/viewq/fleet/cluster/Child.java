package io.viewq.fleet.cluster;

import io.viewq.fleet.FleetException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;

/** A process that never outlives this one, even if this one is killed. */
public final class Child {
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

  /** One shell does it all, since starting a second would lengthen the pause. */
  void pauseFor(Duration length) throws IOException, InterruptedException {
    String script = "kill -STOP \"$0\" && sleep " + length.toMillis() / 1e3 + "; kill -CONT \"$0\"";
    if (!isAlive() || shell(script).waitFor() != 0) {
      throw new FleetException("could not pause process " + pid());
    }
  }

  /** Sends SIGTERM and returns at once. */
  void terminate() {
    process.destroy();
  }

  boolean awaitExit(Duration limit) throws InterruptedException {
    return process.waitFor(limit);
  }

  void signal(String name) throws IOException, InterruptedException {
    if (!isAlive() || shell("kill -" + name + " \"$0\"").waitFor() != 0) {
      throw new FleetException("could not send SIG" + name + " to process " + pid());
    }
  }

  public Usage usage() throws IOException {
    return Usage.of(process.toHandle());
  }

  private Process shell(String script) throws IOException {
    return new ProcessBuilder("sh", "-c", script, Long.toString(pid()))
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }
}
