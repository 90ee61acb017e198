package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.ArrayList;
import java.util.List;

/** The form of an {@link Instruction} in the log: its kind, and its fields. */
public final class Instructions {
  private static final int ADD = 1;
  private static final int TAKE = 2;
  private static final int FINISH = 3;
  private static final int OTHER = 4;
  private static final int FINISH_MANY = 5;

  // The bits of an enqueue.
  private static final int REOPENS_CANCELLED = 1;
  private static final int HAS_LABEL = 1 << 1;

  // The bits of a new task.
  private static final int IS_LOCK_UNUSED = 1;
  private static final int HAS_TAG = 1 << 1;
  private static final int HAS_AFTER = 1 << 2;
  private static final int HAS_DIGEST = 1 << 3;

  private Instructions() {}

  /** Writes the command of a valid write. */
  public static void write(
      LogVersion version, Write write, UnusedIdsHint unusedIds, RowWriter out) {
    switch (write.getCommandCase()) {
      case ENQUEUE -> write(version, write.getEnqueue(), unusedIds, out.unsigned(ADD));
      case CLAIM -> write(write.getClaim(), out.unsigned(TAKE));
      case COMPLETE -> write(write.getComplete(), out);
      default -> {
        Write command = write.toBuilder().clearSession().clearSeq().clearAfter().build();
        out.unsigned(OTHER).bytes(command.toByteString());
      }
    }
  }

  /** Fails as {@link RowReader} does if the instruction is malformed. */
  public static Instruction read(RowReader in) {
    return switch (in.unsignedInt()) {
      case ADD -> readAdd(in);
      case TAKE -> readTake(in);
      case FINISH ->
          new Instruction.Finish(
              in.text(), in.unsigned(), in.optionalBytes(), in.flag() ? readTake(in) : null);
      case FINISH_MANY ->
          new Instruction.FinishMany(
              in.list(_ -> in.message(Completion.parser())), in.flag() ? readTake(in) : null);
      case OTHER -> readOther(in);
      default -> throw RowReader.malformed("an instruction is of an unknown kind");
    };
  }

  private static void write(
      LogVersion version, Enqueue enqueue, UnusedIdsHint unusedIds, RowWriter out) {
    out.unsigned(unusedIds.ticket()).text(enqueue.getQueue()).unsigned(enqueue.getTasksCount());
    boolean hasDigests = version.isAtLeast(LogVersion.V8);
    for (int i = 0; i < enqueue.getTasksCount(); i++) {
      NewTask task = enqueue.getTasks(i);
      out.optionalText(task.hasId() ? task.getId() : null)
          .bytes(task.getPayload())
          .signed(task.getPriority())
          .unsigned(task.getDelayMs())
          .optionalText(task.hasLock() ? task.getLock() : null)
          .unsigned(
              (unusedIds.unusedLocks().get(i) ? IS_LOCK_UNUSED : 0)
                  | (task.hasTag() ? HAS_TAG : 0)
                  | (task.getAfterCount() > 0 ? HAS_AFTER : 0)
                  | (hasDigests ? HAS_DIGEST : 0))
          .optionalText(task.hasReplyTo() ? task.getReplyTo() : null);
      if (task.hasTag()) {
        out.text(task.getTag());
      }
      if (task.getAfterCount() > 0) {
        out.unsigned(task.getAfterCount());
        task.getAfterList().forEach(out::text);
      }
      if (hasDigests) {
        out.fixedInt(RepeatCheck.digestOf(task));
      }
    }
    boolean hasLabel = enqueue.hasLabel();
    out.unsigned(
        (enqueue.getReopenCancelled() ? REOPENS_CANCELLED : 0) | (hasLabel ? HAS_LABEL : 0));
    if (hasLabel) {
      out.bytes(enqueue.getLabel().toByteString());
    }
  }

  private static void write(Claim claim, RowWriter out) {
    out.unsigned(claim.getQueuesCount());
    for (int i = 0; i < claim.getQueuesCount(); i++) {
      out.text(claim.getQueues(i));
    }
    out.unsigned(claim.hasMax() ? claim.getMax() : 1)
        .unsigned(claim.hasLeaseMs() ? claim.getLeaseMs() : Instruction.QUEUES_LEASE)
        .flag(claim.getOrder() == ClaimOrder.PRIORITY);
  }

  private static void write(Complete complete, RowWriter out) {
    if (complete.getTasksCount() == 0) {
      out.unsigned(FINISH)
          .text(complete.getTask())
          .unsigned(complete.getToken())
          .optionalBytes(complete.hasResult() ? complete.getResult() : null);
    } else {
      out.unsigned(FINISH_MANY).unsigned(complete.getTasksCount());
      complete.getTasksList().forEach(task -> out.bytes(task.toByteString()));
    }
    out.flag(complete.hasNext());
    if (complete.hasNext()) {
      write(complete.getNext(), out);
    }
  }

  private static Instruction.Add readAdd(RowReader in) {
    long freeAtTicket = in.unsigned();
    String queue = in.text();
    int count = in.upTo(in.remaining());
    List<Instruction.Add.Entry> tasks = new ArrayList<>(count);
    while (tasks.size() < count) {
      tasks.add(readEntry(in));
    }
    int bits = in.upTo(REOPENS_CANCELLED | HAS_LABEL);
    Label label = (bits & HAS_LABEL) == 0 ? null : in.message(Label.parser());
    return new Instruction.Add(queue, tasks, (bits & REOPENS_CANCELLED) != 0, freeAtTicket, label);
  }

  private static Instruction.Add.Entry readEntry(RowReader in) {
    String id = in.optionalText();
    ByteString payload = in.bytes();
    long priority = in.signed();
    long delayMillis = in.unsigned();
    String lock = in.optionalText();
    int bits = in.upTo(IS_LOCK_UNUSED | HAS_TAG | HAS_AFTER | HAS_DIGEST);
    return new Instruction.Add.Entry(
        id,
        payload,
        priority,
        delayMillis,
        lock,
        (bits & IS_LOCK_UNUSED) != 0,
        in.optionalText(),
        (bits & HAS_TAG) != 0 ? in.text() : null,
        (bits & HAS_AFTER) != 0 ? in.list(RowReader::text) : List.of(),
        (bits & HAS_DIGEST) != 0 ? in.fixedInt() : RepeatCheck.NO_DIGEST);
  }

  private static Instruction.Take readTake(RowReader in) {
    return new Instruction.Take(
        in.list(RowReader::text), in.unsignedInt(), in.unsigned(), in.flag());
  }

  private static Instruction.Other readOther(RowReader in) {
    Write write = in.message(Write.parser());
    return switch (write.getCommandCase()) {
      case ENQUEUE, CLAIM, COMPLETE, COMMAND_NOT_SET ->
          throw RowReader.malformed("an instruction has the wrong command");
      default -> new Instruction.Other(write);
    };
  }
}
