package io.viewq.bench.wide;

import com.google.protobuf.ByteString;
import io.viewq.client.Call;
import io.viewq.client.Session;
import io.viewq.client.Zone;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.NewTask;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The zone in which a shape is built, through the Java client. */
final class Plot {
  static final String QUEUE = "pick";
  static final String DEVICE = "device";
  static final int USUAL_PAYLOAD_BYTES = 200;
  static final Duration FOR_EVER = Duration.ofHours(1);

  private final Zone zone;
  private final Session keeper;
  private final double scale;

  Plot(Zone zone, double scale) {
    this.zone = zone;
    this.keeper = zone.openSession().deadline(Site.PATIENCE).run();
    this.scale = scale;
  }

  /** Returns a task whose payload is a JSON string of that size, which hardly compresses. */
  static NewTask.Builder task(int payloadBytes) {
    byte[] noise = new byte[payloadBytes];
    ThreadLocalRandom.current().nextBytes(noise);
    byte[] text = Base64.getEncoder().encode(noise);
    text[0] = '"';
    text[payloadBytes - 1] = '"';
    return NewTask.newBuilder().setPayload(ByteString.copyFrom(text, 0, payloadBytes));
  }

  static NewTask.Builder task() {
    return task(USUAL_PAYLOAD_BYTES);
  }

  static Claim claimOf(String queue, int max) {
    return Claim.newBuilder().addQueues(queue).setMax(max).setLeaseMs(FOR_EVER.toMillis()).build();
  }

  Zone zone() {
    return zone;
  }

  /** Returns the session that does whatever is not timed. */
  Session keeper() {
    return keeper;
  }

  int scaled(int count) {
    return (int) Math.ceil(count * scale);
  }

  /** Enqueues tasks in the largest batches. */
  void fill(String queue, int count, IntFunction<NewTask.Builder> tasks) {
    Pipeline pipeline = new Pipeline(8);
    for (int from = 0; from < count; from += Limits.TASKS_PER_REQUEST) {
      List<NewTask> batch =
          IntStream.range(from, Math.min(count, from + Limits.TASKS_PER_REQUEST))
              .mapToObj(i -> tasks.apply(i).build())
              .toList();
      pipeline.add(keeper.enqueue(queue, batch).start());
    }
    pipeline.finish();
  }

  /** Runs many small operations, pipelined. */
  void each(int count, IntFunction<Call<?>> calls) {
    Pipeline pipeline = new Pipeline(1_024);
    for (int i = 0; i < count; i++) {
      pipeline.add(calls.apply(i).start());
    }
    pipeline.finish();
  }
}
