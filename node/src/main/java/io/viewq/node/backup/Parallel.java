package io.viewq.node.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Works on a few groups at once. */
public final class Parallel {
  private static final int THREADS = 4;

  /** The work on one group. */
  public interface Job<T> {
    T run(int group) throws IOException, InterruptedException;
  }

  private Parallel() {}

  /** After a failure it begins no more groups, and throws once those under way have ended. */
  public static <T> List<T> map(List<Integer> groups, Job<T> job)
      throws IOException, InterruptedException {
    List<Future<T>> futures = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      groups.forEach(group -> futures.add(threads.submit(() -> job.run(group))));
      try {
        List<T> results = new ArrayList<>();
        for (Future<T> future : futures) {
          results.add(future.get());
        }
        return results;
      } catch (ExecutionException e) {
        if (e.getCause() instanceof IOException failure) {
          throw failure;
        }
        throw e.getCause() instanceof RuntimeException failure
            ? failure
            : new IllegalStateException(e);
      } finally {
        futures.forEach(future -> future.cancel(/* mayInterruptIfRunning= */ false));
      }
    }
  }
}
