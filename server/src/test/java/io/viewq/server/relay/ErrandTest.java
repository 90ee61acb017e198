package io.viewq.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Clock;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.server.RecordingCaller;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ErrandTest {
  @Test
  void bulkAheadOfItDelaysItsAnswerByAMinuteAtMost() throws Exception {
    Write.Builder write = Write.newBuilder().setSession("s").setSeq(1);
    write.setClaim(Claim.newBuilder().addQueues("pick"));
    ValidRequest request =
        ValidRequest.of(Request.newBuilder().setZone("z").setWrite(write).build());
    Errand errand =
        new Errand(0, request, new RecordingCaller(), () -> {}, Clock.following(() -> 0));

    errand.heldUp(30_000);
    assertThat(errand.isOverdue(30_000)).isFalse();

    errand.heldUp(35_000);
    assertThat(errand.isOverdue(65_000)).isTrue();
  }

  @Test
  void bulkAheadOfAnOpeningMakesItNoYounger() throws Exception {
    OpenSession.Builder opening = OpenSession.newBuilder().setWorker("robot");
    ValidRequest request =
        ValidRequest.of(Request.newBuilder().setZone("z").setOpenSession(opening).build());
    AtomicLong nowMillis = new AtomicLong();
    Errand errand =
        new Errand(0, request, new RecordingCaller(), () -> {}, Clock.following(nowMillis::get));

    errand.heldUp(nowMillis.addAndGet(550));

    assertThat(errand.waitedMillis()).isEqualTo(550);
  }
}
