package io.viewq.cli.warmup;

import com.sun.management.OperatingSystemMXBean;
import io.viewq.admin.local.Launcher;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a node that started without a cache make one for its next start. No failure harms it. */
public final class BackgroundWarmUp {
  /** The launcher sets it if there is no cache, and the node could use one. */
  private static final String DELAY_PROPERTY = "viewq.warmUpSeconds";

  /** The temporary cluster takes about 2 GiB, which the node must never miss. */
  private static final long LEAST_MEMORY_BYTES = 7L << 30;

  /** Even at the lowest priority, it made a busy node of four cores six times slower at p99. */
  private static final int LEAST_IDLE_CORES = 4;

  private static final double LEAST_IDLE_SHARE = 0.75;

  /** It yields to the node, and is the first to go if memory runs out all the same. */
  private static final List<String> HUMBLY =
      List.of("sh", "-c", "echo 1000 >/proc/self/oom_score_adj; exec nice -n 19 \"$@\"", "sh");

  private static final Logger LOG = LoggerFactory.getLogger(BackgroundWarmUp.class);

  private BackgroundWarmUp() {}

  public static void beginIfAsked() {
    Integer seconds = Integer.getInteger(DELAY_PROPERTY);
    if (seconds != null) {
      Thread.ofPlatform().daemon().name("warm-up").start(() -> run(Duration.ofSeconds(seconds)));
    }
  }

  /**
   * Returns after the first period in which the host had cores to spare.
   *
   * @param busyShare of those cores, since it was last asked
   */
  static void awaitQuiet(Duration period, int cores, DoubleSupplier busyShare)
      throws InterruptedException {
    var _ = busyShare.getAsDouble();
    while (period.isPositive()) {
      Thread.sleep(period);
      double idleShare = 1 - busyShare.getAsDouble();
      if (idleShare >= LEAST_IDLE_SHARE || idleShare * cores >= LEAST_IDLE_CORES) {
        return;
      }
    }
  }

  private static void run(Duration delay) {
    try {
      OperatingSystemMXBean host = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      awaitQuiet(delay, host.getAvailableProcessors(), host::getCpuLoad);
      if (host.getTotalMemorySize() < LEAST_MEMORY_BYTES) {
        LOG.info("this node would start sooner after 'viewq warm-up', which needs 2 GiB of memory");
        return;
      }
      LOG.info(
          "running 'viewq warm-up nodes' in the background, so that the next start is quicker");
      ProcessBuilder command = Launcher.current().viewq("warm-up", "nodes");
      command.command(Stream.concat(HUMBLY.stream(), command.command().stream()).toList());
      // It may outlive the node by some seconds, and then cleans up after itself.
      Process process = command.start();
      String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.waitFor() == 0) {
        LOG.info("{}", said.strip());
      } else {
        LOG.warn("the warm-up failed, which only makes starts slower: {}", said.strip());
      }
    } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
      // The last is also how the JVM says that the system allows no more threads.
      LOG.warn("the warm-up failed, which only makes starts slower: {}", e.toString());
    }
  }
}
