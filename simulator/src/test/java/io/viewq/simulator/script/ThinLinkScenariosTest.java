package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Producers without sessions offer more than the links between the replicas carry. */
final class ThinLinkScenariosTest extends DeviceStory {
  private static final int BYTES_PER_SECOND = 250_000;
  private static final int TASK_BYTES = 12_000;
  private static final int ORDERS = 400;
  private static final int SECONDS = 60;

  private int copies;

  ThinLinkScenariosTest() {
    super(Setup.plain(3));
  }

  @BeforeEach
  void narrowTheLinks() {
    story.dismissCheckers(); // They follow writes by their IDs.
    story.runFor(ofSeconds(5));
    story.limitBandwidth(BYTES_PER_SECOND);
  }

  @Test
  void ordersThatComeAFewAtATimeAreAllConfirmed() {
    assertThat(confirmedOrders(/* atOnce= */ 16)).isEqualTo(ORDERS);
  }

  @Test
  void soAreTheSameOrdersIfTheyComeAtOnce() {
    assertThat(confirmedOrders(/* atOnce= */ ORDERS)).isEqualTo(ORDERS);
  }

  /** Large writes and batches take other ways to the replicas. */
  @ParameterizedTest
  @CsvSource({"1, 24000", "40, 300"})
  void soAreLargeOrdersAndBatches(int tasks, int bytes) {
    int orders = ORDERS * TASK_BYTES / (tasks * bytes);

    assertThat(confirmed(orders, /* atOnce= */ orders, id -> order(id, tasks, bytes)))
        .isEqualTo(orders);
  }

  @Test
  void aDeviceIsServedDuringSuchABurst() {
    for (int i = 0; i < ORDERS; i++) {
      send(order("order-" + i, 1, TASK_BYTES));
    }
    story.runFor(ofSeconds(3));

    Copy device = story.send(robot.prepare(Verbs.claim()), A);

    assertThat(device.await().hasClaims()).isTrue();
  }

  @Test
  void aWebhookPassesAnotherProducersBatchAsADeviceDoes() {
    story.send(order("batch", 60, TASK_BYTES), A);
    story.runFor(ofMillis(100));

    Copy webhook = story.send(order("webhook", 1, 10), A);
    Copy device = story.send(robot.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("device"))), A);
    story.runFor(ofSeconds(2));

    assertThat(device.isAnswered()).isTrue();
    assertThat(device.await().hasEnqueued()).isTrue();
    assertThat(webhook.isAnswered()).isTrue();
    assertThat(webhook.await().hasEnqueued()).isTrue();
  }

  private record Sent(Operation order, Copy copy) {}

  private int confirmedOrders(int atOnce) {
    return confirmed(ORDERS, atOnce, id -> order(id, 1, TASK_BYTES));
  }

  /** A producer looks for its answer once a second, and sends again after a failure. */
  private int confirmed(int orders, int atOnce, Function<String, Operation> orderWithId) {
    List<Sent> open = new ArrayList<>();
    int begun = 0;
    for (int second = 0; second < SECONDS; second++) {
      while (open.size() < atOnce && begun < orders) {
        open.add(send(orderWithId.apply("order-" + begun++)));
      }
      story.runFor(ofSeconds(1));
      open.removeIf(it -> it.copy().isAnswered() && it.copy().await().hasEnqueued());
      open.replaceAll(it -> it.copy().isAnswered() ? send(it.order()) : it);
    }
    return begun - open.size();
  }

  private Sent send(Operation order) {
    return new Sent(order, story.send(order, new NodeId(1 + copies++ % 3)));
  }

  private Operation order(String id, int tasks, int bytes) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(Queues.PICK);
    for (int i = 0; i < tasks; i++) {
      enqueue.addTasks(Verbs.task(id + "-" + i, bytes));
    }
    return story.prepare(Request.newBuilder().setWrite(Write.newBuilder().setEnqueue(enqueue)));
  }
}
