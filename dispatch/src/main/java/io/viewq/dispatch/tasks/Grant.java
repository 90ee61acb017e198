package io.viewq.dispatch.tasks;

import com.google.protobuf.ByteString;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.protocol.wire.ClaimedTask;
import org.jspecify.annotations.Nullable;

/** A held task as its holder sees it. */
record Grant(
    String id,
    String queue,
    ByteString payload,
    long priority,
    int attempt,
    long token,
    long leaseMillis,
    @Nullable String lock) {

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
    return (lock == null ? claim : claim.setLock(lock)).build();
  }

  void write(RowWriter out) {
    out.text(id)
        .text(queue)
        .bytes(payload)
        .signed(priority)
        .unsigned(attempt)
        .unsigned(token)
        .unsigned(leaseMillis)
        .optionalText(lock);
  }

  static Grant read(RowReader in) {
    return new Grant(
        in.text(),
        in.text(),
        in.bytes(),
        in.signed(),
        in.unsignedInt(),
        in.unsigned(),
        in.unsigned(),
        in.optionalText());
  }
}
