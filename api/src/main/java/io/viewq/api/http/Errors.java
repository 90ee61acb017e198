package io.viewq.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The errors that arise in the HTTP port itself. */
final class Errors {
  private static final int EXCERPT_CHARS = 120;

  private Errors() {}

  static Response of(ErrorCode code, String message) {
    return ReplyJson.responseTo(Replies.failure(code, message));
  }

  static Response notFound(String message) {
    return of(HttpResponseStatus.NOT_FOUND, "not_found", message);
  }

  static Response methodNotAllowed(String allowed) {
    return of(
            HttpResponseStatus.METHOD_NOT_ALLOWED,
            "method_not_allowed",
            "This path takes only " + allowed + ". Change the method.")
        .with("Allow", allowed);
  }

  static Response requestTimeout() {
    return of(
        HttpResponseStatus.REQUEST_TIMEOUT,
        "request_timeout",
        "The rest of the request did not arrive in time. Send it again.");
  }

  static Response unsupportedEncoding() {
    return of(
            HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
            "unsupported_encoding",
            "The body is compressed. Send it as plain JSON, without Content-Encoding.")
        .with("Accept-Encoding", "identity");
  }

  static Response changeRefused(String reason) {
    return of(HttpResponseStatus.CONFLICT, "change_refused", reason);
  }

  static Response revocationUnconfirmed(String message) {
    return of(HttpResponseStatus.SERVICE_UNAVAILABLE, "revocation_unconfirmed", message)
        .with("Retry-After", "1");
  }

  static Response wrongCluster(String message) {
    return of(HttpResponseStatus.MISDIRECTED_REQUEST, "wrong_cluster", message);
  }

  static Response notReady(String message) {
    return of(HttpResponseStatus.SERVICE_UNAVAILABLE, "not_ready", message)
        .with("Retry-After", "1");
  }

  /** Returns as much of a client's text as a message should repeat. */
  static String excerpt(@Nullable String text) {
    String whole = String.valueOf(text);
    return whole.length() <= EXCERPT_CHARS ? whole : whole.substring(0, EXCERPT_CHARS) + "...";
  }

  private static Response of(HttpResponseStatus status, String code, String message) {
    return Response.json(
        status,
        json -> json.object("error", error -> error.put("code", code).put("message", message)));
  }
}
