package io.viewq.client.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimedTask;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Claims tasks, runs a handler for each, keeps their leases, and reports their outcomes. */
public final class Worker {
  /** Carries out one task, on a thread of its own. */
  @FunctionalInterface
  public interface Handler {
    /** Returns the task's result as JSON text, or null. If it throws, the task is requeued. */
    @Nullable String handle(Job job) throws Exception;
  }

  private final WorkerLoop loop;
  private final Thread thread;

  private Worker(Plan plan) {
    loop = new WorkerLoop(plan);
    thread = new Thread(loop::run, "viewq-worker " + plan.name);
    thread.setDaemon(true);
  }

  /**
   * Begins a worker's settings.
   *
   * @param name the device's stable name, which only one process may have at a time
   * @param queues it claims from the first that has a task
   */
  public static Builder builder(Zone zone, String name, List<String> queues, Handler handler) {
    return new Builder(zone, name, queues, handler);
  }

  /**
   * Works until {@link #stop}. An interrupt stops it with no grace. A worker runs only once.
   *
   * @throws ViewqException if another process has taken its name, its token or settings are
   *     refused, or the client was closed. Its handlers have been told that their tasks are lost.
   */
  public void run() throws InterruptedException {
    thread.start();
    try {
      loop.returned.await();
    } catch (InterruptedException e) {
      stop(Duration.ZERO);
      throw e;
    }
    RuntimeException failure = loop.failure;
    if (failure != null) {
      throw failure;
    }
  }

  /**
   * Claims no more, gives back unstarted tasks, and after the grace tells handlers to stop. It
   * waits up to 2 s past the grace, unless a handler or {@code onCompleted} calls it, or it is
   * interrupted.
   *
   * @return whether all handlers have ended and been reported
   */
  public boolean stop(Duration grace) {
    long graceMillis = LeaseClock.millisOf(grace);
    loop.stop(graceMillis);
    if (thread.getState() == Thread.State.NEW) {
      return true;
    }
    try {
      if (!loop.isInHandler() && !thread.equals(Thread.currentThread())) {
        loop.returned.await(graceMillis + WorkerLoop.STOP_PATIENCE_MILLIS, MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return loop.hasEnded && !loop.hasLeftTasks && loop.failure == null;
  }

  /** A worker's settings. */
  public static final class Builder {
    final Zone zone;
    final String name;
    final Handler handler;
    final Claim.Builder claim = Claim.newBuilder();
    int concurrency = 1;
    long heartbeatMillis = 2_000;
    int maxResumes = 3;
    @Nullable Path lockDirectory = DeviceLock.defaultDirectory();
    String serial = "";
    Consumer<ClaimedTask> onCompleted = task -> {};

    private Builder(Zone zone, String name, List<String> queues, Handler handler) {
      require(
          !name.isEmpty() && !queues.isEmpty(), "a worker needs a name, and at least one queue");
      this.zone = zone;
      this.name = name;
      this.handler = handler;
      claim.addAllQueues(queues);
    }

    /** Sets how many handlers run at once. The default is 1. */
    public Builder concurrency(int handlers) {
      require(handlers >= 1 && handlers <= 1_000, "concurrency is from 1 to 1000");
      concurrency = handlers;
      return this;
    }

    /** With {@code PRIORITY}, it claims the most urgent task of all the queues. */
    public Builder order(ClaimOrder order) {
      claim.setOrder(order);
      return this;
    }

    /**
     * Sets the lease of each claim and renewal, which a successor without proof waits out. The
     * default is the queue's.
     */
    public Builder lease(Duration lease) {
      long millis = LeaseClock.millisOf(lease);
      require(millis > 0, "the lease must be at least 1 ms");
      claim.setLeaseMs(millis);
      return this;
    }

    /** Sets the longest time between renewals, which bring word of a cancel or a loss: 2 s. */
    public Builder heartbeat(Duration interval) {
      long millis = LeaseClock.millisOf(interval);
      require(millis > 0, "the heartbeat must be at least 1 ms");
      heartbeatMillis = millis;
      return this;
    }

    /** Has a task requeued if it is still held after more restarts. The default is 3. */
    public Builder maxResumes(int restarts) {
      require(restarts >= 0, "maxResumes must be at least 0");
      maxResumes = restarts;
      return this;
    }

    /**
     * Sets where the worker keeps the file whose lock lets it resume at once after its program's
     * restart. The default is {@code ~/.local/state/viewq}. With null it always waits out a lease.
     */
    public Builder lockDirectory(@Nullable Path directory) {
      lockDirectory = directory;
      return this;
    }

    /**
     * Lets the worker resume at once after the device's reboot too. Read the number from the
     * hardware: if a copied disk brings it to a second device, both may move for one task.
     */
    public Builder serial(String ofHardware) {
      serial = ofHardware;
      return this;
    }

    /** Sets who hears that the cluster has confirmed a completion. It must be quick. */
    public Builder onCompleted(Consumer<ClaimedTask> listener) {
      onCompleted = listener;
      return this;
    }

    /** Returns a worker that has started nothing yet. */
    public Worker build() {
      return new Worker(new Plan(this));
    }

    private static void require(boolean condition, String message) {
      if (!condition) {
        throw new IllegalArgumentException(message);
      }
    }
  }
}
