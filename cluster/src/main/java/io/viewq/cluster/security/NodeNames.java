package io.viewq.cluster.security;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.group.NodeId;
import java.net.InetAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which node a certificate belongs to. It must name the node's host exactly, since a wildcard would
 * fit all nodes. A {@code viewq:} URI, if it has one, tells apart the nodes that share a host.
 */
final class NodeNames {
  private static final String SCHEME = "viewq:";

  // The kinds of subject alternative name, from RFC 5280.
  private static final int DNS_NAME = 2;
  private static final int URI_NAME = 6;
  private static final int IP_ADDRESS = 7;

  private NodeNames() {}

  static String uriOf(ClusterConfig cluster, NodeId node) {
    return SCHEME + "//" + cluster.name() + "/" + node;
  }

  /**
   * Returns why the certificate is not the node's, or null if it is. Where the node's address is
   * not known, only its URI will do.
   */
  static @Nullable String objectionTo(
      X509Certificate certificate, ClusterConfig cluster, NodeId node, @Nullable Address address)
      throws CertificateParsingException {

    if (address == null) {
      return names(certificate, URI_NAME).anyMatch(uriOf(cluster, node)::equals)
          ? null
          : "the map here lacks %s at that address, and the certificate lacks the name %s"
              .formatted(node, uriOf(cluster, node));
    }
    boolean namesHost =
        names(certificate, DNS_NAME).anyMatch(address.host()::equalsIgnoreCase)
            || names(certificate, IP_ADDRESS)
                .map(InetAddress::ofLiteral)
                .anyMatch(ip -> address.ip().equals(Optional.of(ip)));
    if (!namesHost) {
      return "the certificate does not list %s, the host of %s, as a subject alternative name"
          .formatted(address.host(), node);
    }
    List<String> nodes =
        names(certificate, URI_NAME).filter(uri -> uri.startsWith(SCHEME)).toList();
    return nodes.isEmpty() || nodes.contains(uriOf(cluster, node))
        ? null
        : "the certificate belongs to %s, not to %s"
            .formatted(nodes.getFirst(), uriOf(cluster, node));
  }

  private static Stream<String> names(X509Certificate certificate, int kind)
      throws CertificateParsingException {
    return Stream.ofNullable(certificate.getSubjectAlternativeNames())
        .flatMap(Collection::stream)
        .filter(name -> name.getFirst().equals(kind))
        .map(name -> (String) name.get(1));
  }
}
