package io.viewq.client.engine;

import io.viewq.protocol.Framing;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A node as users name it: by its host and its HTTP port. */
public final class Address {
  private static final Pattern FORM =
      Pattern.compile("(\\[[0-9A-Fa-f:.]+\\]|[A-Za-z0-9._-]+):([1-9][0-9]{0,4})");
  private static final int MAX_PORT = 65_535 - Framing.PORT_OFFSET;

  final String host;
  private final int httpPort;

  Address(String host, int httpPort) {
    this.host = host;
    this.httpPort = httpPort;
  }

  public static Address parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(2)) > MAX_PORT) {
      throw new IllegalArgumentException("a node is HOST:PORT, not '" + text + "'");
    }
    return new Address(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  int nativePort() {
    return httpPort + Framing.PORT_OFFSET;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Address
        && ((Address) other).host.equals(host)
        && ((Address) other).httpPort == httpPort;
  }

  @Override
  public int hashCode() {
    return 31 * host.hashCode() + httpPort;
  }

  @Override
  public String toString() {
    return host + ":" + httpPort;
  }
}
