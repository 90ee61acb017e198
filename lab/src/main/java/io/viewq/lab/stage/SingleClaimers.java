package io.viewq.lab.stage;

import io.viewq.client.ViewqClient;
import io.viewq.lab.driver.Driver;
import io.viewq.lab.link.Answer;
import io.viewq.lab.link.HttpConnector;
import io.viewq.lab.link.Link;
import io.viewq.lab.link.Operation;
import io.viewq.lab.load.Window;
import io.viewq.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;

/**
 * HTTP devices that are all connected to one node, and each claim one task. There are as many tasks
 * as devices, so each device must get one, and no two the same.
 */
public final class SingleClaimers implements AutoCloseable {
  private static final int SESSIONS_AT_A_TIME = 64;

  private record Pen(
      Bulk tasks, Collection<Link> devices, List<CompletableFuture<Answer>> claims) {}

  private final Stage stage;
  private final HttpConnector connector;
  private final List<Pen> pens = new ArrayList<>();

  /** Takes over a connector that has a connection for each device. */
  public SingleClaimers(Stage stage, HttpConnector connector) {
    this.stage = stage;
    this.connector = connector;
  }

  /** Connects so many devices for each zone, and opens their sessions. */
  public void gather(ViewqClient client, Map<String, Integer> devicesByZone)
      throws IOException, InterruptedException {
    Window window = new Window("open the herd's sessions", SESSIONS_AT_A_TIME, Driver.PATIENCE);
    for (Map.Entry<String, Integer> zone : devicesByZone.entrySet()) {
      Bulk tasks = new Bulk(client, zone.getKey(), stage.setup().workload());
      Pen pen = new Pen(tasks, new ConcurrentLinkedQueue<>(), new ArrayList<>());
      pens.add(pen);
      for (int device = 0; device < zone.getValue(); device++) {
        String worker = tasks.queue() + "-" + device;
        window.submit(() -> connector.open(zone.getKey(), worker).thenAccept(pen.devices()::add));
      }
    }
    window.awaitAll();
  }

  /** Enqueues a task for each device, in all zones at once. */
  public void enqueue() throws IOException, InterruptedException {
    List<Future<?>> batches = new ArrayList<>();
    for (Pen pen : pens) {
      for (int left = pen.devices().size(); left > 0; left -= Limits.TASKS_PER_REQUEST) {
        batches.add(pen.tasks().start(Math.min(left, Limits.TASKS_PER_REQUEST), Instant.now()));
      }
    }
    for (Future<?> batch : batches) {
      Stage.await("the herd's tasks", batch);
    }
  }

  /** Has each device send its claim, which may wait that long, and returns at once. */
  public void claim(Duration wait) {
    for (Pen pen : pens) {
      Operation claim =
          new Operation.Claim(List.of(pen.tasks().queue()), wait, /* parked= */ false);
      pen.devices().forEach(device -> pen.claims().add(device.send(claim)));
    }
  }

  /**
   * Has all devices leave their node at the same moment. A killed process would take up to a second
   * to close their sockets, which spreads a herd out.
   */
  public void bolt() {
    connector.leaveFirstNodes();
  }

  public void awaitAnswers() throws IOException, InterruptedException {
    for (Pen pen : pens) {
      for (CompletableFuture<Answer> answer : pen.claims()) {
        Stage.await("the herd's answers", answer);
      }
    }
  }

  /** Call this once all are answered. */
  public void audit() {
    for (Pen pen : pens) {
      long distinct =
          pen.claims().stream()
              .map(CompletableFuture::join)
              .filter(answer -> answer.tookEffect() && answer.tasks().size() == 1)
              .map(answer -> answer.tasks().getFirst().id())
              .distinct()
              .count();
      stage.check(
          distinct == pen.devices().size(),
          "%,d devices of the herd got %,d different tasks"
              .formatted(pen.devices().size(), distinct));
    }
  }

  @Override
  public void close() {
    connector.close();
  }
}
