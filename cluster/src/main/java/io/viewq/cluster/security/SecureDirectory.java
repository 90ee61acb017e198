package io.viewq.cluster.security;

import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.DraftFile;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.group.NodeId;
import io.viewq.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What {@code viewq init} writes for a secure cluster: its settings, certificates and keys. */
public final class SecureDirectory {
  static final String AUTHORITY_KEY_FILE = "keys/ca.key";

  private SecureDirectory() {}

  /** Returns the nodes' directories. Nothing is written if a certificate is unfit. */
  public static List<Path> create(Path directory, ClusterConfig cluster, Certificates certificates)
      throws IOException {
    List<Certificates.Issued> issued = new ArrayList<>();
    for (int number = 1; number <= cluster.nodes().size(); number++) {
      issued.add(certificates.issue(new NodeConfig(new NodeId(number), cluster)));
    }
    String authority = certificates.authority();
    KeyPair tokenKeys = newTokenKeys();

    List<Path> homes = ClusterDirectory.create(directory, cluster);
    for (int i = 0; i < homes.size(); i++) {
      writeKeys(homes.get(i), authority, issued.get(i), tokenKeys.getPublic());
    }
    DraftFile.write(directory.resolve(ClusterDirectory.AUTHORITY_FILE), authority);
    writeOperatorsSecrets(directory, certificates.authorityKey(), tokenKeys.getPrivate());
    return homes;
  }

  /** Writes the directory of a node that is being added, and returns it. */
  public static Path add(Path directory, NodeConfig node, Certificates certificates)
      throws IOException {
    Path home = ClusterDirectory.createHome(directory, node.self());
    writeKeys(
        home,
        certificates.authority(),
        certificates.issue(node),
        TokenIssuer.of(directory).publicKey());
    return ClusterDirectory.add(directory, node);
  }

  /**
   * Replaces the certificate and key in a node's directory. A full disk leaves both as they were.
   */
  public static void renew(Path home, Certificates.Issued issued) throws IOException {
    try (DraftFile key = DraftFile.ofSecret(home.resolve(NodeSecurity.KEY_FILE), issued.key());
        DraftFile chain = DraftFile.of(home.resolve(NodeSecurity.CHAIN_FILE), issued.chain())) {
      key.replace();
      chain.replace();
    }
  }

  /**
   * Prolongs the cluster's own authority, if it is in its last year, in one {@code ca.pem}: that of
   * the cluster's directory or of a node's. Returns whether it did.
   */
  public static boolean prolongAuthority(Path directory, Path holder) throws IOException {
    OwnAuthority own =
        new OwnAuthority(
            directory.resolve(ClusterDirectory.AUTHORITY_FILE),
            directory.resolve(AUTHORITY_KEY_FILE));
    Path file = holder.resolve(ClusterDirectory.AUTHORITY_FILE);
    String prolonged = own.prolongedIn(Pem.readCertificates(file));
    if (prolonged.equals(Pem.certificatesIn(file))) {
      return false;
    }
    DraftFile.write(file, prolonged);
    return true;
  }

  /** Returns when the certificate in a node's directory ends, or one that it rests on. */
  public static Instant expiryIn(Path home) throws IOException {
    return ChainEnd.of(
        Pem.readCertificates(home.resolve(NodeSecurity.CHAIN_FILE)),
        Pem.readCertificates(home.resolve(ClusterDirectory.AUTHORITY_FILE)));
  }

  private static void writeKeys(
      Path home, String authority, Certificates.Issued issued, PublicKey tokenKey)
      throws IOException {
    DraftFile.write(home.resolve(ClusterDirectory.AUTHORITY_FILE), authority);
    DraftFile.write(home.resolve(NodeSecurity.TOKEN_KEY_FILE), Pem.of(tokenKey));
    renew(home, issued);
  }

  private static void writeOperatorsSecrets(
      Path directory, Optional<String> authorityKey, PrivateKey tokenKey) throws IOException {
    Path tokenKeyFile = directory.resolve(TokenIssuer.KEY_FILE);
    DurableFiles.createDirectories(requireNonNull(tokenKeyFile.getParent()));
    SecretFiles.write(tokenKeyFile, Pem.of(tokenKey));
    if (authorityKey.isPresent()) {
      SecretFiles.write(directory.resolve(AUTHORITY_KEY_FILE), authorityKey.get());
    }
    String token = new TokenIssuer(tokenKey).issue(TokenGrant.of(Role.ADMIN, "admin"));
    SecretFiles.write(directory.resolve(ClusterDirectory.ADMIN_TOKEN_FILE), token + "\n");
  }

  static KeyPair newTokenKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance(TokenFormat.KEY_ALGORITHM);
      generator.initialize(TokenFormat.KEY_BITS);
      return generator.generateKeyPair();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has RSA", e);
    }
  }
}
