package io.viewq.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.RecordingCaller;
import io.viewq.group.Clock;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.ValidRequest;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class RelayedRequestTest {
  @Test
  void bulkAheadOfItDelaysItsAnswerByAMinuteAtMost() throws Exception {
    Write.Builder write = Write.newBuilder().setSession("s").setSeq(1);
    write.setClaim(Claim.newBuilder().addQueues("pick"));
    ValidRequest request =
        ValidRequest.of(Request.newBuilder().setZone("z").setWrite(write).build());
    RelayedRequest relayed =
        new RelayedRequest(0, request, new RecordingCaller(), () -> {}, Clock.following(() -> 0));

    relayed.heldUp(30_000);
    assertThat(relayed.isOverdue(30_000)).isFalse();

    relayed.heldUp(35_000);
    assertThat(relayed.isOverdue(65_000)).isTrue();
  }

  @Test
  void bulkAheadOfAnOpeningMakesItNoYounger() throws Exception {
    OpenSession.Builder opening = OpenSession.newBuilder().setWorker("robot");
    ValidRequest request =
        ValidRequest.of(Request.newBuilder().setZone("z").setOpenSession(opening).build());
    AtomicLong nowMillis = new AtomicLong();
    RelayedRequest relayed =
        new RelayedRequest(
            0, request, new RecordingCaller(), () -> {}, Clock.following(nowMillis::get));

    relayed.heldUp(nowMillis.addAndGet(550));

    assertThat(relayed.waitedMillis()).isEqualTo(550);
  }
}
