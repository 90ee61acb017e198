package io.viewq.node.peer;

import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.security.NodeSecurity;
import io.viewq.cluster.security.Tls;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** An authority that signs for any host, with or without a node's name. */
final class FirmAuthority {
  private static final X500Name NAME = new X500Name("CN=The firm");

  private final Path scratch;
  private final KeyPair keys = newKeys("EC");
  private final KeyPair tokenKeys = newKeys("RSA");
  private final X509CertificateHolder root;

  FirmAuthority(Path scratch) throws Exception {
    this.scratch = scratch;
    root =
        sign(
            begin(NAME, keys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0)));
  }

  /** Returns the TLS of whoever holds a certificate for that node's host. */
  Tls issue(NodeConfig node, boolean hasName) throws Exception {
    List<GeneralName> names = new ArrayList<>();
    names.add(new GeneralName(GeneralName.iPAddress, node.address().host()));
    if (hasName) {
      String uri = "viewq://%s/%s".formatted(node.cluster().name(), node.self());
      names.add(new GeneralName(GeneralName.uniformResourceIdentifier, uri));
    }
    KeyPair own = newKeys("EC");
    GeneralNames alternatives = new GeneralNames(names.toArray(GeneralName[]::new));
    Path home = Files.createTempDirectory(scratch, "home");
    write(home.resolve("ca.pem"), root);
    write(home.resolve("token.pub"), tokenKeys.getPublic());
    write(home.resolve("node.key"), new JcaPKCS8Generator(own.getPrivate(), null));
    write(
        home.resolve("node.pem"),
        sign(
            begin(new X500Name("CN=host"), own)
                .addExtension(Extension.subjectAlternativeName, false, alternatives)));
    return NodeSecurity.read(home, home, node).tls();
  }

  @SuppressWarnings("JavaUtilDate") // The library takes nothing else.
  private static X509v3CertificateBuilder begin(X500Name subject, KeyPair own) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        NAME,
        BigInteger.valueOf(System.nanoTime()).abs(),
        Date.from(now.minus(Duration.ofDays(1))),
        Date.from(now.plus(Duration.ofDays(1_000))),
        subject,
        own.getPublic());
  }

  private X509CertificateHolder sign(X509v3CertificateBuilder certificate) throws Exception {
    return certificate.build(
        new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
  }

  private static KeyPair newKeys(String algorithm) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(algorithm.equals("EC") ? 256 : 2_048);
    return generator.generateKeyPair();
  }

  private static void write(Path file, Object object) throws IOException {
    try (JcaPEMWriter out = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      out.writeObject(object);
    }
  }
}
