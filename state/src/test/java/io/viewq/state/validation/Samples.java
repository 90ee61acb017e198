package io.viewq.state.validation;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.util.Collections;

/** Small valid requests for tests to vary. */
final class Samples {
  private Samples() {}

  static Request.Builder inZone() {
    return Request.newBuilder().setZone("z");
  }

  static Request.Builder request(Write.Builder write) {
    return inZone().setWrite(write);
  }

  static Write.Builder write() {
    return Write.newBuilder().setSession("s").setSeq(5);
  }

  static Claim.Builder claim() {
    return Claim.newBuilder().addQueues("pick");
  }

  static NewTask.Builder task(String payload) {
    return NewTask.newBuilder().setPayload(ByteString.copyFromUtf8(payload));
  }

  static Write.Builder enqueue(NewTask.Builder task) {
    return enqueue(1, task);
  }

  static Write.Builder enqueue(int copies, NewTask.Builder task) {
    return write()
        .setEnqueue(
            Enqueue.newBuilder()
                .setQueue("pick")
                .addAllTasks(Collections.nCopies(copies, task.build())));
  }
}
