package io.viewq.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.Protection;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Helps tests that use real sockets. Time limits here only keep a failing test from hanging. */
public final class TestClusters {
  public static final int LIMIT_SECONDS = 60;

  private static final SecureRandom RANDOM = new SecureRandom();

  private TestClusters() {}

  /** Returns a cluster on loopback addresses of its own, so that test runs can overlap. */
  public static ClusterConfig cluster(int nodes, int groups, int replicas) {
    return cluster(nodes, groups, replicas, Protection.LOOPBACK);
  }

  public static ClusterConfig cluster(int nodes, int groups, int replicas, Protection protection) {
    String host = "127.%d.%%d.%%d".formatted(1 + RANDOM.nextInt(250));
    int subnet = RANDOM.nextInt(230);
    List<Address> addresses =
        IntStream.range(0, nodes)
            .mapToObj(n -> new Address(host.formatted(subnet + n / 250, 1 + n % 250), 17_400))
            .toList();
    Duration window = Duration.ofMinutes(10);
    return new ClusterConfig(
        RANDOM.nextLong(), addresses, groups, replicas, window, window, protection);
  }

  public static ClusterConfig withOrigin(ClusterConfig cluster, Origin origin) {
    return new ClusterConfig(
        cluster.id(),
        cluster.nodes(),
        cluster.groups(),
        cluster.replicas(),
        cluster.retryWindow(),
        cluster.keepFinished(),
        cluster.protection(),
        origin);
  }

  public static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T next = queue.poll(LIMIT_SECONDS, SECONDS);
    assertThat(next).as("the next event").isNotNull();
    return next;
  }

  public static void await(String what, BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - startNanos)
          .as("waiting for " + what)
          .isLessThan(SECONDS.toNanos(LIMIT_SECONDS));
      Thread.sleep(5);
    }
  }
}
