package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.RowReader;
import java.util.ArrayList;
import java.util.List;

/** The form of an {@link Instruction} in the log: its kind, and its fields. */
public final class Instructions {
  public static final int ADD = 1;
  public static final int TAKE = 2;
  public static final int FINISH = 3;
  public static final int OTHER = 4;
  public static final int FINISH_MANY = 5;

  // The bits of an enqueue.
  public static final int REOPENS_CANCELLED = 1;
  public static final int HAS_LABEL = 1 << 1;

  // The bits of a new task.
  public static final int IS_LOCK_UNUSED = 1;
  public static final int HAS_TAG = 1 << 1;
  public static final int HAS_AFTER = 1 << 2;
  public static final int HAS_DIGEST = 1 << 3;

  private Instructions() {}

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
