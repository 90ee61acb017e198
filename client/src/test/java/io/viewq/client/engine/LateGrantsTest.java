package io.viewq.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.WorkerInfo;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LateGrantsTest {
  private final AtomicLong slept = new AtomicLong();
  private final LateGrants grants = new LateGrants(slept::get);

  @Test
  void aSlowNetworkGetsItsAnswerInTheEnd() {
    assertThat(needsCheck(claimOf("t"), 1_900)).isFalse();
    assertThat(needsCheck(claimOf("t"), 5_000)).isTrue();
    assertThat(needsCheck(claimOf("t"), 5_000)).isTrue();
    assertThat(needsCheck(claimOf("t"), 5_000)).isFalse();
  }

  @Test
  void aLargeAnswerMayTakeLongerAndAnEmptyOneAnyTime() {
    assertThat(needsCheck(claimOf("t".repeat(1_000_000)), 15_000)).isFalse();
    assertThat(needsCheck(Reply.getDefaultInstance(), 60_000)).isFalse();
  }

  @Test
  void aLargeAnswerGetsNoMoreTimeIfItsCheckIsSmall() {
    Reply large = claimOf("t".repeat(1_000_000));

    assertThat(grants.needsCheck(Request.getDefaultInstance(), large, 2_100, 0, true)).isTrue();
  }

  @Test
  void theTimeForWhichADeviceWasSuspendedCountsOnce() {
    slept.set(600_000);
    assertThat(needsCheck(claimOf("t"), 5)).isTrue();
    assertThat(needsCheck(claimOf("t"), 5)).isFalse();
  }

  @Test
  void aResolvedClaimAndAWorkersTasksAreCheckedToo() {
    Resolved resolved = Resolved.newBuilder().setOriginal(claimOf("t")).build();
    WorkerInfo worker = WorkerInfo.newBuilder().addHeld(ClaimedTask.getDefaultInstance()).build();

    assertThat(needsCheck(Reply.newBuilder().setResolved(resolved).build(), 60_000)).isTrue();
    assertThat(needsCheck(Reply.newBuilder().setWorker(worker).build(), 60_000)).isTrue();
  }

  private boolean needsCheck(Reply reply, long awakeMillis) {
    return grants.needsCheck(Request.getDefaultInstance(), reply, awakeMillis, 0, false);
  }

  private static Reply claimOf(String task) {
    return Reply.newBuilder()
        .setClaims(Claims.newBuilder().addTasks(ClaimedTask.newBuilder().setId(task)))
        .build();
  }
}
