package io.viewq.state.tasks;

import static io.viewq.protocol.wire.ErrorCode.TASK_UNAVAILABLE;
import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;
import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReleaseTest {
  private static final long LEASE_MILLIS = 1_000;

  private final TestBoard board = new TestBoard(60_000, 1 << 20);
  private final Release.Builder release = Release.newBuilder().setTask("a");
  private ClaimedTask claim;

  @BeforeEach
  void claim() {
    board.enqueue("pick", task("a"));
    claim = board.apply(claimOf("pick").setLeaseMs(LEASE_MILLIS)).getClaims().getTasks(0);
  }

  static List<Expected.Builder> sights() {
    return List.of(
        Expected.newBuilder().setHolder("robot"),
        Expected.newBuilder().setAttempt(1),
        Expected.newBuilder().setState(CLAIMED));
  }

  @ParameterizedTest
  @MethodSource("sights")
  void aRunningLeaseIsTakenByAReleaseThatExpectsIt(Expected.Builder sight) {
    assertThat(board.apply(release.setExpect(sight)).getChanged().getState()).isEqualTo(READY);
  }

  @Test
  void aRunningLeaseIsSparedByAnyOtherRelease() {
    assertRefused(release);
    assertRefused(release.setExpect(Expected.getDefaultInstance()));
    assertRefused(release.setExpect(Expected.newBuilder().setState(OVERDUE)));
    assertRefused(release.setExpect(Expected.newBuilder().setState(CLAIMED).setHolder("other")));
    board.cancel("a");
    assertRefused(release.clearExpect());
    assertThat(board.apply(completion(claim)).hasCompleted()).isTrue();
  }

  @Test
  void anOverdueTaskNeedsNoExpectationUnlessItsHolderHasComeBack() {
    board.pass(2 * LEASE_MILLIS);
    board.apply(
        Extend.newBuilder().setTask("a").setToken(claim.getToken()).setLeaseMs(LEASE_MILLIS));
    assertRefused(release);
    board.pass(2 * LEASE_MILLIS);
    assertThat(board.apply(release).getChanged().getState()).isEqualTo(READY);
  }

  @Test
  void aReleaseThatExpectsNoCancellationCancelsNothing() {
    Expected.Builder sight = Expected.newBuilder().setHolder("robot").setCancelRequested(false);
    board.cancel("a");

    assertRefused(release.setExpect(sight));
    assertRefused(release.setExpect(Expected.newBuilder().setCancelRequested(true)));
    assertThat(
            board.apply(release.setExpect(sight.setCancelRequested(true))).getChanged().getState())
        .isEqualTo(CANCELLED);
  }

  @Test
  void anEpisodeOutlastsAnExtensionButNotARevival() {
    board.apply(Configure.newBuilder().setQueue("pick").setMaxAttempts(1));
    Expected.Builder firstClaim = sight();
    board.apply(Extend.newBuilder().setTask("a").setToken(claim.getToken()));
    assertThat(sight().build()).isEqualTo(firstClaim.build());
    board.apply(TestBoard.requeueOf(claim));
    Expected.Builder firstDeath = sight();
    assertThat(board.apply(release.setExpect(firstDeath)).hasChanged()).isTrue();
    ClaimedTask again = board.take("pick");

    assertThat(again.getAttempt()).isEqualTo(claim.getAttempt());
    assertRefused(release.setExpect(firstClaim));
    board.apply(TestBoard.requeueOf(again));
    assertThat(board.apply(release.setExpect(firstDeath)).getFailure().getCode())
        .isEqualTo(TASK_UNAVAILABLE);
    assertThat(board.search(Sought.DEAD_TASKS, "", 1).getFirst().getTasks(0).getEpisode())
        .isEqualTo(sight().getEpisode());
    board.apply(release.clearExpect());
    board.take("pick");
    assertThat(board.apply(release.setExpect(sight())).getChanged().getState()).isEqualTo(READY);
  }

  private Expected.Builder sight() {
    Search.Builder search = Search.newBuilder().setSought(Sought.NAMED_TASKS).setName("a");
    return Expected.newBuilder().setEpisode(board.read(search).getFound().getTasks(0).getEpisode());
  }

  private void assertRefused(Release.Builder refused) {
    assertThat(board.apply(refused).getFailure())
        .extracting(Failure::getCode, Failure::getState, Failure::getHolder)
        .containsExactly(TASK_UNAVAILABLE, CLAIMED, "robot");
  }
}
