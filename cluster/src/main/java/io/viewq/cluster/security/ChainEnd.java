package io.viewq.cluster.security;

import static java.util.Comparator.naturalOrder;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Tells when a node's certificate stops being accepted: when it, or one that it rests on, ends. */
final class ChainEnd {
  private ChainEnd() {}

  /** Takes the node's certificate and then the intermediate ones, and the trusted authorities. */
  static Instant of(List<X509Certificate> chain, List<X509Certificate> authorities) {
    return endOf(chain.getFirst(), Stream.concat(chain.stream(), authorities.stream()).toList());
  }

  /** Of several issuers, as while an authority is being renewed, the longest-lived will do. */
  private static Instant endOf(X509Certificate certificate, List<X509Certificate> known) {
    List<X509Certificate> others =
        known.stream().filter(each -> !each.equals(certificate)).toList();
    Instant own = certificate.getNotAfter().toInstant();
    if (hasSigned(certificate, certificate)) {
      return own;
    }
    return others.stream()
        .filter(issuer -> hasSigned(issuer, certificate))
        .map(issuer -> endOf(issuer, others))
        .max(naturalOrder())
        .filter(own::isAfter)
        .orElse(own);
  }

  private static boolean hasSigned(X509Certificate issuer, X509Certificate certificate) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
