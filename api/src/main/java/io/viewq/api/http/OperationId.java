package io.viewq.api.http;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import io.viewq.state.validation.InvalidRequestException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code SESSION:SEQ}, which a write has in its {@code Idempotency-Key} header. */
record OperationId(String session, long seq) {
  private static final AsciiString HEADER = AsciiString.cached("idempotency-key");
  // Above any operation's ID. A session's key may be longer than a proxy takes in a response.
  private static final int LONGEST_ECHO = 256;

  static OperationId of(HttpRequest request) throws InvalidRequestException {
    String key = keyOf(request);
    if (key == null) {
      throw invalid(
          "The Idempotency-Key header is missing. Open a session, and send SESSION:SEQ,"
              + " counting SEQ up from 1.");
    }
    return parse(key);
  }

  static OperationId parse(String key) throws InvalidRequestException {
    int colon = key.lastIndexOf(':');
    if (colon < 0 || key.startsWith("+", colon + 1)) {
      throw malformed();
    }
    try {
      return new OperationId(
          key.substring(0, colon), Long.parseLong(key, colon + 1, key.length(), 10));
    } catch (NumberFormatException e) {
      throw malformed();
    }
  }

  /** Returns the header without the quotes that it may have, or null if there is none. */
  static @Nullable String keyOf(HttpRequest request) throws InvalidRequestException {
    List<String> keys = request.headers().getAll(HEADER);
    if (keys.isEmpty()) {
      return null;
    }
    if (keys.size() > 1) {
      throw invalid("The Idempotency-Key header is given twice. Give it once.");
    }
    String key = keys.getFirst();
    boolean quoted = key.length() >= 2 && key.startsWith("\"") && key.endsWith("\"");
    return quoted ? key.substring(1, key.length() - 1) : key;
  }

  /** Returns the session that the request names, or "" if it has no valid ID. */
  static String sessionOf(HttpRequest request) {
    try {
      return of(request).session();
    } catch (InvalidRequestException _) {
      return "";
    }
  }

  /** Adds the request's key, by which a client can tell that the response is to its own request. */
  static Response echo(HttpRequest request, Response response) {
    String key = request.headers().get(HEADER);
    boolean isFit = key != null && key.length() <= LONGEST_ECHO && isPrintable(key);
    return isFit ? response.with("Idempotency-Key", key) : response;
  }

  private static boolean isPrintable(String key) {
    for (int i = 0; i < key.length(); i++) {
      char c = key.charAt(i);
      if (c < ' ' || c > '~') {
        return false;
      }
    }
    return true;
  }

  private static InvalidRequestException malformed() {
    return invalid(
        "An operation's ID, as in Idempotency-Key, must be SESSION:SEQ,"
            + " where SEQ is from 1 to 2^63 - 1.");
  }
}
