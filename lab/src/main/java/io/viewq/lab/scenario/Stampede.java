package io.viewq.lab.scenario;

import io.viewq.admin.local.Inspector;
import io.viewq.admin.local.Inspector.ViewChange;
import io.viewq.admin.local.LocalNode;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.lab.link.Access;
import io.viewq.lab.link.HttpConnector;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Groups;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Setup;
import io.viewq.lab.stage.SingleClaimers;
import io.viewq.lab.stage.Stage;
import io.viewq.lab.stage.Trial;
import io.viewq.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A node dies with a fifth of the devices on it. Each at once makes a new connection, and sends a
 * claim over HTTP. The other devices use HTTP too, on the other nodes.
 */
enum Stampede implements Script {
  SPREAD,
  ONE_NODE,
  /** Like {@link #ONE_NODE}, but each device has a standby there, and needs no handshake. */
  STANDBY,
  ONE_GROUP,
  WAITING;

  private static final int HERD = 8_000;

  /** For claims to park, and for the nodes to get over the herd's arrival and its tasks. */
  private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(2);

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    Setup setup = stage.setup();
    LocalNode victim = stage.groups().busiestSequencer();
    int others = setup.workload().devices() - setup.scaled(HERD);
    stage.startFleet(
        survivors(stage),
        setup.workload().resized(others, setup.workload().backlog()),
        new Access(/* http= */ true, others, setup.access().threads()));
    stage.trials(
        trial -> {
          HttpConnector connector = connector(stage, victim);
          try (SingleClaimers herd = new SingleClaimers(stage, connector);
              ViewqClient client = stage.cluster().client()) {
            herd.gather(client, zones(stage));
            prepare(herd);
            if (this == STANDBY) {
              Stage.await("the herd's standbys", Duration.ofMinutes(1), connector::hasAllStandbys);
            }
            stage.gauge("connections, with the herd's").count(stage.inspector().countConnections());
            Thread.sleep(TIME_TO_SETTLE);
            Waits waits = stage.waitsDuring(() -> stampede(stage, herd, trial.harm(victim)));
            stage.gauge("other devices' p99, ms").atMost(100).record(waits.p99Millis());
            herd.audit();
          }
          countFlushes(stage, trial, victim);
        });
  }

  private void prepare(SingleClaimers herd) throws IOException, InterruptedException {
    if (this == WAITING) {
      herd.claim(Duration.ofMillis(Limits.WAIT_MILLIS));
    } else {
      herd.enqueue();
    }
  }

  private void stampede(Stage stage, SingleClaimers herd, LocalNode victim)
      throws IOException, InterruptedException {
    Instant death = Instant.now();
    victim.killWithoutWaiting();
    herd.bolt();
    if (this == WAITING) {
      herd.enqueue();
    } else {
      herd.claim(Duration.ZERO);
    }
    herd.awaitAnswers();
    stage
        .gauge("all answered after, ms")
        .atMost(this == STANDBY ? 450 : stage.cluster().config().isSecure() ? 1_300 : 1_000)
        .count(Duration.between(death, Instant.now()).toMillis());
    Thread.sleep(Duration.between(Instant.now(), death.plus(stage.setup().duration())));
  }

  /** Each device starts on the victim, and has one other node to turn to. */
  private HttpConnector connector(Stage stage, LocalNode victim) throws InterruptedException {
    List<Address> refuges =
        this == ONE_NODE || this == STANDBY ? List.of(emptiestSurvivor(stage)) : survivors(stage);
    List<List<Address>> routes =
        IntStream.range(0, stage.setup().scaled(HERD))
            .mapToObj(device -> List.of(victim.address(), refuges.get(device % refuges.size())))
            .toList();
    // A real herd makes its handshakes on thousands of processors of its own. So this one must
    // neither be the limit, nor take the cores of the nodes and the other devices.
    int threads = 2 * stage.setup().access().threads();
    HttpConnector connector =
        new HttpConnector(
            routes, stage.credentials(), threads, /* keepsStandbys= */ this == STANDBY);
    connector.runAtLowPriority();
    return connector;
  }

  private Map<String, Integer> zones(Stage stage) {
    int devices = stage.setup().scaled(HERD);
    return this == ONE_GROUP
        ? Map.of(stage.groups().zoneIn(stage.groups().busiest()), devices)
        : stage.setup().workload().resized(devices, 0).devicesByZone();
  }

  private static List<Address> survivors(Stage stage) {
    Groups groups = stage.groups();
    return groups.allBut(groups.busiestSequencer()).stream().map(LocalNode::address).toList();
  }

  /** Devices stay where a timeout has sent them, so another may have no files left for a herd. */
  private static Address emptiestSurvivor(Stage stage) throws InterruptedException {
    NavigableMap<Long, Address> byConnections = new TreeMap<>();
    for (Address node : survivors(stage)) {
      byConnections.put(new Inspector(List.of(node), stage.credentials()).countConnections(), node);
    }
    return byConnections.firstEntry().getValue();
  }

  private static void countFlushes(Stage stage, Trial trial, LocalNode victim)
      throws InterruptedException {
    long most = 0;
    long elsewhere = 0;
    for (Map.Entry<Integer, List<ViewChange>> group : trial.views().changes().entrySet()) {
      long flushes = group.getValue().stream().filter(ViewChange::isFlush).count();
      if (stage.groups().sequencerOf(group.getKey()).equals(victim)) {
        most = Math.max(most, flushes);
      } else {
        elsewhere += flushes;
      }
    }
    stage.gauge("most flushes in a group that it sequenced").atMost(1).count(most);
    stage.gauge("takeovers from healthy nodes").atMost(0).count(trial.takeoversFromHealthyNodes());
    stage.gauge("flushes in other groups").atMost(0).count(elsewhere);
  }
}
