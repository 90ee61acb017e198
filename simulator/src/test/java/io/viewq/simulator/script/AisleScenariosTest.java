package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Sites;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tasks have several locks, and locks a capacity. */
final class AisleScenariosTest extends SplitStory {
  private static final int URGENT = -1;

  AisleScenariosTest() {
    super(Sites.ONLY_SHARED);
  }

  @Test
  void anAisleKeepsItsCapacityAndItsHoldersThroughAMoveAndARestart() {
    setCapacity("aisle", 2);
    List.of("a", "b", "c", "d").forEach(id -> add(Queues.PICK, id, 0, id, "aisle"));
    ClaimedTask first = claim().getFirst();
    claim();
    assertThat(claim()).isEmpty();

    splitUpTo(Step.CHILD_SERVES);
    awaitWhole();
    story.runFor(ofSeconds(5));
    REPLICAS.forEach(node -> story.node(node).crash());
    REPLICAS.forEach(node -> story.node(node).start());
    awaitWhole();

    assertThat(claim()).isEmpty();
    succeed(robot, B, Verbs.complete(first));
    assertThat(claim()).extracting(ClaimedTask::getId).containsExactly("c");
    assertThat(claim()).isEmpty();
    story.finish();
  }

  @Test
  void aClaimPassesOverATaskWhoseSecondLockIsHeld() {
    add(Queues.PICK, "a", 0, "aisle", "pallet");
    add(Queues.PICK, "b", 0, "lift", "pallet");
    ClaimedTask first = claim().getFirst();
    assertThat(claim()).isEmpty();
    Call waiting = manager.write(C, Verbs.claim().setWaitMs(60_000));
    story.runFor(ofSeconds(1));

    succeed(robot, A, Verbs.complete(first));

    assertThat(grantsOf(waiting)).containsExactly("b");
    story.finish();
  }

  @Test
  void raisingACapacityServesAsManyWaitingClaims() {
    setCapacity("aisle", 0);
    List.of("a", "b", "c", "d").forEach(id -> add(Queues.PICK, id, 0, id, "aisle"));
    List<Call> waiting =
        REPLICAS.stream()
            .map(
                node ->
                    story.openSession("at-" + node).write(node, Verbs.claim().setWaitMs(60_000)))
            .toList();
    story.runFor(ofSeconds(1));

    setCapacity("aisle", 3);

    assertThat(waiting.stream().flatMap(call -> grantsOf(call).stream()))
        .containsExactlyInAnyOrder("a", "b", "c");
    story.finish();
  }

  @Test
  void locksAreKeptForAnUrgentTaskForAsLongAsItsRobotWaits() {
    List.of("a1", "b1", "a2", "b2").forEach(id -> add(Queues.PUT, id, 0, id.substring(0, 1)));
    ClaimedTask onA = succeed(robot, A, Verbs.claim("a1", ofMinutes(9))).getClaims().getTasks(0);
    ClaimedTask onB = succeed(robot, A, Verbs.claim("b1", ofMinutes(9))).getClaims().getTasks(0);
    Call waiting = story.openSession("rush").write(C, Verbs.claim().setWaitMs(60_000));
    add(Queues.PICK, "urgent", URGENT, "a", "b");
    Write.Builder routine = Verbs.claim();
    routine.setClaim(routine.getClaim().toBuilder().setQueues(0, Queues.PUT));

    for (ClaimedTask held : List.of(onA, onB)) {
      story.runFor(ofSeconds(22));
      succeed(robot, A, Verbs.complete(held));
      assertThat(succeed(robot, A, routine.clone()).getClaims().getTasksList()).isEmpty();
    }

    assertThat(grantsOf(waiting)).containsExactly("urgent");
    story.finish();
  }

  @Test
  void aLockThatIsKeptGoesToAWaitingClaimOnceTheUrgentTasksRobotHasLeft() {
    add(Queues.PUT, "held", 0, "b");
    succeed(robot, A, Verbs.claim("held", ofMinutes(9)));
    add(Queues.PUT, "urgent", URGENT, "a", "b");
    Write.Builder rush = Verbs.claim();
    succeed(robot, A, rush.setClaim(rush.getClaim().toBuilder().setQueues(0, Queues.PUT)));
    add(Queues.PICK, "routine", 0, "a");
    assertThat(claim()).isEmpty();

    assertThat(grantsOf(robot.write(B, Verbs.claim().setWaitMs(15_000))))
        .containsExactly("routine");
    story.finish();
  }

  private void add(String queue, String id, int priority, String... locks) {
    succeed(
        manager,
        A,
        Verbs.enqueue(queue, Verbs.task(id).setPriority(priority).addAllLocks(List.of(locks))));
  }

  private void setCapacity(String lock, int capacity) {
    succeed(
        manager, A, Verbs.configure(Configure.newBuilder().setLock(lock).setCapacity(capacity)));
  }

  private List<ClaimedTask> claim() {
    return succeed(robot, A, Verbs.claim()).getClaims().getTasksList();
  }

  private List<String> grantsOf(Call claim) {
    return story.await(claim).getClaims().getTasksList().stream().map(ClaimedTask::getId).toList();
  }
}
