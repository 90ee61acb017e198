package io.viewq.lab.history;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.MessageLite;
import io.viewq.lab.history.Entry.Exchange;
import java.util.Locale;

/** Shows parts of a record on one line. */
public final class Text {
  private static final int MAX_MESSAGE_CHARS = 1_500;

  private Text() {}

  public static String time(long nanos) {
    return String.format(Locale.ROOT, "%.3f s", nanos / 1e9);
  }

  @SuppressWarnings("LiteProtoToString") // Only a shrinker such as R8 would garble it.
  public static String of(MessageLite message) {
    // The first line is a comment that names the class.
    String fields = message.toString().lines().skip(1).map(String::strip).collect(joining(" "));
    return "{" + fields.substring(0, Math.min(fields.length(), MAX_MESSAGE_CHARS)) + "}";
  }

  public static String of(Exchange exchange) {
    return "%s sent at %s through %s got %s at %s"
        .formatted(
            of(exchange.request()),
            time(exchange.sentNanos()),
            exchange.node() == Exchange.JAVA_CLIENT ? "the Java client" : "n" + exchange.node(),
            of(exchange.reply()),
            time(exchange.receivedNanos()));
  }
}
