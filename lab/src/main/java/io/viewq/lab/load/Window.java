package io.viewq.lab.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.viewq.admin.ClusterException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the many requests that set up or audit a fleet, a bounded number at a time. */
public final class Window {
  private final String purpose;
  private final int size;
  private final Duration patience;
  private final Semaphore free;
  private volatile @Nullable Throwable failure;

  public Window(String purpose, int size, Duration patience) {
    this.purpose = purpose;
    this.size = size;
    this.patience = patience;
    free = new Semaphore(size);
  }

  public void submit(Supplier<CompletableFuture<?>> request)
      throws IOException, InterruptedException {
    acquire();
    var _ =
        request
            .get()
            .whenComplete(
                (_, thrown) -> {
                  if (thrown != null) {
                    failure = thrown;
                  }
                  free.release();
                });
  }

  /** Its patience is for each answer, since many fleets may share a slow group. */
  public void awaitAll() throws IOException, InterruptedException {
    for (int i = 0; i < size; i++) {
      acquire();
    }
  }

  private void acquire() throws IOException, InterruptedException {
    if (!free.tryAcquire(patience.toNanos(), NANOSECONDS)) {
      throw new ClusterException(
          "could not %s: the cluster gave no answer in %d s"
              .formatted(purpose, patience.toSeconds()));
    }
    Throwable thrown = failure;
    if (thrown != null) {
      throw new ClusterException("could not " + purpose + ": " + thrown.getMessage(), thrown);
    }
  }
}
