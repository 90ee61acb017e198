package io.viewq.api.http;

import static java.util.Objects.requireNonNull;

import io.viewq.protocol.wire.Event;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import tools.jackson.core.io.SerializedString;

/** Writes an event. A page has up to thousands, so what they all repeat is encoded only once. */
final class EventJson {
  private static final SerializedString ZONE = new SerializedString("zone");
  private static final SerializedString TASK = new SerializedString("task");
  private static final SerializedString QUEUE = new SerializedString("queue");
  private static final SerializedString EVENT = new SerializedString("event");
  private static final SerializedString AT = new SerializedString("at");
  private static final SerializedString POSITION = new SerializedString("position");
  private static final SerializedString ATTEMPT = new SerializedString("attempt");
  private static final SerializedString WORKER = new SerializedString("worker");
  private static final SerializedString BY = new SerializedString("by");
  private static final SerializedString LOCK = new SerializedString("lock");
  private static final SerializedString TAG = new SerializedString("tag");
  private static final SerializedString REASON = new SerializedString("reason");

  private static final Map<Event.Kind, SerializedString> KINDS = new EnumMap<>(Event.Kind.class);

  static {
    for (Event.Kind kind : Event.Kind.values()) {
      KINDS.put(kind, new SerializedString(kind.name().toLowerCase(Locale.ROOT)));
    }
  }

  private EventJson() {}

  static void write(JsonWriter json, Event event) {
    json.put(ZONE, event.getZone())
        .put(TASK, event.getTask())
        .put(QUEUE, event.getQueue())
        .put(EVENT, requireNonNull(KINDS.get(event.getKind())))
        .put(AT, json.timeOf(event.getAtMs()))
        .put(POSITION, event.getPosition())
        .put(ATTEMPT, event.getAttempt())
        .putIf(event.hasWorker(), WORKER, event.getWorker())
        .putIf(event.hasBy(), BY, event.getBy())
        .putIf(event.hasLock(), LOCK, event.getLock())
        .stringsIfAny("locks", event.getLocksList())
        .putIf(event.hasTag(), TAG, event.getTag())
        .putIf(event.hasReason(), REASON, event.getReason());
    if (event.hasResult()) {
      json.verbatim("result", event.getResult());
    }
  }
}
