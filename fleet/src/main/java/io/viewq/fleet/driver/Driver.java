package io.viewq.fleet.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.viewq.fleet.driver.Reports.Answered;
import io.viewq.fleet.link.Connector;
import io.viewq.fleet.load.Exchange;
import io.viewq.fleet.load.Fleet;
import io.viewq.fleet.load.Workload;
import io.viewq.fleet.measure.Sample;
import io.viewq.protocol.Zones;
import io.viewq.server.config.Address;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** The child's side: runs an {@link Order} until its input closes, and reports every answer. */
public final class Driver {
  /** How long an answer may take before it counts as missing. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration BATCH = Duration.ofMillis(1);
  private static final Duration REPORT_EVERY = Duration.ofMillis(20);
  // Beyond it the devices wait for the parent, which then shows in their waits.
  private static final int UNREPORTED_ANSWERS = 1 << 20;

  private final BlockingQueue<Answered> unreported = new ArrayBlockingQueue<>(UNREPORTED_ANSWERS);
  private final Map<String, Integer> groupsByZone = new HashMap<>();
  private final Order order;
  private final DataOutputStream out;

  private Driver(Order order, OutputStream out) {
    this.order = order;
    this.out = new DataOutputStream(new BufferedOutputStream(out));
    for (String zone : order.workload().devicesByZone().keySet()) {
      groupsByZone.put(zone, Zones.groupOf(zone, order.groups()));
    }
  }

  public static void run(InputStream in, OutputStream out)
      throws IOException, InterruptedException {
    BufferedReader orders = new BufferedReader(new InputStreamReader(in, UTF_8));
    Order order = Reports.JSON.readValue(orders.readLine(), Order.class);
    Callable<Integer> untilClosed = orders::read;
    Thread dismissal = Thread.ofVirtual().start(new FutureTask<>(untilClosed));
    new Driver(order, out).driveUntil(dismissal);
  }

  private void driveUntil(Thread dismissal) throws IOException, InterruptedException {
    List<Address> nodes = order.nodes().stream().map(Address::parse).toList();
    Workload workload = order.workload();
    try (Connector connector =
        order.access().connect(nodes, order.credentials().load(), workload.devices())) {
      Fleet fleet = new Fleet(workload, connector, PATIENCE);
      Reports.begin(out);
      Fleet.Load load = fleet.offer(order.rate(), BATCH, this::note);
      while (!dismissal.join(REPORT_EVERY)) {
        report();
      }
      load.stop();
      report();
      Reports.end(out, fleet.audit());
    }
  }

  private void note(Exchange exchange) {
    Sample sample =
        new Sample(
            requireNonNull(groupsByZone.get(exchange.zone())),
            exchange.operation().verb(),
            exchange.dueNanos(),
            exchange.answeredNanos());
    try {
      unreported.put(new Answered(exchange.device(), sample));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void report() throws IOException {
    for (int left = unreported.size(); left > 0; left--) {
      Reports.write(out, unreported.remove());
    }
    out.flush();
  }
}
