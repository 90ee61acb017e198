package io.viewq.state.hashing;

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
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * Hashes a JSON value. The hash ignores spacing, escapes and the order of members, but not how a
 * number is written, since its digits are kept.
 */
public final class JsonMeaning {
  private static final JsonFactory PAYLOADS = parsersFor(Limits.JSON_DEPTH);

  /** Whether the order counts among members with one name. Most parsers keep only the last. */
  public enum RepeatedNames {
    ORDERED,
    /** As in the releases before 0.2.0. It gives the same hash wherever no name is repeated. */
    UNORDERED
  }

  private JsonMeaning() {}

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

  /** Returns a parser with the limits of a payload. */
  public static JsonParser parserOf(String payload) {
    return PAYLOADS.createParser(ObjectReadContext.empty(), payload);
  }

  /** Takes a payload that has been checked. */
  public static long of(ByteString payload) {
    try (JsonParser parser = parserOf(payload.toStringUtf8())) {
      Invariant.check(parser.nextToken() != null, "a payload that was accepted is empty");
      return ofCurrentValue(parser, RepeatedNames.ORDERED, () -> {});
    } catch (JacksonException e) {
      throw new Invariant.Violation("a payload that was accepted is invalid: " + e.getMessage());
    }
  }

  /**
   * Reads up to the value's end, and throws what the parser does. It runs {@code onRepeat} if an
   * object repeats a name.
   */
  public static long ofCurrentValue(JsonParser parser, RepeatedNames repeats, Runnable onRepeat) {
    Fingerprint hash = new Fingerprint();
    addValue(parser, hash, repeats, onRepeat);
    return hash.value();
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
