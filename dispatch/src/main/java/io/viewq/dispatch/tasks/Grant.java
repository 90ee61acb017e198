package io.viewq.dispatch.tasks;

import com.google.protobuf.ByteString;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.protocol.wire.ClaimedTask;
import org.jspecify.annotations.Nullable;

/**
 * A held task as its holder sees it.
 *
 * @param enqueuedAtMillis 0 for a task from before release 0.3.0
 */
record Grant(
    String id,
    String queue,
    ByteString payload,
    long priority,
    int attempt,
    long token,
    long leaseMillis,
    @Nullable String lock,
    long enqueuedAtMillis) {
  // An extended grant ends with a bit for each further field that it has, and those fields.
  private static final int HAS_ENQUEUED_AT = 1;
  private static final int ALL_BITS = HAS_ENQUEUED_AT;

  /** Whether it has a field that the plain form, which earlier releases stored, cannot hold. */
  boolean needsExtendedForm() {
    return enqueuedAtMillis != 0;
  }

  ClaimedTask message() {
    ClaimedTask.Builder claim =
        ClaimedTask.newBuilder()
            .setId(id)
            .setQueue(queue)
            .setPayload(payload)
            .setPriority(priority)
            .setAttempt(attempt)
            .setToken(token)
            .setLeaseMs(leaseMillis);
    if (enqueuedAtMillis != 0) {
      claim.setEnqueuedAtMs(enqueuedAtMillis);
    }
    return (lock == null ? claim : claim.setLock(lock)).build();
  }

  void write(RowWriter out, boolean isExtended) {
    out.text(id)
        .text(queue)
        .bytes(payload)
        .signed(priority)
        .unsigned(attempt)
        .unsigned(token)
        .unsigned(leaseMillis)
        .optionalText(lock);
    if (isExtended) {
      out.unsigned(enqueuedAtMillis != 0 ? HAS_ENQUEUED_AT : 0);
      if (enqueuedAtMillis != 0) {
        out.unsigned(enqueuedAtMillis);
      }
    }
  }

  static Grant read(RowReader in, boolean isExtended) {
    return new Grant(
        in.text(),
        in.text(),
        in.bytes(),
        in.signed(),
        in.unsignedInt(),
        in.unsigned(),
        in.unsigned(),
        in.optionalText(),
        isExtended && (in.upTo(ALL_BITS) & HAS_ENQUEUED_AT) != 0 ? in.unsigned() : 0);
  }
}
