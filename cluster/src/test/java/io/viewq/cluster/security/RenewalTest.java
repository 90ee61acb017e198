package io.viewq.cluster.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Protection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RenewalTest {
  private final Instant now = Instant.now();
  @TempDir private Path site;
  private Path home;
  private NodeConfig node;

  @BeforeEach
  void create() throws IOException {
    ClusterConfig cluster = TestClusters.cluster(3, 1, 3, Protection.SECURE);
    home = SecureDirectory.create(site, cluster, Certificates.generated(cluster)).getFirst();
    node = NodeFile.read(home);
  }

  @ParameterizedTest
  @ValueSource(ints = {-3, 2})
  void aClockOutsideTheCertificatesDatesMayYetBeSet(int days) throws Exception {
    reissue(now.plus(days, DAYS), now.plus(days + 1, DAYS));

    ConfigException refusal = refusal();

    assertThat(refusal).hasMessageContaining("this machine's clock says");
    assertThat(refusal.mayPass()).isTrue();
  }

  @Test
  void theClustersOwnAuthorityIssuesWhereverItStandsAmongOthers() throws Exception {
    String other = Certificates.generated(node.cluster()).authority();
    Files.writeString(site.resolve("ca.pem"), other + Files.readString(site.resolve("ca.pem")));

    Certificates.Issued issued = Certificates.ofCluster(site).issue(node);

    Path chain = Files.writeString(home.resolve("node.pem"), issued.chain());
    Path key = Files.writeString(home.resolve("node.key"), issued.key());
    assertThatNoException()
        .isThrownBy(
            () ->
                Tls.load(node, site.resolve("ca.pem"), chain, key, InstantSource.system()).close());
  }

  @Test
  void anAuthorityThatIsNoLongerTrustedIssuesNothing() throws Exception {
    Files.writeString(site.resolve("ca.pem"), Certificates.generated(node.cluster()).authority());

    assertThatThrownBy(() -> Certificates.ofCluster(site))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("is the key of no certificate");
  }

  @Test
  void aCertificateThatBecomesValidWhileItIsTriedIsWorthAnotherTry() throws Exception {
    reissue(now.plus(1, DAYS), now.plus(3, DAYS));
    InstantSource passesItsStart = List.of(now, now.plus(2, DAYS)).iterator()::next;

    ConfigException refusal =
        catchThrowableOfType(
            ConfigException.class,
            () ->
                Tls.load(
                    node,
                    home.resolve("ca.pem"),
                    home.resolve("node.pem"),
                    home.resolve("node.key"),
                    passesItsStart));

    assertThat(refusal.mayPass()).isTrue();
  }

  @Test
  void aWrongDamagedOrMissingKeyNeedsAnOperator() throws Exception {
    Path key = home.resolve("node.key");
    Files.copy(site.resolve("n2/node.key"), key, REPLACE_EXISTING);
    assertThat(refusal().mayPass()).isFalse();
    Files.writeString(key, Files.readString(key).substring(0, 60));
    assertThat(refusal().mayPass()).isFalse();
    Files.delete(key);
    assertThat(refusal().mayPass()).isFalse();
  }

  @Test
  void aKeyBehindABrokenLinkMayYetBeMounted() throws Exception {
    Files.delete(home.resolve("node.key"));
    Files.createSymbolicLink(home.resolve("node.key"), site.resolve("secrets/node.key"));

    assertThat(refusal().mayPass()).isTrue();
  }

  @Test
  void aStartInTheMiddleOfARenewalWaitsForItsEnd() throws Exception {
    Certificates.Issued issued = Certificates.ofCluster(site).issue(node);
    Files.writeString(home.resolve("node.key"), issued.key());
    Runnable finish =
        () -> {
          try {
            SecureDirectory.renew(home, issued);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };

    Renewal renewal = new Renewal(home, home, node, finish);

    renewal.tls().close();
    assertThat(renewal.expiry()).isAfter(now);
  }

  @Test
  void aCertificateThatComesEarlyIsTakenUpOnceItIsValid() throws Exception {
    Renewal renewal = new Renewal(home, home, node, () -> {});
    Instant end = now.plus(2, DAYS).truncatedTo(DAYS);
    reissue(Instant.now().plusSeconds(2), end);

    TestClusters.await(
        "the new certificate",
        () -> {
          renewal.check();
          return renewal.expiry().equals(end);
        });

    renewal.tls().close();
  }

  @Test
  void theExpiryIsThatOfTheFirstToEndInTheChain() throws Exception {
    Path authority = home.resolve("ca.pem");
    String lasting = Files.readString(authority);
    Instant end = now.plus(2, DAYS).truncatedTo(DAYS);
    reissue(authority, now.minus(1, DAYS), end);
    assertThat(expiry()).isEqualTo(end);

    // The same certificate counts as an intermediate one, too.
    List<X509Certificate> chain =
        List.of(
            Pem.readCertificates(home.resolve("node.pem")).getFirst(),
            Pem.readCertificates(authority).getFirst());
    assertThat(ChainEnd.of(chain, List.of())).isEqualTo(end);

    Files.writeString(authority, lasting, APPEND);
    assertThat(expiry()).as("with the authority's successor beside it").isAfter(end);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 29})
  void anAuthorityThatIsEndingIsProlongedAndVouchesForTheSameNodes(int days) throws Exception {
    Path authority = home.resolve("ca.pem");
    reissue(authority, now.minus(9, DAYS), now.plus(days, DAYS));
    String other = Certificates.generated(node.cluster()).authority();
    Files.writeString(authority, other, APPEND);

    assertThat(SecureDirectory.prolongAuthority(site, home)).isTrue();

    assertThat(expiry()).isAfter(now.plus(3_000, DAYS));
    assertThat(authority).content().endsWith(other);
    assertThat(Pem.readCertificates(authority).getFirst().getBasicConstraints()).isZero();
  }

  @Test
  void anAuthorityWithOverAYearLeftStays() throws Exception {
    Path authority = home.resolve("ca.pem");
    reissue(authority, now.minus(1, DAYS), now.plus(366, DAYS));
    String before = Files.readString(authority);

    assertThat(SecureDirectory.prolongAuthority(site, home)).isFalse();

    assertThat(authority).hasContent(before);
  }

  private Instant expiry() throws IOException {
    Renewal renewal = new Renewal(home, home, node, () -> {});
    renewal.tls().close();
    return renewal.expiry();
  }

  private ConfigException refusal() {
    return catchThrowableOfType(
        ConfigException.class, () -> new Renewal(home, home, node, () -> {}));
  }

  private void reissue(Instant start, Instant end) throws Exception {
    reissue(home.resolve("node.pem"), start, end);
  }

  /** Gives a certificate other dates, and changes nothing else. */
  @SuppressWarnings("JavaUtilDate") // The library takes nothing else.
  private void reissue(Path file, Instant start, Instant end) throws Exception {
    X509CertificateHolder old = new JcaX509CertificateHolder(Pem.readCertificates(file).getFirst());
    X509v3CertificateBuilder builder =
        new X509v3CertificateBuilder(
            old.getIssuer(),
            old.getSerialNumber(),
            Date.from(start),
            Date.from(end),
            old.getSubject(),
            old.getSubjectPublicKeyInfo());
    for (var extension : old.getExtensions().getExtensionOIDs()) {
      builder.addExtension(old.getExtension(extension));
    }
    PrivateKey key = Pem.readPrivateKey(site.resolve(SecureDirectory.AUTHORITY_KEY_FILE), "EC");
    X509CertificateHolder signed =
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    Files.writeString(file, Pem.of(new JcaX509CertificateConverter().getCertificate(signed)));
  }
}
