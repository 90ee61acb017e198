package io.viewq.state.tasks;

import com.google.protobuf.WireFormat;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.RowReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads one {@link LoggedCommand} after another into the same few objects. It goes through all of a
 * command at once, so that a malformed one is found before it has changed anything.
 */
public final class CommandReader {
  // A Protobuf field's tag is its number, and in three bits below that one of these.
  static final int NUMBER = WireFormat.WIRETYPE_VARINT;
  static final int TEXT = WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private final RowReader in;

  // Each is null until it is needed.
  private @Nullable LoggedEnqueue enqueue;
  private @Nullable LoggedClaim claim;
  private @Nullable LoggedCompletion completion;

  /** The commands share that reader, and move it as they are asked for their fields. */
  public CommandReader(RowReader in) {
    this.in = in;
  }

  /**
   * Reads the command at the reader's offset. Fails as {@link RowReader} does if it is malformed.
   */
  public LoggedCommand read() {
    return read(in.unsignedInt());
  }

  /**
   * The same, but it returns null unless the command is well formed, and of a kind that may name
   * one task.
   */
  public @Nullable LoggedCommand readIfAboutTask() {
    try {
      int kind = in.unsignedInt();
      return kind == Instructions.FINISH || kind == Instructions.OTHER ? read(kind) : null;
    } catch (Invariant.Violation _) {
      return null;
    }
  }

  private LoggedCommand read(int kind) {
    return switch (kind) {
      case Instructions.ADD -> readEnqueue();
      case Instructions.TAKE -> readClaim();
      case Instructions.FINISH -> readCompletion();
      case Instructions.FINISH_MANY ->
          new LoggedCommand.Completions(
              in.list(_ -> in.message(Completion.parser())), readNextClaim());
      case Instructions.OTHER -> readWrite();
      default -> throw RowReader.malformed("a command is of an unknown kind");
    };
  }

  @Nullable LoggedClaim readNextClaim() {
    return in.flag() ? readClaim() : null;
  }

  private LoggedEnqueue readEnqueue() {
    if (enqueue == null) {
      enqueue = new LoggedEnqueue(in);
    }
    return enqueue.read();
  }

  private LoggedClaim readClaim() {
    if (claim == null) {
      claim = new LoggedClaim(in);
    }
    return claim.read();
  }

  private LoggedCompletion readCompletion() {
    if (completion == null) {
      completion = new LoggedCompletion(in);
    }
    return completion.read(this);
  }

  /** Reads a {@link Write}, whose first field is its command. */
  private LoggedCommand readWrite() {
    int start = in.offset();
    int length = in.passText();
    int end = in.offset();
    int tag = in.seek(end - length).unsignedInt();
    boolean isRequeue = tag == (Write.REQUEUE_FIELD_NUMBER << 3 | TEXT);
    if (!isRequeue && tag != (Write.EXTEND_FIELD_NUMBER << 3 | TEXT)) {
      in.seek(start);
      return readOther();
    }
    int commandEnd = in.upTo(end - in.offset()) + in.offset();
    return isRequeue ? new LoggedRequeue(in, commandEnd) : new LoggedExtension(in, commandEnd);
  }

  private LoggedCommand readOther() {
    Write write = in.message(Write.parser());
    return switch (write.getCommandCase()) {
      case ENQUEUE, CLAIM, COMPLETE, REQUEUE, EXTEND, COMMAND_NOT_SET ->
          throw RowReader.malformed("a command is in the wrong form");
      default -> new LoggedCommand.Other(write);
    };
  }
}
