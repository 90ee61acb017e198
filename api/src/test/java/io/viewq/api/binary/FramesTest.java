package io.viewq.api.binary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewq.cluster.Mutations;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.RequestParser;
import io.viewq.state.validation.ValidRequest;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final NewTask FULL_TASK =
      NewTask.newBuilder()
          .setId("id")
          .setPayload(ByteString.copyFromUtf8("{\"bin\":[7,\"é\"]}"))
          .setPriority(-1)
          .setDelayMs(1)
          .setLock("pallet")
          .setReplyTo("outcomes")
          .build();

  @Test
  void theEnqueueWithTheMostFieldsIsDecoded() throws Exception {
    Request request = enqueue(Limits.TASKS_PER_REQUEST, FULL_TASK);

    assertThat(RequestParser.parse(request.toByteArray())).isEqualTo(request);
  }

  @Test
  void aFloodOfTinyFieldsIsRefusedUndecoded() {
    Claim.Builder queues = Claim.newBuilder().addAllQueues(Collections.nCopies(100_000, ""));
    for (Request flood :
        List.of(
            enqueue(100_000, NewTask.getDefaultInstance()),
            request(Write.newBuilder().setClaim(queues)),
            request(Write.newBuilder().setComplete(Complete.newBuilder().setNext(queues))))) {
      assertThatThrownBy(() -> ValidRequest.of(flood.toByteArray()))
          .hasMessageContaining("more tasks, queues or fields");
    }
  }

  @Test
  void aDamagedFrameIsRefusedOrMeansTheSameWhenPassedOn() throws Exception {
    Random random = new Random(1);
    byte[] small = enqueue(2, FULL_TASK).toByteArray();
    byte[] large = enqueue(Limits.TASKS_PER_REQUEST, FULL_TASK).toByteArray();
    int runs = 20_000;
    int accepted = 0;
    for (int run = 0; run < runs; run++) {
      byte[] frame = Mutations.of(run % 50 == 0 ? large : small, random);
      ValidRequest valid;
      try {
        valid = ValidRequest.of(frame);
      } catch (InvalidRequestException e) {
        assertThat(Frames.idOf(frame) == 5 || frame[0] != 8 || frame[1] != 5).isTrue();
        continue;
      }
      ValidRequest again = ValidRequest.of(valid.request().toByteArray());
      assertThat(again.request()).isEqualTo(valid.request());
      assertThat(again.fingerprint()).isEqualTo(valid.fingerprint());
      accepted++;
    }
    assertThat(accepted).isBetween(runs / 100, runs / 2);
  }

  private static Request enqueue(int tasks, NewTask task) {
    return request(
        Write.newBuilder()
            .setEnqueue(
                Enqueue.newBuilder().setQueue("q").addAllTasks(Collections.nCopies(tasks, task))));
  }

  private static Request request(Write.Builder write) {
    return Request.newBuilder()
        .setId(5)
        .setZone("z")
        .setWrite(write.setSession("s").setSeq(1))
        .build();
  }
}
