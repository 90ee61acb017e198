package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.state.Device;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In this group, {@code a} wins every race for a task, and {@code b} beats {@code c}. */
class WaitingAtAnyNodeTest extends GroupScenario {
  private static final int WAIT = 30_000;

  private final List<Robot> robots = new ArrayList<>();
  private int tasks;

  @ParameterizedTest
  @CsvSource({"3, 3, 3, 1", "1, 0, 11, 1", "10, 1, 1, 1", "4, 4, 4, 3", "1, 2, 9, 4"})
  void robotsTakeTurnsWhereverTheyWait(int atA, int atB, int atC, int tasksAtOnce) {
    addRobots(atA, atB, atC);
    work(2 * robots.size(), tasksAtOnce); // The replicas learn of each other's claims.
    robots.forEach(it -> it.done = 0);

    work(10 * robots.size() / tasksAtOnce, tasksAtOnce);

    assertThat(robots).allSatisfy(it -> assertThat(it.done).isBetween(9, 11));
  }

  @Test
  void noProbeLosesARaceOnceTheOrderIsKnown() {
    addRobots(3, 3, 3);
    work(18, 1);
    int before = group.logSize();

    enqueue(1);

    assertThat(group.logSize()).isEqualTo(before + 2);
  }

  @Test
  void aTaskIsLeftOnlyBrieflyToClaimsWhoseCallersHaveGone() {
    addRobots(1, 5, 5);
    work(22, 1);
    while (robots.getFirst().done < 4) {
      work(1, 1);
    }
    robots.stream().skip(1).forEach(it -> it.claim.leave());

    enqueue(1);
    assertThat(robots.getFirst().claim.isWaiting()).isTrue();
    group.pass(Dispatcher.TICK_MILLIS);

    assertThat(robots.getFirst().claim.tasks()).hasSize(1);
  }

  @Test
  void aChangeOfViewEndsTheWaitForAnotherNode() {
    addRobots(1, 1, 0);
    while (robots.getFirst().done < 3) {
      work(1, 1);
    }
    b.hearing = false;
    enqueue(1);
    assertThat(robots.getFirst().claim.isWaiting()).isTrue();

    group.resume(0, 0);

    assertThat(robots.getFirst().claim.tasks()).hasSize(1);
  }

  @Test
  void claimsThatAllWaitAtOneNodeParkWithoutAMessage() {
    addRobots(0, 5, 0);
    work(10, 1);
    Device another = group.open("another");
    int before = group.logSize();

    b.send(another.claim(WAIT));

    assertThat(group.logSize()).isEqualTo(before);
  }

  private void addRobots(int... counts) {
    for (int node = 0; node < counts.length; node++) {
      for (int i = 0; i < counts[node]; i++) {
        robots.add(new Robot(group.nodes.get(node), group.open("robot-" + robots.size())));
      }
    }
  }

  /** No time passes before each task is taken, so none waits for a claim that does not come. */
  private void work(int rounds, int tasksAtOnce) {
    for (int round = 0; round < rounds; round++) {
      enqueue(tasksAtOnce);
      List<Robot> served = robots.stream().filter(it -> !it.claim.isWaiting()).toList();
      assertThat(served).hasSize(tasksAtOnce);
      served.forEach(Robot::waitAgain);
    }
  }

  private void enqueue(int count) {
    a.send(
        manager.enqueue(
            IntStream.range(0, count).mapToObj(_ -> "t" + tasks++).toArray(String[]::new)));
  }

  private final class Robot {
    final FakeGroup.Node node;
    final Device device;
    Client claim;
    int done;

    Robot(FakeGroup.Node node, Device device) {
      this.node = node;
      this.device = device;
      this.claim = node.send(device.claim(WAIT));
      group.pass(1);
    }

    void waitAgain() {
      assertThat(claim.tasks()).hasSize(1);
      done++;
      claim = node.send(device.claim(WAIT));
      group.pass(1);
    }
  }
}
