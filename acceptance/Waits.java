import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAccumulator;

/** The Java devices of waits.py. For each line that it reads, it runs a trial as that describes. */
final class Waits {
  private static final Duration PAUSE = Duration.ofMillis(20);

  public static void main(String[] nodes) {
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      long fromNanos = System.nanoTime() + Long.parseLong(line.split(" ", -1)[0]) * 1_000_000;
      long untilNanos = System.nanoTime() + Long.parseLong(line.split(" ", -1)[1]) * 1_000_000;
      LongAccumulator longestNanos = new LongAccumulator(Math::max, 0);
      try (ExecutorService devices = Executors.newCachedThreadPool()) {
        for (String node : nodes) {
          devices.execute(() -> longestNanos.accumulate(work(node, fromNanos, untilNanos)));
        }
      }
      IO.println(longestNanos.get() / 1e9);
    }
  }

  private static long work(String node, long fromNanos, long untilNanos) {
    long longestNanos = 0;
    try (ViewqClient client = ViewqClient.connect(node)) {
      Session session = client.zone("waits").openSession().run();
      for (long begun = System.nanoTime(); begun < untilNanos; begun = System.nanoTime()) {
        session.claim("q").run();
        longestNanos = Math.max(longestNanos, begun < fromNanos ? 0 : System.nanoTime() - begun);
        Thread.sleep(PAUSE);
      }
    } catch (InterruptedException | RuntimeException e) {
      e.printStackTrace();
      System.exit(1);
    }
    return longestNanos;
  }
}
