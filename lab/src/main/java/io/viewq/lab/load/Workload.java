package io.viewq.lab.load;

import io.viewq.protocol.Limits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a fleet is made of and what its devices do.
 *
 * @param site the zones are named {@code site-1}, {@code site-2} and so on
 * @param queues in each zone, apart from the one for parked devices
 * @param skew the exponent of the Zipf law that deals devices and backlog to zones; 0 is even
 * @param backlog tasks to enqueue before the devices start
 * @param backlogName if there is one, the queues are named for it, and later runs use them again
 */
public record Workload(
    Profile profile,
    String site,
    int devices,
    int zones,
    int queues,
    double skew,
    int payloadBytes,
    long backlog,
    @Nullable String backlogName,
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
    if (backlogName != null) {
      require(
          profile == Profile.WAREHOUSE || profile == Profile.FLOOR,
          "only the warehouse load can reuse a backlog");
      require(backlogName.matches("\\w{1,40}"), "a backlog's name has 1 to 40 letters or digits");
    }
  }

  /** Describes the simple load. */
  public Workload(
      String site,
      int devices,
      int zones,
      int queues,
      double skew,
      int payloadBytes,
      long backlog,
      Mix mix) {
    this(Profile.SIMPLE, site, devices, zones, queues, skew, payloadBytes, backlog, null, mix);
  }

  /** Returns the same work for a fleet of another size. */
  public Workload resized(int newDevices, long newBacklog) {
    return new Workload(
        profile,
        site,
        newDevices,
        Math.min(zones, newDevices),
        queues,
        skew,
        payloadBytes,
        newBacklog,
        backlogName,
        mix);
  }

  /** Says all that decides the backlog's tasks, on which the runs that share it must agree. */
  public String describeBacklog() {
    return "--backlog %d --payload %d --zones %d --queues %d --skew %s --locked %s --site %s"
        .formatted(backlog, payloadBytes, zones, queues, skew, mix.locked(), site);
  }

  /**
   * Gives each zone one device, and deals the other devices and the backlog by the Zipf law, most
   * to the first zone.
   */
  public List<ZoneShare> shares() {
    long[] moreDevices = deal(devices - zones);
    long[] tasks = deal(backlog);
    List<ZoneShare> shares = new ArrayList<>();
    for (int zone = 0; zone < zones; zone++) {
      shares.add(
          new ZoneShare(site + "-" + (zone + 1), 0, 1 + (int) moreDevices[zone], tasks[zone]));
    }
    return shares;
  }

  public Map<String, Integer> devicesByZone() {
    Map<String, Integer> counts = new LinkedHashMap<>();
    shares().forEach(share -> counts.put(share.zone(), share.devices()));
    return counts;
  }

  private long[] deal(long amount) {
    double[] cumulative = new double[zones];
    double total = 0;
    for (int zone = 0; zone < zones; zone++) {
      total += StrictMath.pow(zone + 1, -skew);
      cumulative[zone] = total;
    }
    long[] counts = new long[zones];
    long dealt = 0;
    for (int zone = 0; zone < zones; zone++) {
      counts[zone] = Math.round(cumulative[zone] / total * (double) amount) - dealt;
      dealt += counts[zone];
    }
    return counts;
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }
}
