package io.viewq.api.http;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.protocol.Limits;
import io.viewq.state.hashing.JsonMeaning;
import io.viewq.state.validation.Fields;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.JsonText;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** A request's body, read once from front to back. No value is converted to another type. */
final class JsonBody {
  private static final Pattern ZERO_FRACTION = Pattern.compile("[.]0+$");

  /** Reads the current value. */
  interface Element {
    void read() throws InvalidRequestException;
  }

  /** The body, its {@code tasks} and a task surround the deepest payload. */
  private static final int ENVELOPE_DEPTH = 3;

  private static final int NO_INDEX = -1;

  private static final JsonFactory PARSERS =
      JsonMeaning.parsersFor(Limits.JSON_DEPTH + ENVELOPE_DEPTH);

  private final char[] text;
  private final JsonParser parser;

  /** The field that the current value belongs to. */
  private String field = "";

  /** The value's place in that field's array, if it is in one. */
  private int index = NO_INDEX;

  private JsonBody(char[] text, JsonParser parser) {
    this.text = text;
    this.parser = parser;
  }

  /** Reads a body of that shape into the target. No body at all counts as an empty object. */
  static <T> T read(byte[] body, Shape<T> shape, T target) throws InvalidRequestException {
    return read("The body", decode(body.length == 0 ? new byte[] {'{', '}'} : body), shape, target);
  }

  /** Reads text that errors call {@code subject}. */
  static <T> T read(String subject, CharBuffer text, Shape<T> shape, T target)
      throws InvalidRequestException {
    try (JsonParser parser =
        PARSERS.createParser(ObjectReadContext.empty(), text.array(), 0, text.limit())) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw invalid(subject + " must be a JSON object.");
      }
      new JsonBody(text.array(), parser).members(shape, target);
      if (parser.nextToken() != null) {
        throw invalid(subject + " goes on after its object. Send one object.");
      }
      return target;
    } catch (JacksonException e) {
      throw JsonText.refusal(subject, e);
    }
  }

  String string() throws InvalidRequestException {
    expect(parser.hasToken(JsonToken.VALUE_STRING), "a string");
    String value = parser.getString();
    if (!Fields.isWhole(value)) {
      throw Fields.halfOfPairIn(field);
    }
    return value;
  }

  boolean bool() throws InvalidRequestException {
    expect(parser.currentToken().isBoolean(), "true or false");
    return parser.getBooleanValue();
  }

  long int64() throws InvalidRequestException {
    expect(parser.hasToken(JsonToken.VALUE_NUMBER_INT), "an integer");
    try {
      return Long.parseLong(parser.getString());
    } catch (NumberFormatException e) {
      throw outOfRange();
    }
  }

  /** Returns the text of a number, whether or not it is in quotes. */
  String numeral() throws InvalidRequestException {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return parser.getString();
    }
    expect(parser.currentToken().isNumeric(), "an integer");
    // Outside quotes, the point of 1.000 cannot set off thousands.
    return ZERO_FRACTION.matcher(parser.getString()).replaceFirst("");
  }

  int int32() throws InvalidRequestException {
    long value = int64();
    if (value != (int) value) {
      throw outOfRange();
    }
    return (int) value;
  }

  /** Returns the current value's text exactly as it was sent. */
  String verbatim() {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    // Jackson reads a string several times as fast as it skips one.
    parser.finishToken();
    for (int depth = depthChange(parser.currentToken()); depth > 0; parser.finishToken()) {
      depth += depthChange(parser.nextToken());
    }
    int end = (int) parser.currentLocation().getCharOffset();
    return new String(text, start, end - start);
  }

  <T> T object(Shape<T> shape, T target) throws InvalidRequestException {
    String name = field;
    int place = index;
    expect(parser.hasToken(JsonToken.START_OBJECT), "an object");
    try {
      members(shape, target);
      return target;
    } catch (InvalidRequestException e) {
      throw e.within(path(name, place));
    }
  }

  /**
   * Returns the array's length. It stops at {@code maxElements}, before a flood of tiny elements
   * can fill the heap.
   */
  int array(int maxElements, Element element) throws InvalidRequestException {
    String name = field;
    expect(parser.hasToken(JsonToken.START_ARRAY), "an array");
    int count = 0;
    for (; parser.nextToken() != JsonToken.END_ARRAY; count++) {
      if (count == maxElements) {
        throw invalid("`" + name + "` has too many entries. Give at most " + maxElements + ".");
      }
      field = name;
      index = count;
      element.read();
    }
    return count;
  }

  private static String path(String field, int index) {
    return index == NO_INDEX ? field : field + "[" + index + "]";
  }

  private <T> void members(Shape<T> shape, T target) throws InvalidRequestException {
    int seen = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      int number = shape.indexOf(name);
      if ((seen & (1 << number)) != 0) {
        throw invalid("`" + name + "` is given twice. Give it once.");
      }
      seen |= 1 << number;
      field = name;
      index = NO_INDEX;
      Shape.Field<T> member = shape.fields().get(number);
      if (parser.nextToken() != JsonToken.VALUE_NULL || member.need() != Shape.Need.OPTIONAL) {
        member.reader().read(target, this);
      }
    }
    shape.checkComplete(seen);
  }

  private static int depthChange(JsonToken token) {
    return token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
  }

  private void expect(boolean holds, String type) throws InvalidRequestException {
    if (!holds) {
      throw invalid("`" + path(field, index) + "` must be " + type + ".");
    }
  }

  private InvalidRequestException outOfRange() {
    return invalid("`" + path(field, index) + "` is far out of range. Give a smaller number.");
  }

  private static CharBuffer decode(byte[] body) throws InvalidRequestException {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(body));
    } catch (CharacterCodingException e) {
      throw invalid("The body is not valid UTF-8. Send JSON text in UTF-8.");
    }
  }
}
