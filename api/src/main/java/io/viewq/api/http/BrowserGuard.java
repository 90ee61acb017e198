package io.viewq.api.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages from using their visitor's browser to reach the node.
 *
 * <p>A browser names the page's site in {@code Origin} on every POST, and on every request whose
 * answer another site could read. A page can also point its own name at 127.0.0.1, and so become
 * the same site (DNS rebinding). Its {@code Host} is then that name with this node's port, whereas
 * a load balancer passes on a port of its own, or none.
 */
final class BrowserGuard {
  private static final String DEFAULT_PORT = "80";

  private final boolean onLoopback;
  private final String ownName;
  private final String ownPort;

  BrowserGuard(InetSocketAddress address) {
    this.onLoopback = address.getAddress().isLoopbackAddress();
    this.ownName = address.getHostString();
    this.ownPort = Integer.toString(address.getPort());
  }

  /** Returns why the request is refused, or null if it is not. */
  @Nullable String objectionTo(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST, "");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null && !isSameSite(origin, host)) {
      return "A web page of another site may not use this node. Call it from a server instead.";
    }
    if (onLoopback && !host.isEmpty() && mayBeRebound(host, origin != null)) {
      return "The Host header names another site. Address this node as localhost or by its IP.";
    }
    return null;
  }

  private static boolean isSameSite(String origin, String host) {
    return origin.equalsIgnoreCase("http://" + host) || origin.equalsIgnoreCase("https://" + host);
  }

  private boolean mayBeRebound(String host, boolean fromBrowser) {
    int colon = host.lastIndexOf(':');
    boolean hasPort = colon > host.lastIndexOf(']');
    String name = hasPort ? host.substring(0, colon) : host;
    String port = hasPort ? host.substring(colon + 1) : DEFAULT_PORT;
    return (fromBrowser || port.equals(ownPort)) && !isBeyondDns(name);
  }

  /** Whether no stranger's name server has a say in where the name leads. */
  private boolean isBeyondDns(String name) {
    return name.equalsIgnoreCase(ownName)
        || name.equalsIgnoreCase("localhost")
        || name.toLowerCase(Locale.ROOT).endsWith(".localhost")
        || NetUtil.isValidIpV4Address(name)
        || NetUtil.isValidIpV6Address(name);
  }
}
