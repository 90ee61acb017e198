package io.viewq.api.http;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.viewq.protocol.wire.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.core.io.SerializedString;

/**
 * Writes events from their {@linkplain io.viewq.protocol.EncodedEvents encoded form}. A page has up
 * to thousands, so their texts are never decoded, and what they all repeat is encoded only once.
 */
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

  // The present event, and by their numbers its fields: a number, or a text's length and start.
  private byte[] bytes = new byte[0];
  private long presentFields;
  private final long[] values = new long[Long.SIZE];
  private final int[] starts = new int[Long.SIZE];
  private final List<String> locks = new ArrayList<>();

  private EventJson() {}

  static JsonWriter writeAll(JsonWriter json, List<ByteString> events) {
    return json.objects("events", events, new EventJson()::writeNext);
  }

  static void write(JsonWriter json, Event event) {
    new EventJson().writeNext(json, event.toByteString());
  }

  private void writeNext(JsonWriter json, ByteString event) {
    try {
      findFields(event);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    text(json, ZONE, Event.ZONE_FIELD_NUMBER);
    text(json, TASK, Event.TASK_FIELD_NUMBER);
    text(json, QUEUE, Event.QUEUE_FIELD_NUMBER);
    Event.Kind kind = Event.Kind.forNumber((int) valueOf(Event.KIND_FIELD_NUMBER));
    json.put(EVENT, requireNonNull(KINDS.get(requireNonNullElse(kind, Event.Kind.UNRECOGNIZED))))
        .time(AT, valueOf(Event.AT_MS_FIELD_NUMBER))
        .put(POSITION, valueOf(Event.POSITION_FIELD_NUMBER))
        .put(ATTEMPT, valueOf(Event.ATTEMPT_FIELD_NUMBER));
    textIfAny(json, WORKER, Event.WORKER_FIELD_NUMBER);
    textIfAny(json, BY, Event.BY_FIELD_NUMBER);
    textIfAny(json, LOCK, Event.LOCK_FIELD_NUMBER);
    json.stringsIfAny("locks", locks);
    textIfAny(json, TAG, Event.TAG_FIELD_NUMBER);
    textIfAny(json, REASON, Event.REASON_FIELD_NUMBER);
    if (has(Event.RESULT_FIELD_NUMBER)) {
      int start = starts[Event.RESULT_FIELD_NUMBER];
      json.verbatim(
          "result", event.substring(start, start + (int) valueOf(Event.RESULT_FIELD_NUMBER)));
    }
  }

  private void findFields(ByteString event) throws IOException {
    if (bytes.length < event.size()) {
      bytes = new byte[2 * event.size()];
    }
    event.copyTo(bytes, 0);
    presentFields = 0;
    locks.clear();
    CodedInputStream in = CodedInputStream.newInstance(bytes, 0, event.size());
    for (int tag; (tag = in.readTag()) != 0; ) {
      int field = WireFormat.getTagFieldNumber(tag);
      int type = WireFormat.getTagWireType(tag);
      if (field == Event.LOCKS_FIELD_NUMBER) {
        locks.add(in.readString());
      } else if (field < values.length
          && (type == WIRETYPE_VARINT || type == WIRETYPE_LENGTH_DELIMITED)) {
        presentFields |= 1L << field;
        values[field] = in.readInt64();
        starts[field] = in.getTotalBytesRead();
        if (type == WIRETYPE_LENGTH_DELIMITED) {
          in.skipRawBytes((int) values[field]);
        }
      } else {
        in.skipField(tag); // A later release has sent it.
      }
    }
  }

  private boolean has(int field) {
    return (presentFields & 1L << field) != 0;
  }

  private long valueOf(int field) {
    return has(field) ? values[field] : 0;
  }

  private void text(JsonWriter json, SerializedString name, int field) {
    json.put(name, bytes, has(field) ? starts[field] : 0, (int) valueOf(field));
  }

  private void textIfAny(JsonWriter json, SerializedString name, int field) {
    if (has(field)) {
      text(json, name, field);
    }
  }
}
