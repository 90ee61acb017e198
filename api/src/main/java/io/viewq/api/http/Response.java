package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * An HTTP response. Nothing in its head comes from a client, but for {@link OperationId#echo}.
 *
 * @param headers whole header lines, each with its line end
 */
record Response(HttpResponseStatus status, String headers, byte[] body) {
  private static final String JSON = "Content-Type: application/json\r\n";

  static Response json(HttpResponseStatus status, JsonWriter.Members members) {
    return json(status, JsonWriter.encode(members));
  }

  static Response json(HttpResponseStatus status, byte[] body) {
    return new Response(status, JSON, body);
  }

  static Response ok(JsonWriter.Members members) {
    return json(HttpResponseStatus.OK, members);
  }

  static Response encoded(byte[] json) {
    return new Response(HttpResponseStatus.OK, JSON, json);
  }

  Response with(String header, String value) {
    return new Response(status, headers + header + ": " + value + "\r\n", body);
  }

  /** A cached read would not be linearizable, so no response may be stored. */
  byte[] head(boolean keepAlive) {
    String head =
        "HTTP/1.1 "
            + status.code()
            + " "
            + status.reasonPhrase()
            + "\r\n"
            + DateHeader.lineFor(status)
            + headers
            + "Content-Length: "
            + body.length
            + "\r\nCache-Control: no-store\r\nConnection: "
            + (keepAlive ? "keep-alive" : "close")
            + "\r\n\r\n";
    return head.getBytes(US_ASCII);
  }
}
