package io.viewq.cluster.security;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** One cluster's own certificate authority. Its keys are P-256: cheap, and known everywhere. */
final class OwnAuthority implements Certificates {
  /** An expiry stops a warehouse, so it is far off. */
  private static final Duration LIFETIME = Duration.ofDays(3_650);

  /**
   * No sooner is the authority prolonged. That ends the nodes' warning, which is the only one that
   * clients with the old certificate get, so it must not be a side effect of a routine renewal.
   */
  private static final Duration LAST_YEAR = Duration.ofDays(365);

  /** For hosts and devices whose clocks are behind. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private static final String SIGNATURE = "SHA256withECDSA";
  private static final int SERIAL_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final KeyPair keys;
  private final X500Name name;
  private final String certificate;
  private final Instant end;

  /** Reads an authority that was made earlier. */
  OwnAuthority(Path certificateFile, Path keyFile) throws IOException {
    PrivateKey key = Pem.readPrivateKey(keyFile, "EC");
    // While the authority is being changed, the file has the other one too.
    X509Certificate own =
        Pem.readCertificates(certificateFile).stream()
            .filter(candidate -> arePair(candidate.getPublicKey(), key))
            .findFirst()
            .orElseThrow(
                () ->
                    new ConfigException(
                        "%s is the key of no certificate in %s, so no node would take what it signs; bring your own with --certificates"
                            .formatted(keyFile, certificateFile)));
    keys = new KeyPair(own.getPublicKey(), key);
    name = X500Name.getInstance(own.getSubjectX500Principal().getEncoded());
    certificate = Pem.certificatesIn(certificateFile);
    end = own.getNotAfter().toInstant();
  }

  /** Makes a new one. */
  OwnAuthority(ClusterConfig cluster) throws IOException {
    keys = newKeys();
    end = Instant.now().plus(LIFETIME);
    name = new X500Name("CN=viewq cluster " + cluster.name());
    certificate =
        sign(
            begin(name, keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  @Override
  public String authority() {
    return certificate;
  }

  @Override
  public Optional<String> authorityKey() throws IOException {
    return Optional.of(Pem.of(keys.getPrivate()));
  }

  @Override
  public Issued issue(NodeConfig node) throws IOException {
    KeyPair nodeKeys = newKeys();
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    String chain =
        sign(
            begin(new X500Name("CN=" + node.self()), nodeKeys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, namesOf(node)));
    return new Issued(chain, Pem.of(nodeKeys.getPrivate()));
  }

  /**
   * Returns those certificates with this authority's, in its last year, made to last anew. Its name
   * and key stay, so the old and the new one vouch for the same nodes.
   */
  @SuppressWarnings("JavaUtilDate") // The library takes nothing else.
  String prolongedIn(List<X509Certificate> trusted) throws IOException {
    Instant soon = Instant.now().plus(LAST_YEAR);
    // A node's copy must not outlast the one that clients were given, or it would warn too late.
    Date later = Date.from(end.isBefore(soon) ? Instant.now().plus(LIFETIME) : end);
    StringBuilder text = new StringBuilder();
    for (X509Certificate old : trusted) {
      boolean isDue =
          old.getPublicKey().equals(keys.getPublic())
              && old.getSubjectX500Principal().equals(old.getIssuerX500Principal())
              && old.getNotAfter().toInstant().isBefore(soon);
      text.append(isDue ? sign(copyOf(old, later)) : Pem.of(old));
    }
    return text.toString();
  }

  private static X509v3CertificateBuilder copyOf(X509Certificate old, Date end) throws IOException {
    X509CertificateHolder fields;
    try {
      fields = new JcaX509CertificateHolder(old);
    } catch (CertificateException e) {
      throw new IllegalStateException("cannot encode a certificate that was decoded", e);
    }
    X509v3CertificateBuilder copy =
        new X509v3CertificateBuilder(
            fields.getIssuer(),
            new BigInteger(SERIAL_BITS, RANDOM),
            fields.getNotBefore(),
            end,
            fields.getSubject(),
            fields.getSubjectPublicKeyInfo());
    for (Object id : fields.getExtensionOIDs()) {
      copy.addExtension(fields.getExtension((ASN1ObjectIdentifier) id));
    }
    return copy;
  }

  private static GeneralNames namesOf(NodeConfig node) {
    Address address = node.address();
    List<GeneralName> names = new ArrayList<>();
    names.add(
        new GeneralName(
            GeneralName.uniformResourceIdentifier, NodeNames.uriOf(node.cluster(), node.self())));
    address
        .ip()
        .ifPresent(ip -> names.add(new GeneralName(GeneralName.iPAddress, ip.getHostAddress())));
    if (address.ip().isEmpty()) {
      names.add(new GeneralName(GeneralName.dNSName, address.host()));
    } else if (address.isLoopback()) {
      names.add(new GeneralName(GeneralName.dNSName, "localhost"));
    }
    return new GeneralNames(names.toArray(GeneralName[]::new));
  }

  @SuppressWarnings("JavaUtilDate") // The library takes nothing else.
  private X509v3CertificateBuilder begin(X500Name subject, PublicKey key) throws IOException {
    Instant now = Instant.now();
    try {
      JcaX509ExtensionUtils ids = new JcaX509ExtensionUtils();
      return new JcaX509v3CertificateBuilder(
              name,
              new BigInteger(SERIAL_BITS, RANDOM),
              Date.from(now.minus(BACKDATING)),
              Date.from(now.plus(LIFETIME)),
              subject,
              key)
          .addExtension(Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(key))
          .addExtension(
              Extension.authorityKeyIdentifier,
              false,
              ids.createAuthorityKeyIdentifier(keys.getPublic()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-1", e);
    }
  }

  private String sign(X509v3CertificateBuilder unsigned) throws IOException {
    try {
      var signer = new JcaContentSignerBuilder(SIGNATURE).build(keys.getPrivate());
      return Pem.of(new JcaX509CertificateConverter().getCertificate(unsigned.build(signer)));
    } catch (CertificateException | OperatorCreationException e) {
      throw new IllegalStateException("cannot sign a certificate", e);
    }
  }

  private static boolean arePair(PublicKey publicKey, PrivateKey privateKey) {
    try {
      Signature signature = Signature.getInstance(SIGNATURE);
      signature.initSign(privateKey);
      byte[] signed = signature.sign();
      signature.initVerify(publicKey);
      return signature.verify(signed);
    } catch (GeneralSecurityException _) {
      return false; // It is another kind of key.
    }
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has P-256", e);
    }
  }
}
