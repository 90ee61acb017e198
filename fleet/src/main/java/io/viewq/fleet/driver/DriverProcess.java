package io.viewq.fleet.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.fleet.FleetException;
import io.viewq.fleet.cluster.Launcher;
import io.viewq.fleet.load.Verdict;
import io.viewq.fleet.measure.Sample;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The parent's side of one {@link Driver}. */
final class DriverProcess {
  private final Process process;
  private final AtomicLongArray lastDueNanosByDevice;
  private final FutureTask<Verdict> verdict;
  private volatile boolean hasBegun;

  DriverProcess(Launcher launcher, Order order, Consumer<Sample> observer) throws IOException {
    process =
        launcher.viewq("drive").redirectErrorStream(false).redirectError(Redirect.INHERIT).start();
    process
        .getOutputStream()
        .write((Reports.JSON.writeValueAsString(order) + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
    lastDueNanosByDevice = new AtomicLongArray(order.workload().devices());
    verdict = new FutureTask<>(() -> listen(observer));
    Thread.ofPlatform().daemon().name("driver-" + process.pid()).start(verdict);
  }

  boolean isPreparing() {
    return !hasBegun && !verdict.isDone();
  }

  /** A device's operations are answered in turn, so one that was due later vouches for the rest. */
  boolean hasAnsweredAllDueBefore(long nanos) throws IOException {
    if (verdict.isDone()) {
      throw ended();
    }
    return IntStream.range(0, lastDueNanosByDevice.length())
        .allMatch(device -> lastDueNanosByDevice.get(device) >= nanos);
  }

  void dismiss() throws IOException {
    process.getOutputStream().close();
  }

  Verdict awaitVerdict() throws IOException, InterruptedException {
    try {
      return verdict.get();
    } catch (ExecutionException _) {
      throw ended();
    }
  }

  void kill() {
    process.destroyForcibly();
  }

  private Verdict listen(Consumer<Sample> observer) throws IOException {
    DataInputStream reports = new DataInputStream(process.getInputStream());
    Reports.awaitBeginning(reports);
    hasBegun = true;
    return Reports.read(
        reports,
        answered -> {
          observer.accept(answered.sample());
          lastDueNanosByDevice.set(answered.device(), answered.sample().dueNanos());
        });
  }

  private FleetException ended() {
    return new FleetException("the driver in process " + process.pid() + " has stopped");
  }
}
