package io.viewq.node.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.zones.SurrenderedTask;
import java.util.Locale;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Writes tasks as {@code viewq import} reads them. One that must not simply become ready also gets
 * its {@code state}, for which that command refuses it until a person has taken it out.
 */
final class ImportLines {
  private ImportLines() {}

  static byte[] of(SurrenderedTask task) {
    return of(task, /* isInDoubt= */ false);
  }

  /** One that is in doubt gets its state even if it is ready. */
  static byte[] of(SurrenderedTask task, boolean isInDoubt) {
    TaskInfo info = task.info();
    ObjectNode line =
        JsonMapper.shared()
            .createObjectNode()
            .put("zone", task.zone())
            .put("queue", info.getQueue())
            .put("id", asGivenId(info.getId()))
            .put("priority", info.getPriority())
            .put("literal", true);
    if (info.getLocksCount() > 0) {
      info.getLocksList().forEach(line.putArray("locks")::add);
    } else if (info.hasLock()) {
      line.put("lock", info.getLock());
    }
    if (info.hasTag()) {
      line.put("tag", info.getTag());
    }
    if (task.terms().hasReplyTo()) {
      line.put("reply_to", task.terms().getReplyTo());
    }
    if (info.getState() == TaskState.BLOCKED || info.getState() == TaskState.DELAYED) {
      line.put("delay_ms", task.terms().getDelayMs());
    }
    if (info.getState() == TaskState.BLOCKED) {
      ArrayNode after = line.putArray("after");
      info.getWaitingForList().forEach(id -> after.add(asGivenId(id)));
      if (info.getOnCancelled() == OnCancelled.CONTINUE) {
        line.put("on_cancelled", "continue");
      }
    } else if (isInDoubt || info.getState() != TaskState.READY) {
      describeState(info, line.putObject("state"));
    }
    // In JSON, a line can end only between tokens.
    String payload = info.getPayload().toStringUtf8().replace('\n', ' ').replace('\r', ' ');
    line.putRawValue("payload", new RawValue(payload));
    return (JsonMapper.shared().writeValueAsString(line) + "\n").getBytes(UTF_8);
  }

  /** It is for a person, since {@code import} takes no settings. */
  static byte[] ofSetting(Record setting) {
    return (JsonMapper.shared().writeValueAsString(setting) + "\n").getBytes(UTF_8);
  }

  /** A reply's id has a character that no client may give a new task. */
  private static String asGivenId(String id) {
    return id.replace('\u0001', '~');
  }

  private static void describeState(TaskInfo info, ObjectNode state) {
    state.put("name", info.getState().name().toLowerCase(Locale.ROOT));
    if (info.hasHolder()) {
      state.put("holder", info.getHolder()).put("cancel_requested", info.getCancelRequested());
    }
    if (info.hasDueAtMs()) {
      state.put("due_at_ms", info.getDueAtMs());
    }
    if (info.hasReason()) {
      state.put("reason", info.getReason());
    }
  }
}
