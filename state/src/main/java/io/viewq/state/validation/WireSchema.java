package io.viewq.state.validation;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;

/**
 * The fields that a message of a write may have, as sets of their numbers, which are all below 64.
 * A field that is added to viewq.proto is refused as unknown until it is listed here.
 *
 * @param name the message's, for refusals
 * @param repeated the number of the repeated field whose entries a {@link WireMessage} notes, or 0
 * @param lists its other repeated fields, which hold texts
 */
record WireSchema(String name, long varints, long delimited, long fixed, int repeated, long lists) {
  static final long COMMANDS =
      setOf(
          Write.ENQUEUE_FIELD_NUMBER,
          Write.CLAIM_FIELD_NUMBER,
          Write.CLAIM_TASK_FIELD_NUMBER,
          Write.COMPLETE_FIELD_NUMBER,
          Write.REQUEUE_FIELD_NUMBER,
          Write.EXTEND_FIELD_NUMBER,
          Write.CANCEL_FIELD_NUMBER,
          Write.RELEASE_FIELD_NUMBER,
          Write.UPDATE_FIELD_NUMBER,
          Write.CONFIGURE_FIELD_NUMBER);

  static final WireSchema REQUEST =
      of("Request")
          .withVarints(
              Request.ID_FIELD_NUMBER,
              Request.WITH_EPISODES_FIELD_NUMBER,
              Request.WITHOUT_PAYLOADS_FIELD_NUMBER)
          .withDelimited(
              setOf(
                  Request.ZONE_FIELD_NUMBER,
                  Request.WRITE_FIELD_NUMBER,
                  Request.ACTING_AS_FIELD_NUMBER,
                  Request.BEARER_FIELD_NUMBER));
  static final WireSchema BEARER =
      of("Bearer")
          .withVarints(Bearer.ISSUED_SECOND_FIELD_NUMBER)
          .withFixed(
              Bearer.TOKEN_FIELD_NUMBER, Bearer.SCOPE_FIELD_NUMBER, Bearer.NAME_FIELD_NUMBER);
  static final WireSchema WRITE =
      of("Write")
          .withVarints(
              Write.SEQ_FIELD_NUMBER,
              Write.AFTER_FIELD_NUMBER,
              Write.AFTER_APPLIED_FIELD_NUMBER,
              Write.WAIT_MS_FIELD_NUMBER)
          .withDelimited(
              setOf(Write.SESSION_FIELD_NUMBER, Write.ONLY_FROM_FIELD_NUMBER) | COMMANDS);
  static final WireSchema ENQUEUE =
      of("Enqueue")
          .withVarints(Enqueue.REOPEN_CANCELLED_FIELD_NUMBER)
          .withDelimited(setOf(Enqueue.QUEUE_FIELD_NUMBER, Enqueue.LABEL_FIELD_NUMBER))
          .withRepeated(Enqueue.TASKS_FIELD_NUMBER);
  static final WireSchema LABEL =
      of("Label")
          .withVarints(Label.TASKS_SEEN_FIELD_NUMBER, Label.QUEUES_FIELD_NUMBER)
          .withDelimited(setOf(Label.OWN_IDS_FIELD_NUMBER))
          .withFixed(
              Label.NAME_FIELD_NUMBER, Label.FILE_FIELD_NUMBER, Label.QUEUES_HASH_FIELD_NUMBER);
  static final WireSchema NEW_TASK =
      of("NewTask")
          .withVarints(
              NewTask.PRIORITY_FIELD_NUMBER,
              NewTask.DELAY_MS_FIELD_NUMBER,
              NewTask.ON_CANCELLED_FIELD_NUMBER)
          .withDelimited(
              setOf(
                  NewTask.ID_FIELD_NUMBER,
                  NewTask.PAYLOAD_FIELD_NUMBER,
                  NewTask.LOCK_FIELD_NUMBER,
                  NewTask.REPLY_TO_FIELD_NUMBER,
                  NewTask.TAG_FIELD_NUMBER))
          .withRepeated(NewTask.AFTER_FIELD_NUMBER)
          .withLists(NewTask.LOCKS_FIELD_NUMBER);
  static final WireSchema CLAIM =
      of("Claim")
          .withVarints(
              Claim.MAX_FIELD_NUMBER, Claim.LEASE_MS_FIELD_NUMBER, Claim.ORDER_FIELD_NUMBER)
          .withRepeated(Claim.QUEUES_FIELD_NUMBER);
  static final WireSchema CLAIM_TASK =
      of("ClaimTask")
          .withVarints(ClaimTask.LEASE_MS_FIELD_NUMBER)
          .withDelimited(setOf(ClaimTask.TASK_FIELD_NUMBER));
  static final WireSchema COMPLETE =
      of("Complete")
          .withVarints(Complete.TOKEN_FIELD_NUMBER)
          .withDelimited(
              setOf(
                  Complete.TASK_FIELD_NUMBER,
                  Complete.RESULT_FIELD_NUMBER,
                  Complete.NEXT_FIELD_NUMBER))
          .withRepeated(Complete.TASKS_FIELD_NUMBER);
  static final WireSchema COMPLETION =
      of("Completion")
          .withVarints(Completion.TOKEN_FIELD_NUMBER)
          .withDelimited(setOf(Completion.TASK_FIELD_NUMBER, Completion.RESULT_FIELD_NUMBER));
  static final WireSchema REQUEUE =
      of("Requeue")
          .withVarints(
              Requeue.TOKEN_FIELD_NUMBER,
              Requeue.DELAY_MS_FIELD_NUMBER,
              Requeue.PRIORITY_FIELD_NUMBER,
              Requeue.DEAD_FIELD_NUMBER,
              Requeue.COUNT_ATTEMPT_FIELD_NUMBER)
          .withDelimited(setOf(Requeue.TASK_FIELD_NUMBER, Requeue.REASON_FIELD_NUMBER));
  static final WireSchema EXTEND =
      of("Extend")
          .withVarints(Extend.TOKEN_FIELD_NUMBER, Extend.LEASE_MS_FIELD_NUMBER)
          .withDelimited(setOf(Extend.TASK_FIELD_NUMBER));
  static final WireSchema CANCEL =
      of("Cancel").withDelimited(setOf(Cancel.TASK_FIELD_NUMBER, Cancel.WHERE_FIELD_NUMBER));
  static final WireSchema WHERE =
      of("Where")
          .withVarints(Where.ARRIVALS_FIELD_NUMBER, Where.DEATHS_FIELD_NUMBER)
          .withDelimited(setOf(Where.TAG_FIELD_NUMBER, Where.QUEUE_FIELD_NUMBER));
  static final WireSchema RELEASE =
      of("Release")
          .withVarints(Release.STATE_FIELD_NUMBER)
          .withDelimited(
              setOf(
                  Release.TASK_FIELD_NUMBER,
                  Release.REASON_FIELD_NUMBER,
                  Release.EXPECT_FIELD_NUMBER,
                  Release.WHERE_FIELD_NUMBER));
  static final WireSchema EXPECTED =
      of("Expected")
          .withVarints(
              Expected.STATE_FIELD_NUMBER,
              Expected.ATTEMPT_FIELD_NUMBER,
              Expected.CANCEL_REQUESTED_FIELD_NUMBER,
              Expected.EPISODE_FIELD_NUMBER)
          .withDelimited(setOf(Expected.HOLDER_FIELD_NUMBER));
  static final WireSchema UPDATE =
      of("Update")
          .withVarints(Update.PRIORITY_FIELD_NUMBER)
          .withDelimited(
              setOf(Update.TASK_FIELD_NUMBER, Update.QUEUE_FIELD_NUMBER, Update.WHERE_FIELD_NUMBER))
          .withRepeated(Update.ADD_AFTER_FIELD_NUMBER);
  static final WireSchema CONFIGURE =
      of("Configure")
          .withVarints(
              Configure.PAUSED_FIELD_NUMBER,
              Configure.LEASE_MS_FIELD_NUMBER,
              Configure.MAX_ATTEMPTS_FIELD_NUMBER,
              Configure.ON_OVERDUE_FIELD_NUMBER,
              Configure.BACKOFF_MS_FIELD_NUMBER,
              Configure.MAX_BACKOFF_MS_FIELD_NUMBER,
              Configure.REQUEUE_GRACE_MS_FIELD_NUMBER,
              Configure.IF_PAUSED_BY_RESTORE_FIELD_NUMBER,
              Configure.CAPACITY_FIELD_NUMBER)
          .withDelimited(setOf(Configure.QUEUE_FIELD_NUMBER, Configure.LOCK_FIELD_NUMBER));

