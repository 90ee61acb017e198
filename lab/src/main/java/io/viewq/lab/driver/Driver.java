package io.viewq.lab.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.lab.load.Verdict;
import io.viewq.lab.measure.Sample;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;

/**
 * The child's side. It reads an {@link Order} and connects. After another line it loads the
 * backlog, and after a third it works, and reports every answer, until its input closes. A fourth
 * line ends it at once, without the audit.
 */
public final class Driver {
  /** How long an answer may take before it counts as missing. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration BATCH = Duration.ofMillis(1);
  private static final Duration REPORT_EVERY = Duration.ofMillis(20);
  // Beyond it the devices wait for the parent, which then shows in their waits.
  private static final int UNREPORTED_ANSWERS = 1 << 20;

  private final BlockingQueue<Sample> unreported = new ArrayBlockingQueue<>(UNREPORTED_ANSWERS);
  private final BufferedReader in;
  private final DataOutputStream out;

  private Driver(InputStream in, OutputStream out) {
    this.in = new BufferedReader(new InputStreamReader(in, UTF_8));
    this.out = new DataOutputStream(new BufferedOutputStream(out));
  }

  public static void run(InputStream in, OutputStream out)
      throws IOException, InterruptedException {
    try (InProcess workforce = new InProcess(BATCH)) {
      new Driver(in, out).drive(workforce);
    }
  }

  private void drive(InProcess workforce) throws IOException, InterruptedException {
    workforce.connect(Reports.JSON.readValue(in.readLine(), Order.class));
    Reports.connected(out);
    if (in.readLine() == null) {
      return;
    }
    Reports.loaded(out, workforce.load());
    if (in.readLine() == null) {
      return;
    }
    FutureTask<Boolean> isAbandoned = new FutureTask<>(() -> in.read() >= 0);
    Thread dismissal = Thread.ofVirtual().start(isAbandoned);
    workforce.begin(this::note);
    while (!dismissal.join(REPORT_EVERY)) {
      report();
    }
    Verdict verdict = isAbandoned.resultNow() ? workforce.verdictSoFar() : workforce.stop();
    report();
    Reports.end(out, verdict);
  }

  private void note(Sample sample) {
    try {
      unreported.put(sample);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void report() throws IOException {
    List<Sample> samples = new ArrayList<>();
    unreported.drainTo(samples);
    for (Sample sample : samples) {
      Reports.write(out, sample);
    }
    out.flush();
  }
}
