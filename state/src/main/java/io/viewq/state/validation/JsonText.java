package io.viewq.state.validation;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static io.viewq.state.validation.InvalidRequestException.tooLarge;

import io.viewq.protocol.Limits;
import io.viewq.state.hashing.JsonMeaning;
import io.viewq.state.hashing.JsonMeaning.RepeatedNames;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.exc.StreamConstraintsException;

/** Checks payloads and results, and hashes their meaning in the same pass. */
public final class JsonText {
  private JsonText() {}

  /** Explains why a parser from {@link JsonMeaning#parsersFor} gave up on {@code subject}. */
  public static InvalidRequestException refusal(String subject, JacksonException cause) {
    if (cause instanceof StreamConstraintsException) {
      return invalid(subject + " is nested over " + Limits.JSON_DEPTH + " deep. Flatten it.");
    }
    String place =
        cause.getLocation() == null ? "" : " at character " + cause.getLocation().getCharOffset();
    // Jackson ends some messages with a second place, which it has been told to withhold.
    String why = cause.getOriginalMessage().replaceFirst(" [(][^()\\[]*\\[Source: .*", "");
    return invalid(subject + " is not valid JSON" + place + ": " + why);
  }

  /** Checks that the bytes are one JSON value, and returns its {@link JsonMeaning}. */
  static long hashOf(
      String field, byte[] bytes, int offset, int length, RepeatedNames repeats, Runnable onRepeat)
      throws InvalidRequestException {
    if (length > Limits.PAYLOAD_BYTES) {
      throw tooLarge(
          "`%s` takes %s bytes, and the limit is %s. Store it elsewhere and send a reference."
              .formatted(field, length, Limits.PAYLOAD_BYTES));
    }
    String json = Fields.decode(bytes, offset, length);
    if (json == null) {
      throw invalid("`" + field + "` is not valid UTF-8. Send JSON text in UTF-8.");
    }
    try (JsonParser parser = JsonMeaning.parserOf(json)) {
      if (parser.nextToken() == null) {
        throw invalid("`" + field + "` is missing. Give any JSON value, such as null.");
      }
      long meaning = JsonMeaning.ofCurrentValue(parser, repeats, onRepeat);
      if (parser.nextToken() != null) {
        throw invalid("`" + field + "` has several JSON values. Put them in an array.");
      }
      return meaning;
    } catch (JacksonException e) {
      throw refusal("`" + field + "`", e);
    }
  }
}
