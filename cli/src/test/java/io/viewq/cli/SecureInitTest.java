package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.security.Certificates;
import io.viewq.cluster.security.SecureDirectory;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecureInitTest {
  private static final String NODES = "192.0.2.1:7400,db.example:7400,192.0.2.3:7400";

  @TempDir private Path scratch;

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:7400, --groups=1, LOOPBACK",
    "127.0.0.1:7400, --secure, SECURE",
    "[2001:db8::1]:7400, --groups=1, SECURE",
    "192.0.2.1:7400, --insecure, INSECURE"
  })
  void theHostsAndFlagsDecide(String nodes, String flag, Protection expected) {
    init("c", nodes, flag);

    assertThat(NodeFile.read(scratch.resolve("c/n1")).cluster().protection()).isEqualTo(expected);
    assertThat(Files.exists(scratch.resolve("c/admin.token")))
        .isEqualTo(expected == Protection.SECURE);
  }

  @Test
  void secretsAreTheOwnersAloneAndNodesGetOnlyTheirOwn() throws IOException {
    Outcome created = init("c", NODES, "--groups=1");
    Path cluster = scratch.resolve("c");
    Outcome issued =
        run(
            "token",
            cluster.toString(),
            "--role=device",
            "--name=r",
            "--out=" + cluster.resolve("r.token"));

    for (String secret :
        List.of("admin.token", "r.token", "keys/ca.key", "keys/token.key", "n2/node.key")) {
      Path file = cluster.resolve(secret);
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
      assertThat(created.toString() + issued).doesNotContain(Files.readString(file).strip());
    }
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(cluster.resolve("n2"))))
        .isEqualTo("rwx------");
    assertThat(cluster.resolve("n2").toFile().list())
        .containsExactlyInAnyOrder("node.toml", "ca.pem", "node.pem", "node.key", "token.pub");
  }

  @Test
  void ownCertificatesAreCheckedBeforeAnythingIsWritten() throws Exception {
    Path own = Files.createDirectory(scratch.resolve("own"));
    selfSign(own, "db.example");
    String flag = "--certificates=" + own;
    init("other", "db.example:7400", "--secure");

    assertThat(init("good", "db.example:7400", flag).exitCode()).isZero();
    assertThat(scratch.resolve("good/keys/ca.key")).doesNotExist();
    assertThat(init("c", "192.0.2.1:7400", flag).err()).contains("does not list 192.0.2.1");
    assertThat(init("c", "db.example:7400,db.example:7410,db.example:7420", flag).err())
        .contains("n2.pem", "missing");
    Files.copy(
        scratch.resolve("other/ca.pem"),
        own.resolve("ca.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(init("c", "db.example:7400", flag).err()).contains("certification path");
    Files.copy(
        scratch.resolve("other/n1/node.key"),
        own.resolve("n1.key"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(init("c", "db.example:7400", flag).err()).contains("n1 cannot use");
    assertThat(scratch.resolve("c")).doesNotExist();
  }

  @Test
  void pemFilesMayBeUntidyAndAKeyBesideACertificateIsNotPublished() throws Exception {
    Path own = Files.createDirectory(scratch.resolve("own"));
    selfSign(own, "db.example");
    String certificate = Files.readString(own.resolve("n1.pem"));
    String key = Files.readString(own.resolve("n1.key"));
    String saved = "\uFEFF" + (certificate.strip() + key).replace("\n", "  \r\n");
    for (String file : List.of("ca.pem", "n1.pem", "n1.key")) {
      Files.writeString(own.resolve(file), saved);
    }
    String flag = "--certificates=" + own;

    assertThat(init("c", "db.example:7400", flag).err()).isEmpty();
    for (String file : List.of("ca.pem", "n1/ca.pem", "n1/node.pem")) {
      assertThat(scratch.resolve("c").resolve(file)).hasContent(certificate);
    }
    Files.writeString(own.resolve("n1.key"), key.replace("RSA PRIVATE", "ENCRYPTED PRIVATE"));
    assertThat(init("d", "db.example:7400", flag).err()).contains("n1.key is encrypted");
    Files.writeString(own.resolve("n1.pem"), certificate.substring(0, 200));
    assertThat(init("d", "db.example:7400", flag).err()).contains("n1.pem is damaged or cut short");
    Files.write(own.resolve("ca.pem"), new byte[] {0x30, (byte) 0x82});
    assertThat(init("d", "db.example:7400", flag).err()).contains("ca.pem holds no certificate");
  }

  @Test
  void renewSignsNothingForANodeThatNoLongerTrustsTheClustersOwnAuthority() throws IOException {
    init("c", NODES, "--groups=1");
    Path home = scratch.resolve("c/n1");
    Path trusted = home.resolve("ca.pem");
    Files.writeString(trusted, Certificates.generated(NodeFile.read(home).cluster()).authority());
    String key = Files.readString(home.resolve("node.key"));

    Outcome refused = run("renew", scratch.resolve("c").toString(), "n1");

    assertThat(refused.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(refused.err()).contains(trusted.toString(), "--certificates");
    assertThat(home.resolve("node.key")).hasContent(key);
  }

  @Test
  void renewWritesNothingUnlessEveryNodeTrustsItsNewCertificate() throws IOException {
    init("c", NODES, "--groups=1");
    Path site = scratch.resolve("c");
    Path own = Files.createDirectory(scratch.resolve("own"));
    Certificates next = Certificates.generated(NodeFile.read(site.resolve("n1")).cluster());
    Files.writeString(own.resolve("ca.pem"), next.authority());
    for (String node : List.of("n1", "n2")) {
      Certificates.Issued issued = next.issue(NodeFile.read(site.resolve(node)));
      Files.writeString(own.resolve(node + ".pem"), issued.chain());
      Files.writeString(own.resolve(node + ".key"), issued.key());
    }
    String both = Files.readString(site.resolve("ca.pem")) + next.authority();
    Files.writeString(site.resolve("n1/ca.pem"), both);
    String key = Files.readString(site.resolve("n1/node.key"));
    String[] renew = {"renew", site.toString(), "n1", "n2", "--certificates=" + own};

    Outcome refused = run(renew);
    assertThat(refused.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(refused.err()).contains(site.resolve("n2/ca.pem").toString(), "every ca.pem");
    assertThat(site.resolve("n1/node.key")).hasContent(key);

    Files.writeString(site.resolve("n2/ca.pem"), both);
    Files.delete(own.resolve("ca.pem"));
    assertThat(run(renew).exitCode()).isZero();
    assertThat(site.resolve("n2/node.key")).hasSameTextualContentAs(own.resolve("n2.key"));
  }

  @Test
  void renewSaysWhatBoundsTheNewCertificates() {
    init("c", NODES, "--groups=1");

    assertThat(run("renew", scratch.resolve("c").toString(), "n1").out())
        .contains("Wrote node.pem and node.key", "good until", "only in its last year")
        .doesNotContain("Prolonged");
  }

  @Test
  void renewProlongsAnAuthorityThatIsEndingForEachNodeInItsTurn() throws Exception {
    init("c", NODES, "--groups=1");
    Path site = scratch.resolve("c");
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    Object ending = selfSigned(keys, "SHA256withECDSA", "authority");
    writePem(site.resolve("keys/ca.key"), new JcaPKCS8Generator(keys.getPrivate(), null));
    for (String file : List.of("ca.pem", "n1/ca.pem", "n2/ca.pem")) {
      writePem(site.resolve(file), ending);
    }

    assertThat(run("renew", site.toString(), "n1").out()).contains("give every client that file");
    assertThat(run("renew", site.toString(), "n2").out()).contains("Wrote ca.pem, node.pem and");

    for (String node : List.of("n1", "n2")) {
      assertThat(SecureDirectory.expiryIn(site.resolve(node)))
          .isAfter(Instant.now().plus(Duration.ofDays(3_000)));
    }
  }

  @Test
  void mistakesAreNamed() {
    init("plain", "127.0.0.1:7400", "--groups=1");
    String plain = scratch.resolve("plain").toString();

    assertThat(run("token", plain, "--role=device", "--name=r").err()).contains("secure cluster");
    assertThat(run("token", plain, "--role=robot", "--name=r").err()).contains("read-only");
    assertThat(run("init", plain, "--nodes=" + NODES, "--secure", "--insecure").err())
        .contains("cannot go with");
    assertThat(run("status", "--cluster", plain, "--token-file=t").err()).contains("only over TLS");
  }

  /** Writes what an operator might bring: an RSA key in PKCS #1, and no name but the host's. */
  private static void selfSign(Path directory, String host) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(2048);
    KeyPair keys = generator.generateKeyPair();
    Object certificate = selfSigned(keys, "SHA256withRSA", host);
    writePem(directory.resolve("ca.pem"), certificate);
    writePem(directory.resolve("n1.pem"), certificate);
    writePem(directory.resolve("n1.key"), keys.getPrivate());
  }

  /** Returns a certificate that ends in a day. */
  @SuppressWarnings("JavaUtilDate") // The library takes nothing else.
  private static Object selfSigned(KeyPair keys, String signature, String host) throws Exception {
    X500Name name = new X500Name("CN=" + host);
    Date end = Date.from(Instant.now().plus(Duration.ofDays(1)));
    return new JcaX509v3CertificateBuilder(
            name, BigInteger.ONE, new Date(0), end, name, keys.getPublic())
        .addExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(new GeneralName(GeneralName.dNSName, host)))
        .build(new JcaContentSignerBuilder(signature).build(keys.getPrivate()));
  }

  private static void writePem(Path file, Object content) throws IOException {
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(content);
    }
  }

  private Outcome init(String directory, String nodes, String flag) {
    return run("init", scratch.resolve(directory).toString(), "--nodes", nodes, flag);
  }
}
