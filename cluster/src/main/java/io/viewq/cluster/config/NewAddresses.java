package io.viewq.cluster.config;

import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses addresses with which a new node could not work. Nodes that exist are not held to this, so
 * that they still start and can be replaced. Names are not looked up, since they need lead to the
 * nodes only from the cluster's own network, and only once those run.
 */
public final class NewAddresses {
  private static final Pattern ENDS_IN_A_NUMBER = Pattern.compile("(^|[.])[0-9]+[.]?$");
  private static final Pattern LEADING_ZERO = Pattern.compile("(^|[.])0[0-9]");
  private static final Pattern LONG_LABEL = Pattern.compile("[^.]{64}");
  private static final InetAddress BROADCAST = InetAddress.ofLiteral("255.255.255.255");

  private NewAddresses() {}

  /** Throws unless nodes at the new addresses could work with each other and the present ones. */
  public static void check(List<Address> added, List<Address> present, Protection protection) {
    for (Address address : added) {
      address.requireUsable(protection);
      address
          .ip()
          .ifPresentOrElse(ip -> checkIp(address, ip), () -> checkName(address, protection));
    }
    List<Address> all = Stream.concat(added.stream(), present.stream()).toList();
    requireNotBoth(
        all,
        Address::isLoopback,
        address -> !address.isLoopback(),
        "%s is a loopback address, which %s cannot reach from another machine;"
            + " give each node an address that all the others can dial");
    requireNotBoth(
        all,
        address -> address.ip().orElse(null) instanceof Inet4Address,
        address -> address.ip().orElse(null) instanceof Inet6Address,
        "%s is IPv4 and %s is IPv6, so neither can reach the other: a node dials its peers from"
            + " its own address. Use one kind for all nodes");
  }

  private static void checkIp(Address address, InetAddress ip) {
    if (ip.isMulticastAddress() || ip.equals(BROADCAST)) {
      throw refusal(address, "is a multicast or broadcast address; give the node's own");
    }
    if (ip instanceof Inet6Address && ip.isLinkLocalAddress()) {
      throw refusal(
          address,
          "is link-local, so it cannot be dialled without naming an interface; give a routable one");
    }
    if (ip instanceof Inet4Address && LEADING_ZERO.matcher(address.host()).find()) {
      throw refusal(
          address, "has a leading zero, which some clients read as octal; leave that out");
    }
  }

  private static void checkName(Address address, Protection protection) {
    String name = address.host();
    if (ENDS_IN_A_NUMBER.matcher(name).find()) {
      throw refusal(address, "is not an IP address, which has four numbers from 0 to 255");
    }
    if (name.contains("_")) {
      throw refusal(
          address,
          "has an underscore, which TLS and HTTP clients refuse in a host's name;"
              + " give another name or the IP address");
    }
    if (!isHostOfAUrl(name) || LONG_LABEL.matcher(name).find()) {
      throw refusal(
          address,
          "is not a host's name: each part between dots has 1 to 63 letters, digits and inner"
              + " hyphens, and the last of several begins with a letter");
    }
    if (protection == Protection.SECURE && name.endsWith(".")) {
      throw refusal(address, "has a final dot, so no certificate would match it; leave that out");
    }
  }

  private static boolean isHostOfAUrl(String name) {
    try {
      return new URI("http://" + name).getHost() != null;
    } catch (URISyntaxException _) {
      return false;
    }
  }

  private static void requireNotBoth(
      List<Address> all, Predicate<Address> one, Predicate<Address> other, String problem) {
    Optional<Address> first = all.stream().filter(one).findFirst();
    Optional<Address> second = all.stream().filter(other).findFirst();
    if (first.isPresent() && second.isPresent()) {
      throw new ConfigException(problem.formatted(first.get(), second.get()));
    }
  }

  private static ConfigException refusal(Address address, String problem) {
    return new ConfigException(address + " " + problem);
  }
}
