package io.viewq.lab.scenario;

import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.TwoSites;
import io.viewq.cluster.config.Address;
import io.viewq.lab.cluster.MemoryDisks;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.util.List;

/**
 * In each trial a site switches to its standby and back, while its fleet works on with the same
 * sessions and tokens. The fleet's checks show that nothing is lost.
 */
enum StandbySwitch implements Script {
  /** The devices reach both sites directly, and only the nodes use the uplink. */
  NEAR_DEVICES,
  /** The devices stay at the site, and so share the uplink while it serves elsewhere. */
  FAR_DEVICES;

  /** An uplink carries the requests and handshakes of only this part of the usual fleet. */
  static final int FAR_SHARE = 5;

  private static final int LONGEST_WAIT_MILLIS = 1_500;

  @Override
  public void prepare(LocalCluster cluster, PrivateNetwork network, MemoryDisks disks)
      throws IOException, InterruptedException {
    SiteWithStandby.join(cluster, network, hostsBesides());
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    SiteWithStandby site = new SiteWithStandby(stage);
    site.startWithCurrentStandby(hostsBesides());
    for (int trial = 0; trial < stage.setup().trials(); trial++) {
      stage.markTrial(System.currentTimeMillis());
      measure(site, "away", TwoSites.HEAD_OFFICE);
      measure(site, "home", site.name());
    }
  }

  private List<Address> hostsBesides() {
    return this == FAR_DEVICES ? List.of(new Address(PrivateNetwork.CLIENTS, 7400)) : List.of();
  }

  /** The waits go on for the duration after the command, while the last devices follow. */
  private static void measure(SiteWithStandby site, String way, String place)
      throws IOException, InterruptedException {
    Stage stage = site.stage();
    Waits waits =
        stage.waitsDuring(
            () -> {
              long startNanos = System.nanoTime();
              var _ = site.viewq("standby", "switch", site.name(), "--to", place);
              stage
                  .gauge(way + ": the command, s")
                  .record(SiteWithStandby.secondsSince(startNanos));
              long endNanos = System.nanoTime();
              site.awaitCurrent();
              stage
                  .gauge(way + ": until the standby is current, s")
                  .record(SiteWithStandby.secondsSince(endNanos));
              Thread.sleep(stage.setup().duration());
            });
    stage.gauge(way + ": p99, ms").record(waits.p99Millis());
    stage
        .gauge(way + ": longest wait, ms")
        .atMost(LONGEST_WAIT_MILLIS)
        .record(waits.longestMillis());
  }
}
