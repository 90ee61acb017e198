package io.viewq.state.tasks;

import io.viewq.protocol.wire.QueueSettings;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** Gives a queue's settings to a person who must set them again, by the API's names for them. */
public final class NamedSettings {
  private NamedSettings() {}

  /** Returns those of the first that the second does not share. */
  public static Map<String, Object> differing(QueueSettings settings, QueueSettings from) {
    Map<String, Object> differences = all(settings);
    differences.entrySet().removeAll(all(from).entrySet());
    return differences;
  }

  public static Map<String, Object> differingFromDefaults(QueueSettings settings) {
    return differing(settings, TaskQueue.DEFAULT_SETTINGS);
  }

  private static Map<String, Object> all(QueueSettings settings) {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("paused", settings.getPaused());
    values.put("lease_ms", settings.getLeaseMs());
    values.put("max_attempts", settings.getMaxAttempts());
    values.put("on_overdue", settings.getOnOverdue().name().toLowerCase(Locale.ROOT));
    values.put("backoff_ms", settings.getBackoffMs());
    values.put("max_backoff_ms", settings.getMaxBackoffMs());
    values.put(
        "requeue_grace_ms", settings.hasRequeueGraceMs() ? settings.getRequeueGraceMs() : "none");
    return values;
  }
}
