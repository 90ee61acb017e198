package io.viewq.cluster.config;

import io.netty.util.NetUtil;
import io.viewq.protocol.Framing;
import java.net.InetAddress;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a node is.
 *
 * @param host a name or an IP address, without brackets
 * @param port for HTTP; the native protocol and the node's peers use the next two
 */
public record Address(String host, int port) {
  private static final int PORTS = 3;
  private static final int LAST_PORT = 65_536 - PORTS;
  private static final Pattern FORM =
      Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9._-]{1,253})):([0-9]{1,5})");

  public Address {
    if (port < 1 || port > LAST_PORT) {
      throw new ConfigException(
          "%s:%d needs a port between 1 and %d; a node also uses the next two"
              .formatted(host, port, LAST_PORT));
    }
  }

  /** Reads {@code HOST:PORT}. */
  public static Address parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()
        || (parts.group(1) != null && !NetUtil.isValidIpV6Address(parts.group(1)))) {
      throw new ConfigException(
          "'%s' is not HOST:PORT, such as 10.0.0.1:7400 or [::1]:7400".formatted(text));
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return new Address(host, Integer.parseInt(parts.group(3)));
  }

  public int nativePort() {
    return port + Framing.PORT_OFFSET;
  }

  public int peerPort() {
    return port + PORTS - 1;
  }

  /** Returns the host's IP address, unless that takes a look-up. */
  public Optional<InetAddress> ip() {
    return host.equalsIgnoreCase("localhost")
        ? Optional.of(InetAddress.getLoopbackAddress())
        : Optional.ofNullable(NetUtil.createInetAddressFromIpAddressString(host));
  }

  public boolean isLoopback() {
    return ip().filter(InetAddress::isLoopbackAddress).isPresent();
  }

  /** Throws unless a node of a cluster with that protection may have this address. */
  public void requireUsable(Protection protection) {
    if (ip().filter(InetAddress::isAnyLocalAddress).isPresent()) {
      throw new ConfigException(this + " names no host; give the address that peers should dial");
    }
    if (protection == Protection.LOOPBACK && !isLoopback()) {
      throw new ConfigException(
          this
              + " is not a loopback address, and this cluster has no TLS or tokens. Create it"
              + " anew for that host, or with --insecure if everyone on the network is trusted");
    }
  }

  /** Whether two nodes with these addresses would need the same port of the same host. */
  public boolean overlaps(Address other) {
    return Math.abs(port - other.port) < PORTS && machine().equals(other.machine());
  }

  /** Returns the host in a spelling that can be compared. */
  public String machine() {
    return ip().map(InetAddress::getHostAddress).orElseGet(() -> host.toLowerCase(Locale.ROOT));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
