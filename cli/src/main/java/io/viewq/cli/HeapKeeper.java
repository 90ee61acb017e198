package io.viewq.cli;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Keeps a node's heap at its {@link HeapTarget}, and the memory for that at hand. */
final class HeapKeeper implements Runnable {
  /** The rest of the heap is for bursts, such as a failover's. */
  private static final double HEAP_SHARE = 0.75;

  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final long mostClaimedBytes;

  /** It claims no more memory ahead of need than that. */
  HeapKeeper(long mostClaimedBytes) {
    this.mostClaimedBytes = mostClaimedBytes;
  }

  @Override
  public void run() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    HeapTarget target =
        new HeapTarget((long) (HEAP_SHARE * (double) Runtime.getRuntime().maxMemory()));
    long allocatedBytes = threads.getTotalThreadAllocatedBytes();
    long aimedBytes = 0;
    long claimedBytes = 0;
    while (true) {
      long before = allocatedBytes;
      allocatedBytes = threads.getTotalThreadAllocatedBytes();
      long targetBytes = target.next(liveBytes(), allocatedBytes - before);
      if (targetBytes > aimedBytes) {
        aimedBytes = targetBytes;
        long limitBytes = Heap.aimAt(targetBytes);
        long neededBytes = Math.min((long) ((double) limitBytes / HEAP_SHARE), mostClaimedBytes);
        if (neededBytes > claimedBytes) {
          HeapFile.claimMemory(claimedBytes, neededBytes);
          claimedBytes = neededBytes;
        }
      }
      LockSupport.parkNanos(PERIOD.toNanos());
    }
  }

  /**
   * Only the old generation counts: what a collection leaves of the young is mostly new garbage.
   */
  private static long liveBytes() {
    long bytes = 0;
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      MemoryUsage left = pool.getCollectionUsage();
      if (left != null && pool.getName().contains("Old")) {
        bytes += left.getUsed();
      }
    }
    return bytes;
  }
}
