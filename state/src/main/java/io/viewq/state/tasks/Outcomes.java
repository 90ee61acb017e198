package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.TaskState;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes the payloads of {@code reply_to} tasks. */
final class Outcomes {
  private static final JsonFactory JSON = new JsonFactory();

  private Outcomes() {}

  static ByteString payload(Task task, TaskState outcome, @Nullable ByteString result) {
    ByteString.Output text = ByteString.newOutput();
    try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      json.writeStartObject();
      json.writeStringProperty("task", task.id());
      json.writeStringProperty("state", nameOf(outcome));
      if (task.holder != null) {
        json.writeStringProperty("worker", task.holder.text());
      }
      if (result != null) {
        json.writeName("result").writeRawValue(result.toStringUtf8());
      }
      json.writeEndObject();
    }
    return text.toByteString();
  }

  /** Returns the state as users spell it. */
  static String nameOf(TaskState state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
