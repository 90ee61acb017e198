package io.viewq.lab.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.ClusterException;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.Usage;
import io.viewq.lab.load.Verdict;
import io.viewq.lab.measure.Loading;
import io.viewq.lab.measure.Sample;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The parent's side of one {@link Driver}. */
final class DriverProcess {
  private final Process process;
  private final DataInputStream reports;
  private final AtomicLongArray lastDueNanosByWorker;
  private @Nullable FutureTask<Verdict> verdict;

  DriverProcess(Launcher launcher, Order order) throws IOException {
    process =
        launcher.viewq("drive").redirectErrorStream(false).redirectError(Redirect.INHERIT).start();
    reports = new DataInputStream(process.getInputStream());
    lastDueNanosByWorker = new AtomicLongArray(order.assignment().workers());
    tell(Reports.JSON.writeValueAsString(order));
  }

  void awaitConnected() throws IOException {
    try {
      Reports.awaitConnected(reports);
    } catch (EOFException _) {
      throw ended();
    }
  }

  void load() throws IOException {
    tell("load");
  }

  Loading awaitLoaded() throws IOException {
    try {
      return Reports.awaitLoaded(reports);
    } catch (EOFException _) {
      throw ended();
    }
  }

  void begin(Consumer<Sample> observer) throws IOException {
    verdict = new FutureTask<>(() -> Reports.read(reports, observer.andThen(this::note)));
    Thread.ofPlatform().daemon().name("driver-" + process.pid()).start(verdict);
    tell("begin");
  }

  /** A worker's operations are answered in turn, so one that was due later vouches for the rest. */
  boolean hasAnsweredAllDueBefore(long nanos) throws IOException {
    if (verdict == null || verdict.isDone()) {
      throw ended();
    }
    return IntStream.range(0, lastDueNanosByWorker.length())
        .allMatch(worker -> lastDueNanosByWorker.get(worker) >= nanos);
  }

  Usage usage() throws IOException {
    if (!process.isAlive()) {
      throw ended();
    }
    return Usage.of(process.toHandle());
  }

  void abandon() throws IOException {
    tell("abandon");
  }

  void dismiss() throws IOException {
    process.getOutputStream().close();
  }

  /** A driver that never began has nothing to say. */
  Verdict awaitVerdict() throws IOException, InterruptedException {
    try {
      return verdict == null ? Verdict.NONE : verdict.get();
    } catch (ExecutionException _) {
      throw ended();
    }
  }

  void kill() {
    process.destroyForcibly();
  }

  private void note(Sample sample) {
    if (sample.device() < lastDueNanosByWorker.length()) {
      lastDueNanosByWorker.set(sample.device(), sample.dueNanos());
    }
  }

  private void tell(String line) throws IOException {
    process.getOutputStream().write((line + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
  }

  private ClusterException ended() {
    return new ClusterException("the driver in process " + process.pid() + " has stopped");
  }
}
