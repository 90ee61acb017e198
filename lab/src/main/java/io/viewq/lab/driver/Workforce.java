package io.viewq.lab.driver;

import io.viewq.admin.local.Usage;
import io.viewq.lab.load.Assignment;
import io.viewq.lab.load.Verdict;
import io.viewq.lab.measure.Loading;
import io.viewq.lab.measure.Sample;
import java.io.IOException;
import java.util.function.Consumer;

/** Carries out an {@link Order}, in this process or in others. Call the steps in this order. */
public interface Workforce extends AutoCloseable {
  /** Opens the sessions. */
  void connect(Order order) throws IOException, InterruptedException;

  /** Waits for the backlog, however large, and fails if the cluster stalls. */
  Loading load() throws IOException, InterruptedException;

  /** Takes the first two steps, and says so. */
  default Loading prepare(Order order, Consumer<String> progress)
      throws IOException, InterruptedException {
    Assignment assignment = order.assignment();
    progress.accept("Opening %,d sessions".formatted(assignment.devices()));
    connect(order);
    progress.accept(
        "Enqueueing %,d tasks%s"
            .formatted(
                assignment.backlog(),
                assignment.workload().backlogName() == null ? "" : ", unless an earlier run has"));
    return load();
  }

  /** Starts the devices. The observer is called on several threads at once. */
  void begin(Consumer<Sample> observer) throws IOException;

  /** Returns what the processes that run the devices have used. */
  Usage usage() throws IOException;

  /** Ends the load, and returns what the checks found. */
  Verdict stop() throws IOException, InterruptedException;

  @Override
  void close();
}
