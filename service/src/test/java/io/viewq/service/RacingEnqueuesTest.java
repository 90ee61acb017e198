package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RacingEnqueuesTest extends GroupScenario {
  @Test
  void twoSendersThatBothFoundAnIdFreeCreateOneTask() {
    a.send(manager.enqueue("earlier"));
    List<Client> racers = List.of(b.submit(manager.enqueue("x")), c.submit(robot.enqueue("x")));
    b.dispatcher.drain();
    c.dispatcher.drain();
    group.settle();

    assertThat(racers)
        .extracting(racer -> racer.result().getEnqueued().getTasks(0).getCreated())
        .containsExactlyInAnyOrder(true, false);
  }
}