  /** Whether it has a field of that number and wire type. */
  boolean has(int number, int wireType) {
    long numbers =
        switch (wireType) {
          case WIRETYPE_VARINT -> varints;
          case WIRETYPE_LENGTH_DELIMITED -> delimited;
          case WIRETYPE_FIXED64 -> fixed;
          default -> 0;
        };
    return (numbers >>> number & 1) != 0;
  }

  private static WireSchema of(String name) {
    return new WireSchema(name, 0, 0, 0, 0, 0);
  }

  private WireSchema withVarints(int... numbers) {
    return new WireSchema(name, setOf(numbers), delimited, fixed, repeated, lists);
  }

  private WireSchema withDelimited(long numbers) {
    return new WireSchema(name, varints, numbers, fixed, repeated, lists);
  }

  private WireSchema withFixed(int... numbers) {
    return new WireSchema(name, varints, delimited, setOf(numbers), repeated, lists);
  }

  private WireSchema withRepeated(int number) {
    return new WireSchema(name, varints, delimited | setOf(number), fixed, number, lists);
  }

  private WireSchema withLists(int... numbers) {
    return new WireSchema(
        name, varints, delimited | setOf(numbers), fixed, repeated, setOf(numbers));
  }

  private static long setOf(int... numbers) {
    long set = 0;
    for (int number : numbers) {
      Invariant.check(number < Long.SIZE, "a write's fields must have numbers below 64");
      set |= 1L << number;
    }
    return set;
  }
}
