package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * A held task as its holder sees it.
 *
 * @param enqueuedAtMillis 0 for a task from before release 0.3.0
 */
record GrantedTask(
    Key key,
    String queue,
    ByteString payload,
    long priority,
    int attempt,
    long token,
    long leaseMillis,
    @Nullable String lock,
    long enqueuedAtMillis,
    @Nullable String tag) {
  // An extended grant ends with a bit for each further field that it has, and those fields.
  private static final int HAS_ENQUEUED_AT = 1;
  private static final int HAS_TAG = 1 << 1;
  private static final int ALL_BITS = HAS_ENQUEUED_AT | HAS_TAG;

  /** Whether it has a field that the plain form, which earlier releases stored, cannot hold. */
  boolean needsExtendedForm() {
    return enqueuedAtMillis != 0 || tag != null;
  }

  ClaimedTask message() {
    ClaimedTask.Builder claim =
        ClaimedTask.newBuilder()
            .setId(key.secondText())
            .setQueue(queue)
            .setPayload(payload)
            .setPriority(priority)
            .setAttempt(attempt)
            .setToken(token)
            .setLeaseMs(leaseMillis);
    if (enqueuedAtMillis != 0) {
      claim.setEnqueuedAtMs(enqueuedAtMillis);
    }
    if (tag != null) {
      claim.setTag(tag);
    }
    return (lock == null ? claim : claim.setLock(lock)).build();
  }

  void write(RowWriter out, boolean isExtended) {
    key.copySecondText(out)
        .text(queue)
        .bytes(payload)
        .signed(priority)
        .unsigned(attempt)
        .unsigned(token)
        .unsigned(leaseMillis)
        .optionalText(lock);
    if (isExtended) {
      out.unsigned((enqueuedAtMillis != 0 ? HAS_ENQUEUED_AT : 0) | (tag != null ? HAS_TAG : 0));
      if (enqueuedAtMillis != 0) {
        out.unsigned(enqueuedAtMillis);
      }
      if (tag != null) {
        out.text(tag);
      }
    }
  }

  static GrantedTask read(RowReader in, boolean isExtended) {
    Key key = StoredResult.readId(in);
    String queue = in.text();
    ByteString payload = in.bytes();
    long priority = in.signed();
    int attempt = in.unsignedInt();
    long token = in.unsigned();
    long leaseMillis = in.unsigned();
    String lock = in.optionalText();
    int bits = isExtended ? in.upTo(ALL_BITS) : 0;
    return new GrantedTask(
        key,
        queue,
        payload,
        priority,
        attempt,
        token,
        leaseMillis,
        lock,
        (bits & HAS_ENQUEUED_AT) != 0 ? in.unsigned() : 0,
        (bits & HAS_TAG) != 0 ? in.text() : null);
  }
}
