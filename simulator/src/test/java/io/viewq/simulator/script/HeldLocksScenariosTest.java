package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.state.tasks.EntryLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Many tasks whose locks are held stand ahead of the first that can be claimed. */
final class HeldLocksScenariosTest extends DeviceStory {
  private static final int LOCKS = 40;
  private static final int LANES_PER_ENTRY = 4;
  private static final Duration LEASE = Duration.ofMinutes(10);

  HeldLocksScenariosTest() {
    super(Setup.plain(3).with(new EntryLimits(/* lanesPerLock= */ 1, LANES_PER_ENTRY, 1_000)));
  }

  @Test
  void aCompletionDoesNotWaitForThemAndAClaimPassesThemInManySmallEntries() {
    for (int i = 0; i < LOCKS; i++) {
      // Taking the lock parks one lane, and leaves the last to the claim that meets it.
      for (String queue : List.of(Queues.PUT, "count", Queues.PICK)) {
        succeed(manager, A, Verbs.enqueue(queue, Verbs.task(queue + i).setLock("aisle" + i)));
      }
      succeed(manager, A, Verbs.claim(Queues.PUT + i, LEASE));
    }
    ClaimedTask held = hold("held", LEASE);
    enqueue(A, "free");
    Write.Builder complete = Verbs.complete(held);
    complete.setComplete(complete.getComplete().toBuilder().setNext(Verbs.claim().getClaim()));
    long before = story.syncedIndex(A);

    assertThat(succeed(robot, A, complete).getCompleted().getNext().getTasksList()).isEmpty();
    assertThat(succeed(robot, A, Verbs.claim()).getClaims().getTasksList())
        .extracting(ClaimedTask::getId)
        .containsExactly("free");
    assertThat(story.syncedIndex(A) - before).isGreaterThanOrEqualTo(LOCKS / LANES_PER_ENTRY);
    story.finish();
  }
}
