package io.viewq.cli.cluster;

import io.viewq.cluster.security.Certificates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The option that says where a secure cluster's new certificates come from. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class CertificateOption {
  @Option(
      names = "--certificates",
      paramLabel = "DIR",
      description = "Use nK.pem and nK.key from DIR, instead of the cluster's own authority.")
  private Optional<Path> own;

  boolean isGiven() {
    return own.isPresent();
  }

  /**
   * A node does not start with a certificate that the {@code ca.pem} in its home does not cover.
   */
  Certificates sourceForRenewal(Path clusterDirectory, Path home) throws IOException {
    return own.isPresent()
        ? Certificates.in(own.get(), home)
        : Certificates.ofClusterTrustedIn(clusterDirectory, home);
  }

  /** A new node and its peers must trust each other, whichever authorities the option names. */
  Certificates sourceForNewNode(Path clusterDirectory) throws IOException {
    return own.isPresent()
        ? Certificates.in(own.get(), clusterDirectory)
        : Certificates.ofCluster(clusterDirectory);
  }
}
