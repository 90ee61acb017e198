package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Operation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  @KnownIssue("a replica keeps more in flight than its links carry before a call's deadline")
  void theSameOrdersJamTheGroupIfTheyComeAtOnce() {
    assertThat(confirmedOrders(/* atOnce= */ ORDERS)).isLessThan(ORDERS / 10);
  }

  @Test
  @KnownIssue("all enqueues without a session share one lane, whatever their zone")
  void aWebhookWaitsForAnotherProducersBatchWhileADevicePassesIt() {
    Enqueue.Builder batch = Enqueue.newBuilder().setQueue(Queues.PUT);
    for (int i = 0; i < 60; i++) {
      batch.addTasks(Verbs.task("batch-" + i, TASK_BYTES));
    }
    story.send(withoutSession(batch), A);
    story.runFor(ofMillis(100));

    Copy webhook = story.send(order("webhook", 10), A);
    Copy device = story.send(robot.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("device"))), A);
    story.runFor(ofSeconds(2));

    assertThat(device.isAnswered()).isTrue();
    assertThat(device.await().hasEnqueued()).isTrue();
    assertThat(webhook.isAnswered()).isFalse();
    assertThat(webhook.await().hasEnqueued()).isTrue();
  }

  private record Sent(Operation order, Copy copy) {}

  /** A producer looks for its answer once a second, and sends again after a failure. */
  private int confirmedOrders(int atOnce) {
    List<Sent> open = new ArrayList<>();
    int begun = 0;
    for (int second = 0; second < SECONDS; second++) {
      while (open.size() < atOnce && begun < ORDERS) {
        open.add(send(order("order-" + begun++, TASK_BYTES)));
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

  private Operation order(String id, int bytes) {
    return withoutSession(
        Enqueue.newBuilder().setQueue(Queues.PICK).addTasks(Verbs.task(id, bytes)));
  }

  private Operation withoutSession(Enqueue.Builder enqueue) {
    return story.prepare(Request.newBuilder().setWrite(Write.newBuilder().setEnqueue(enqueue)));
  }
}
