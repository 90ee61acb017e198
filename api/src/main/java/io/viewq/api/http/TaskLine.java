package io.viewq.api.http;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.protocol.WireWriter;
import io.viewq.protocol.wire.NewTask;
import io.viewq.state.validation.InvalidRequestException;
import java.nio.CharBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A task as {@code enqueue} takes it, which may also name its zone and queue: a line to import. */
public final class TaskLine {
  private static final Shape<TaskLine> SHAPE =
      Commands.NEW_TASK
          .<TaskLine>within(line -> line.fields)
          .reading("priority", (to, json) -> to.priority = json.numeral())
          .reading("delay_ms", (to, json) -> to.delayMs = json.numeral())
          .optional("zone", (to, json) -> to.zone = json.string())
          .optional("queue", (to, json) -> to.queue = json.string())
          .optional("literal", (to, json) -> to.isLiteral = json.bool());

  private static final Shape<WireWriter> ONLY_AFTER =
      Shape.<WireWriter>empty().required("after", Commands::readAfter);

  private static final Shape<WireWriter> ONLY_LOCKS =
      Shape.<WireWriter>empty().required("locks", Commands::readLocks);

  private final WireWriter fields;
  private final NewTask.Builder task = NewTask.newBuilder();
  private @Nullable String zone;
  private @Nullable String queue;
  private @Nullable String priority;
  private @Nullable String delayMs;
  private boolean isLiteral;

  private TaskLine(int bytes) {
    fields = new WireWriter(bytes);
  }

  public static TaskLine read(String line) throws InvalidRequestException {
    TaskLine read = new TaskLine(line.length());
    JsonBody.read("The line", CharBuffer.wrap(line.toCharArray()), SHAPE, read);
    merge(read.fields, read.task);
    return read;
  }

  /** Reads a JSON array of ids. */
  public static List<String> readAfter(String array) throws InvalidRequestException {
    return readOnly("after", ONLY_AFTER, array).getAfterList();
  }

  /** Reads a JSON array of locks. */
  public static List<String> readLocks(String array) throws InvalidRequestException {
    return readOnly("locks", ONLY_LOCKS, array).getLocksList();
  }

  private static NewTask.Builder readOnly(String field, Shape<WireWriter> shape, String value)
      throws InvalidRequestException {
    CharBuffer json = CharBuffer.wrap(("{\"" + field + "\":" + value + "}").toCharArray());
    return merge(
        JsonBody.read("`" + field + "`", json, shape, new WireWriter(value.length())),
        NewTask.newBuilder());
  }

  private static NewTask.Builder merge(WireWriter fields, NewTask.Builder task) {
    try {
      return task.mergeFrom(fields.array(), 0, fields.size());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a task was encoded wrongly", e);
    }
  }

  public NewTask.Builder task() {
    return task;
  }

  public @Nullable String zone() {
    return zone;
  }

  public @Nullable String queue() {
    return queue;
  }

  /** Whether its names come from a cluster, and so must be taken just as they are written. */
  public boolean isLiteral() {
    return isLiteral;
  }

  /** Returns it as written, since files have more forms of numbers than requests may. */
  public @Nullable String priority() {
    return priority;
  }

  public @Nullable String delayMs() {
    return delayMs;
  }
}
