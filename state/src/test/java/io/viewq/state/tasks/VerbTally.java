package io.viewq.state.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Update;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the commands of a random test that succeed. A test whose commands are all refused passes
 * every comparison, and checks nothing.
 */
public final class VerbTally {
  public static final List<String> OF_ONE_TASK =
      List.of(
          "Enqueue",
          "Claim",
          "ClaimTask",
          "Complete",
          "Complete next",
          "Requeue",
          "Extend",
          "Cancel",
          "Release",
          "Update",
          "Configure");
  public static final List<String> OF_MANY_TASKS =
      List.of(
          "Complete many",
          "Cancel where",
          "Update where",
          "Release where DEAD",
          "Release where OVERDUE");

  public static final List<String> OF_SHARED_LOCKS =
      List.of("Configure lock", "Claim of several locks", "Complete next of several locks");

  public static final List<String> OF_CHANGING_ORDERS =
      List.of("Update add_after", "Refusal of a cycle");

  private final Set<String> successful = ConcurrentHashMap.newKeySet();

  /** A claim or a bulk operation succeeds only if it finds a task. */
  public void note(MessageLite.Builder command, Reply reply) {
    note("Refusal of a cycle", reply.getFailure().getCause() == FailureCause.CYCLE ? 1 : 0);
    if (reply.hasFailure() || reply.equals(TestBoard.RUNNING)) {
      return;
    }
    switch (command) {
      case Claim.Builder _ -> note("Claim", reply.getClaims());
      case Configure.Builder it when it.hasLock() -> note("Configure lock", 1);
      case Complete.Builder it -> {
        note(it.getTasksCount() > 0 ? "Complete many" : "Complete", 1);
        note("Complete next", reply.getCompleted().getNext());
      }
      case Cancel.Builder it when it.hasWhere() ->
          note("Cancel where", reply.getRecalled().getCancelled());
      case Update.Builder it when it.hasWhere() -> note("Update where", reply.getUpdated());
      case Update.Builder it when it.getAddAfterCount() > 0 -> note("Update add_after", 1);
      case Release.Builder it when it.hasWhere() ->
          note("Release where " + it.getState().name(), reply.getReleased());
      default -> note(command.getDefaultInstanceForType().getClass().getSimpleName(), 1);
    }
  }

  private void note(String verb, Claims claims) {
    note(verb, claims.getTasksCount());
    note(
        verb + " of several locks",
        claims.getTasksList().stream().filter(it -> it.getLocksCount() > 1).count());
  }

  private void note(String verb, long tasks) {
    if (tasks > 0) {
      successful.add(verb);
    }
  }

  public void assertSuccessOf(List<String> verbs) {
    assertThat(successful).as("the verbs that ever succeeded").containsAll(verbs);
  }
}
