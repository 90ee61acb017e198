package io.viewq.bench.wide;

import io.viewq.client.Session;
import io.viewq.protocol.Limits;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Idle devices whose claims wait on one queue. The encore wakes some singly, and then all. */
final class Waiters implements Shape.Encore {
  private static final String QUEUE = "idle";
  private static final int WOKEN_SINGLY = 100;

  private final Plot plot;
  private final int count;
  private final Semaphore woken = new Semaphore(0);
  private final Set<String> claimed = ConcurrentHashMap.newKeySet();

  Waiters(Plot plot, int count) {
    this.plot = plot;
    this.count = count;
    Pipeline opening = new Pipeline(1_024);
    for (int i = 0; i < count; i++) {
      opening.add(plot.zone().openSession("idle-" + i).start().thenAccept(this::await));
    }
    opening.finish();
  }

  @Override
  public void play(Timings timings) throws InterruptedException {
    int singly = Math.min(WOKEN_SINGLY, count / 2);
    for (int i = 0; i < singly; i++) {
      wake(1, "wake one idler", timings);
    }
    wake(count - singly, "wake all idlers", timings);
    WrongAnswer.unless(claimed.size() == count, "each waiter gets a task of its own");
  }

  private void wake(int waiters, String verb, Timings timings) throws InterruptedException {
    long startNanos = System.nanoTime();
    plot.fill(QUEUE, waiters, _ -> Plot.task());
    WrongAnswer.unless(
        woken.tryAcquire(waiters, Site.PATIENCE.toSeconds(), TimeUnit.SECONDS),
        "each task wakes a waiter");
    timings.add(verb, startNanos);
  }

  private void await(Session session) {
    var _ =
        session
            .claim(Duration.ofMillis(Limits.WAIT_MILLIS), QUEUE)
            .start()
            .thenAccept(
                tasks -> {
                  if (tasks.isEmpty()) {
                    await(session);
                  } else {
                    claimed.add(tasks.getFirst().getId());
                    woken.release();
                  }
                });
  }
}
