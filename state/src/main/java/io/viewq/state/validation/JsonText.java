package io.viewq.state.validation;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static io.viewq.state.validation.InvalidRequestException.tooLarge;

import com.google.protobuf.ByteString;
import io.viewq.group.Invariant;
import io.viewq.protocol.Limits;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Checks payloads and results, and hashes their meaning in the same pass. */
public final class JsonText {
  private static final JsonFactory PAYLOADS = parsersFor(Limits.JSON_DEPTH);

  /** Whether the order counts among members with one name. Most parsers keep only the last. */
  enum RepeatedNames {
    ORDERED,
    /** As in the releases before 0.2.0. It gives the same hash wherever no name is repeated. */
    UNORDERED
  }

  private JsonText() {}

  /** Returns a source of strict parsers for users' JSON, whose only limit is its depth. */
  public static JsonFactory parsersFor(int maxDepth) {
    return JsonFactory.builder()
        // Users choose the names, so a table of them that outlives the request would be theirs too.
        .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
        .recyclerPool(JsonRecyclerPools.threadLocalPool())
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(maxDepth)
                .maxNameLength(Limits.REQUEST_BYTES)
                .maxNumberLength(Limits.REQUEST_BYTES)
                .build())
        .build();
  }

  /** Explains why a parser from {@link #parsersFor} gave up on {@code subject}. */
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

  /** Returns a valid payload's {@linkplain #hashOf hash}. It is stored, so it can never change. */
  public static long meaningOf(ByteString payload) {
    return meaningOf(payload, RepeatedNames.ORDERED);
  }

  /** The same, as the releases before 0.2.0 computed it. */
  public static long formerMeaningOf(ByteString payload) {
    return meaningOf(payload, RepeatedNames.UNORDERED);
  }

  private static long meaningOf(ByteString payload, RepeatedNames repeats) {
    try {
      return hashOf("payload", payload.toByteArray(), 0, payload.size(), repeats, () -> {});
    } catch (InvalidRequestException e) {
      throw new Invariant.Violation("a payload that was accepted is invalid: " + e.getMessage());
    }
  }

  /**
   * Checks that the bytes are one JSON value. The hash ignores spacing, escapes and the order of
   * members, but not how a number is written, since its digits are kept. It runs {@code onRepeat}
   * if an object repeats a name.
   */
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
    try (JsonParser parser = PAYLOADS.createParser(ObjectReadContext.empty(), json)) {
      if (parser.nextToken() == null) {
        throw invalid("`" + field + "` is missing. Give any JSON value, such as null.");
      }
      Fingerprint hash = new Fingerprint();
      addValue(parser, hash, repeats, onRepeat);
      if (parser.nextToken() != null) {
        throw invalid("`" + field + "` has several JSON values. Put them in an array.");
      }
      return hash.value();
    } catch (JacksonException e) {
      throw refusal("`" + field + "`", e);
    }
  }

  private static void addValue(
      JsonParser parser, Fingerprint hash, RepeatedNames repeats, Runnable onRepeat) {
    switch (parser.currentToken()) {
      case START_OBJECT -> hash.add('{').add(sumOfMembers(parser, repeats, onRepeat));
      case START_ARRAY -> {
        hash.add('[');
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          addValue(parser, hash, repeats, onRepeat);
        }
        hash.add(']');
      }
      case VALUE_STRING -> addText(parser, hash.add('"'));
      default -> addText(parser, hash.add('#'));
    }
  }

  /** A sum does not depend on order, so the members need no sorting. */
  private static long sumOfMembers(JsonParser parser, RepeatedNames repeats, Runnable onRepeat) {
    Map<String, Integer> uses = new HashMap<>();
    long sum = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      Fingerprint member = new Fingerprint().add(name);
      parser.nextToken();
      addValue(parser, member, repeats, onRepeat);
      int use = uses.merge(name, 1, Integer::sum);
      if (use > 1) {
        onRepeat.run();
      }
      sum += (use > 1 && repeats == RepeatedNames.ORDERED ? member.add(use) : member).value();
    }
    return sum;
  }

  private static void addText(JsonParser parser, Fingerprint hash) {
    hash.add(parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength());
  }
}
