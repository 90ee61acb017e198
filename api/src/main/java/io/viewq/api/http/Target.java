package io.viewq.api.http;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.viewq.state.validation.InvalidRequestException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * What a request line asks for. Segments are split before they are decoded and are never
 * normalised, because {@code a/b} and {@code ..} are names like any other.
 */
record Target(List<String> path, Map<String, String> query) {
  /** What a request through a forward proxy may have before its path. */
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("^(?i)https?://[^/?]*");

  /** Takes the target as Netty gives it: with one character for each byte. */
  static Target parse(String uri) throws InvalidRequestException {
    String local = uri.startsWith("/") ? uri : SCHEME_AND_HOST.matcher(uri).replaceFirst("");
    QueryStringDecoder decoder =
        QueryStringDecoder.builder().charset(ISO_8859_1).semicolonIsNormalChar(true).build(local);
    try {
      return new Target(segments(decoder.rawPath()), parameters(decoder));
    } catch (IllegalArgumentException e) {
      throw invalid("The path or query has a broken escape. Write a percent sign as %25.");
    }
  }

  /** Refuses other parameters, so that a typo is not silently ignored. */
  void allowOnly(List<String> parameters) throws InvalidRequestException {
    for (String name : query.keySet()) {
      if (!parameters.contains(name)) {
        throw invalid(
            "`%s` is not a query parameter here. %s"
                .formatted(
                    Errors.excerpt(name),
                    parameters.isEmpty()
                        ? "This path takes none."
                        : "Use only: " + String.join(", ", parameters) + "."));
      }
    }
  }

  private static List<String> segments(String rawPath) throws InvalidRequestException {
    List<String> segments = new ArrayList<>();
    if (rawPath.startsWith("/")) {
      for (String raw : rawPath.substring(1).split("/", -1)) {
        segments.add(isPlain(raw) ? raw : utf8(new QueryStringDecoder(raw, ISO_8859_1).path()));
      }
    }
    return segments;
  }

  /** Whether decoding would change nothing, as with nearly every segment. */
  private static boolean isPlain(String raw) {
    for (int i = 0; i < raw.length(); i++) {
      if (raw.charAt(i) == '%' || raw.charAt(i) > Byte.MAX_VALUE) {
        return false;
      }
    }
    return true;
  }

  private static Map<String, String> parameters(QueryStringDecoder decoder)
      throws InvalidRequestException {
    Map<String, String> parameters = new HashMap<>();
    for (Map.Entry<String, List<String>> entry : decoder.parameters().entrySet()) {
      String name = utf8(entry.getKey());
      if (entry.getValue().size() > 1) {
        throw invalid("`" + Errors.excerpt(name) + "` is given twice. Give it once.");
      }
      parameters.put(name, utf8(entry.getValue().getFirst()));
    }
    return parameters;
  }

  /** Lenient decoding would turn different names into one. */
  private static String utf8(String latin1) throws InvalidRequestException {
    ByteString bytes = ByteString.copyFrom(latin1, ISO_8859_1);
    if (!bytes.isValidUtf8()) {
      throw invalid("The path or query is not valid UTF-8. Percent-encode each name's UTF-8.");
    }
    return bytes.toStringUtf8();
  }
}
