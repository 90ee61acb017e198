package io.viewq.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** The {@code Date} line of responses, which is formatted once a second. For any thread. */
final class DateHeader {
  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  private record Line(long second, String text) {}

  private static volatile Line latest = new Line(-1, "");

  private DateHeader() {}

  /**
   * A refusal that asks for a retry has none. A proxy must add one, and Python clients tell by that
   * whether the copy may have been tried at another node too. See
   * journal/decisions/refusals-behind-proxies.md.
   */
  static String lineFor(HttpResponseStatus status) {
    return ReplyJson.asksToRetryAfter(status) ? "" : now();
  }

  private static String now() {
    Instant now = Instant.now();
    Line line = latest;
    if (line.second != now.getEpochSecond()) {
      line = new Line(now.getEpochSecond(), "Date: " + FORMAT.format(now) + "\r\n");
      latest = line;
    }
    return line.text;
  }
}
