package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.viewq.protocol.Times;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.core.util.JsonRecyclerPools;

/** Writes the members of a response's JSON object. */
final class JsonWriter {
  /** The members of one object. */
  interface Members {
    void writeTo(JsonWriter json);
  }

  private static final JsonFactory GENERATORS =
      JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build();

  private static final byte[] NO_TIME = {};
  private static final int USUAL_BYTES = 512;

  private final ByteArrayBuilder bytes = new ByteArrayBuilder(USUAL_BYTES);
  private final JsonGenerator out = GENERATORS.createGenerator(ObjectWriteContext.empty(), bytes);

  /** Formatting a time is slow, and most of a page's share their second with the one before. */
  private long lastSecond = Long.MIN_VALUE;

  private byte[] lastTime = NO_TIME;

  private JsonWriter() {}

  /** Returns the object and a line end, which keeps a shell's prompt off the last line. */
  static byte[] encode(Members members) {
    JsonWriter json = new JsonWriter();
    json.writeObject(members);
    json.out.close();
    json.bytes.write('\n');
    return json.bytes.toByteArray();
  }

  JsonWriter put(String name, String value) {
    out.writeStringProperty(name, value);
    return this;
  }

  JsonWriter put(String name, long value) {
    out.writeNumberProperty(name, value);
    return this;
  }

  JsonWriter put(String name, boolean value) {
    out.writeBooleanProperty(name, value);
    return this;
  }

  JsonWriter put(String name, Enum<?> value) {
    return put(name, value.name().toLowerCase(Locale.ROOT));
  }

  JsonWriter putIf(boolean present, String name, String value) {
    return present ? put(name, value) : this;
  }

  /** Takes valid UTF-8. */
  JsonWriter put(SerializedString name, byte[] text, int offset, int length) {
    out.writeName(name).writeUTF8String(text, offset, length);
    return this;
  }

  JsonWriter put(SerializedString name, SerializedString value) {
    out.writeName(name).writeString(value);
    return this;
  }

  JsonWriter put(SerializedString name, long value) {
    out.writeName(name).writeNumber(value);
    return this;
  }

  JsonWriter timeIf(boolean present, String name, long millis) {
    if (present) {
      out.writeName(name);
      writeTime(millis);
    }
    return this;
  }

  JsonWriter time(SerializedString name, long millis) {
    out.writeName(name);
    writeTime(millis);
    return this;
  }

  JsonWriter putIfSet(String name, boolean flag) {
    return flag ? put(name, true) : this;
  }

  JsonWriter putNull(String name) {
    out.writeNullProperty(name);
    return this;
  }

  /** Copies JSON text that was validated when it was stored. */
  JsonWriter verbatim(String name, ByteString json) {
    out.writeName(name).writeRawValue("").flush();
    bytes.write(json.toByteArray());
    return this;
  }

  JsonWriter object(String name, Members members) {
    out.writeName(name);
    writeObject(members);
    return this;
  }

  <T> JsonWriter objects(String name, List<T> items, BiConsumer<JsonWriter, T> members) {
    out.writeArrayPropertyStart(name);
    for (T item : items) {
      out.writeStartObject();
      members.accept(this, item);
      out.writeEndObject();
    }
    out.writeEndArray();
    return this;
  }

  /** Writes each item as its {@code toString}. */
  JsonWriter stringsIfAny(String name, List<?> items) {
    return items.isEmpty() ? this : strings(name, items);
  }

  JsonWriter strings(String name, List<?> items) {
    out.writeArrayPropertyStart(name);
    items.forEach(item -> out.writeString(item.toString()));
    out.writeEndArray();
    return this;
  }

  JsonWriter numbers(String name, List<Integer> items) {
    out.writeArrayPropertyStart(name);
    items.forEach(item -> out.writeNumber(item));
    out.writeEndArray();
    return this;
  }

  /** Takes milliseconds since 1970, and writes RFC 3339 in UTC, which ends as in {@code .123Z}. */
  private void writeTime(long millis) {
    if (Math.floorDiv(millis, 1_000) != lastSecond) {
      lastSecond = Math.floorDiv(millis, 1_000);
      lastTime = Times.format(millis).getBytes(US_ASCII);
    }
    int rest = Math.floorMod(millis, 1_000);
    for (int at = lastTime.length - 2; lastTime[at] != '.'; at--, rest /= 10) {
      lastTime[at] = (byte) ('0' + rest % 10);
    }
    out.writeRawUTF8String(lastTime, 0, lastTime.length);
  }

  private void writeObject(Members members) {
    out.writeStartObject();
    members.writeTo(this);
    out.writeEndObject();
  }
}
