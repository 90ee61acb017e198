package io.viewq.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/** Tunes the collector where the launcher cannot, since that does not know the heap's size. */
public final class Heap {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";

  private Heap() {}

  /**
   * Returns the initial heap that the JVM would have had, unless the user has given {@code -Xms}.
   * The launcher asks for a tiny one instead, because ZGC fills all of it before any code runs.
   */
  static long deferredBytes() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (jvm.getVMOption("MinHeapSize").getOrigin() == VMOption.Origin.VM_CREATION) {
      return 0;
    }
    double percentage = Double.parseDouble(jvm.getVMOption("InitialRAMPercentage").getValue());
    return (long) (percentage / 100 * Double.parseDouble(jvm.getVMOption("MaxRAM").getValue()));
  }

  /**
   * Has ZGC aim to stay within a share of the heap, unless the user has given a size. Left alone,
   * it collects just in time for the usual rate of allocation, and a failover's burst then stalls
   * every thread until it has finished.
   */
  public static void aimFor(double share) {
    var _ = aimAt((long) (share * (double) Runtime.getRuntime().maxMemory()));
  }

  /** Like {@link #aimFor}, in bytes. Returns the limit that now holds, which may be the user's. */
  static long aimAt(long bytes) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (jvm.getVMOption(SOFT_LIMIT).getOrigin() != VMOption.Origin.VM_CREATION) {
      jvm.setVMOption(SOFT_LIMIT, Long.toString(bytes));
    }
    return Long.parseLong(jvm.getVMOption(SOFT_LIMIT).getValue());
  }
}
