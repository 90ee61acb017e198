package io.viewq.fleet.load;

import io.viewq.protocol.Limits;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a fleet is made of and what its devices do.
 *
 * @param site the zones are named {@code site-1}, {@code site-2} and so on
 * @param queues in each zone
 * @param skew the exponent of the Zipf law that deals devices and backlog to zones; 0 is even
 * @param backlog tasks to enqueue before the devices start
 */
public record Workload(
    String site,
    int devices,
    int zones,
    int queues,
    double skew,
    int payloadBytes,
    long backlog,
    Mix mix) {
  public static final String DEFAULT_SITE = "fleet";

  private static final int EMPTY_STRING_BYTES = 2;

  /**
   * Shares from 0 to 1.
   *
   * @param locked of tasks, those with a lock
   * @param requeued of claimed tasks, those that are requeued rather than completed
   * @param withNext of completions, those that claim the next task in the same step
   */
  public record Mix(double locked, double requeued, double withNext) {
    public Mix {
      require(locked >= 0 && locked <= 1, "the share of locked tasks must be from 0 to 1");
      require(requeued >= 0 && requeued <= 1, "the share of requeues must be from 0 to 1");
      require(withNext >= 0 && withNext <= 1, "the share with a next claim must be from 0 to 1");
    }
  }

  public Workload {
    require(zones >= 1 && queues >= 1, "there must be at least one zone and one queue");
    require(devices >= zones, "each zone needs a device: use more devices or fewer zones");
    require(skew >= 0, "the skew must not be negative");
    require(backlog >= 0, "the backlog must not be negative");
    require(
        payloadBytes >= EMPTY_STRING_BYTES && payloadBytes <= Limits.PAYLOAD_BYTES,
        "a payload must have from 2 to " + Limits.PAYLOAD_BYTES + " bytes");
  }

  /** Returns the same work for a fleet of another size. */
  public Workload resized(int newDevices, long newBacklog) {
    return new Workload(
        site, newDevices, Math.min(zones, newDevices), queues, skew, payloadBytes, newBacklog, mix);
  }

  /** Gives each zone one device, and deals the rest by the Zipf law, most to the first zone. */
  public Map<String, Integer> devicesByZone() {
    double[] cumulative = new double[zones];
    double total = 0;
    for (int zone = 0; zone < zones; zone++) {
      total += Math.pow(zone + 1, -skew);
      cumulative[zone] = total;
    }
    Map<String, Integer> counts = new LinkedHashMap<>();
    int dealt = 0;
    for (int zone = 0; zone < zones; zone++) {
      int upToHere = (int) Math.round(cumulative[zone] / total * (devices - zones));
      counts.put(site + "-" + (zone + 1), 1 + upToHere - dealt);
      dealt = upToHere;
    }
    return counts;
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }
}
