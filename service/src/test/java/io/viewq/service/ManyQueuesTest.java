package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One zone has a queue and a session for each of many orders. No change of the group's zones may
 * read them all. Replica {@code c} caches nothing, so its look-ups count the rows that are visited.
 */
class ManyQueuesTest extends GroupScenario {
  /** It is too long for the index of all queues to keep apart from its neighbour. */
  private static final String CROWDED = "wh02-cold-store-north";

  private static final String NEIGHBOUR = "wh02-cold-store-south";
  private static final int QUEUES = 6_000;

  private final FakeZoneSource directory = new FakeZoneSource();

  @BeforeEach
  void fillTheZone() {
    group.nodes.forEach(node -> node.dispatcher.setZoneSource(directory));
    a.dispatcher.setLevelSource(() -> 3);
    group.pass(Dispatcher.TICK_MILLIS);
    c.hearing = false;
    for (int order = 0; order < QUEUES; order++) {
      enqueue(CROWDED, order);
    }
    enqueue(NEIGHBOUR, 0);
    a.send(manager.enqueue("x"));
    c.rebuildFrom(b).join();
  }

  @Test
  void neitherASplitNorAStartVisitsThemAndTheirTotalsAreFoundInTime() {
    long bytesOfAll = c.store.finishingBytes;

    FakeGroup child = split();

    assertThat(c.store.visits).isLessThan(QUEUES);
    assertThat(child.c.store.visits).isLessThan(QUEUES);
    child.c.dispatcher.writeBack();
    child.c.store.visits = 0;
    child.c.restart();
    assertThat(child.c.store.visits).isLessThan(QUEUES);

    child.a.sending = false;
    child.pass(5_000);
    assertThat(child.c.store.finishingBytes).isBetween(1L, 2 * bytesOfAll / QUEUES);
    assertThat(child.c.storedTasks()).isGreaterThan(QUEUES / 2);
  }

  @Test
  void aNewSiteLeavesBothZonesHereWithoutVisitingThem() {
    c.store.visits = 0;
    directory.wanted =
        new ZoneSet(
            "", 0, 1, Set.of(), Map.of("wh02", new ZoneHandover(5, ZoneHandover.State.ASKED)));
    group.pass(2 * Dispatcher.TICK_MILLIS);

    assertThat(directory.reports.get("wh02").kept()).containsExactly(CROWDED, NEIGHBOUR);
    assertThat(c.store.visits).isLessThan(QUEUES / 10);
  }

  @Test
  void theirPurgeTakesAFifthOfTheTime() {
    FakeGroup child = split();
    child.b.hearing = child.c.hearing = false;
    long[] busyMillis = {0};
    child.a.store.onGet =
        () -> {
          if (child.a.store.visits % 10 == 0) {
            busyMillis[0]++;
            child.stall(1);
          }
        };

    long beganMillis = child.monotonicMillis();
    child.pass(3_000);

    long millis = child.monotonicMillis() - beganMillis;
    assertThat(busyMillis[0]).isBetween(millis / 10, millis / 4);
  }

  @Test
  void itWaitsWhileOtherGroupsTakeThatTimeThoughTimersAreLogged() {
    FakeGroup child = split();
    child.a.dispatcher.writeBack();
    long tasksBefore = child.a.storedTasks();
    int entriesBefore = child.logSize();

    for (int turn = 0; turn < 10; turn++) {
      child.a.memory.backgroundTime.spend(child.monotonicMillis() - 100, child.monotonicMillis());
      child.a.send(manager.enqueue("later", Device.task("d" + turn).setDelayMs(1)));
      child.pass(Dispatcher.TICK_MILLIS);
    }

    child.a.dispatcher.writeBack();
    assertThat(child.logSize()).isGreaterThanOrEqualTo(entriesBefore + 20);
    assertThat(child.a.storedTasks()).isEqualTo(tasksBefore + 10);
  }

  private FakeGroup split() {
    c.store.visits = 0;
    directory.wanted =
        ZoneSet.ALL.with(
            new ZoneSplit(5, new ZoneChoice(List.of(Device.ZONE), 0), /* isChild= */ false, 8));
    group.pass(Dispatcher.TICK_MILLIS);
    return group.fork(directory.forks.getFirst());
  }

  private void enqueue(String zone, int order) {
    Request opening = Device.open("w" + order).toBuilder().setZone(zone).build();
    Device device = new Device(a.send(opening).result().getSessionOpened().getSession());
    a.send(device.enqueue("q" + order, Device.task("t" + order)).toBuilder().setZone(zone).build());
  }
}
