package io.viewq.cli;

import static io.viewq.cli.Sample.viewq;
import static io.viewq.cli.SampleStory.GROUPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.Directories;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.admin.local.Ports;
import io.viewq.cli.Sample.Exchange;
import io.viewq.cli.SampleClient.Question;
import io.viewq.cluster.config.Address;
import io.viewq.node.directory.MapSeed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes this version's {@link Sample}. It runs only when named:
 *
 * <pre>mvn -pl cli -am test -Dtest=SampleWriter -Drelease=VERSION</pre>
 */
@Tag("manual")
@Timeout(180)
class SampleWriter {
  /**
   * Results, sessions, events and finished tasks expire by the wall clock, even while nothing runs.
   */
  private static final String A_CENTURY = "876000h";

  private static final String INIT_OPTIONS =
      "--secure --groups %d --retry-window %s --keep-finished %s --keep-events %s"
          .formatted(GROUPS, A_CENTURY, A_CENTURY, A_CENTURY);

  private static final String STORE = "n1/data/store";

  @TempDir private Path scratch;

  @Test
  void write() throws Exception {
    assertThat(System.getProperty("release")).as("-Drelease").isNotBlank();
    Path zip = Sample.SHELF.resolve(System.getProperty("release") + ".zip");
    assertThat(zip).doesNotExist();
    Sample sample = new Sample(Files.createDirectory(scratch.resolve("sample")));
    Path site = scratch.resolve("site");
    Address address = Ports.free(1).getFirst();
    viewq("init", site, INIT_OPTIONS, "--racks a --nodes", address);
    prolongCertificates(site);
    for (String name : List.of("robot", "stolen", "lost")) {
      viewq("token", site, "--role device --name", name, "--out", site.resolve(name + ".token"));
    }

    try (SampleClient client = new SampleClient(site, address)) {
      SampleStory story = new SampleStory(client);
      Path earlyStore = fillTheStore(site, story);
      try (LocalCluster cluster = LocalCluster.open(Launcher.current().shortLived(), site)) {
        LocalNode node = cluster.node("n1");
        cluster.start();
        story.goOn();
        viewq("revoke --name lost --cluster", site);
        node.pause();
        copyAsCrashed(site, earlyStore, sample);
        node.resume();

        viewq("backup", sample.backup(), "--cluster", site);
        List<Exchange> tasks = record(story.readsOfTasks(), client);
        List<Exchange> rest = record(story.sequel(), client);
        rest.addAll(record(aboutTheMap(), client));
        sample.write(new Sample.Transcript(INIT_OPTIONS, tasks, rest));
        node.kill();
        node.forgetWitness();
      }
    }
    Files.createDirectories(Sample.SHELF);
    sample.pack(zip);
  }

  /** Tells the story's first part, which the log then lacks, and returns a copy of the store. */
  private Path fillTheStore(Path site, SampleStory story) throws Exception {
    Launcher smallLog = Launcher.current().shortLived().withJavaOptions("-Dviewq.logKiB=256");
    try (LocalCluster cluster = LocalCluster.open(smallLog, site)) {
      cluster.start();
      story.begin();
      viewq("revoke --name stolen --cluster", site);
      viewq("cluster rebalance --cluster", site);
      story.outgrowTheLog();
    }
    assertThat(site.resolve("n1").resolve(MapSeed.NAME)).exists();
    assertThat(site.resolve("n1/data/log/0000000000000001.segment")).doesNotExist();
    Path copy = scratch.resolve("store");
    Directories.copy(site.resolve(STORE), copy);
    assertThat(copy).isDirectoryContaining("glob:**.sst").isDirectoryContaining("glob:**.blob");
    return copy;
  }

  /** As if no checkpoint had come since the start, so the second part is only in the log. */
  private static void copyAsCrashed(Path site, Path earlyStore, Sample sample) throws IOException {
    Directories.copy(site, sample.site());
    Files.delete(sample.site().resolve("n1/node.log"));
    Directories.delete(sample.site().resolve(STORE));
    Directories.copy(earlyStore, sample.site().resolve(STORE));
  }

  /** The change shows that the directory group has the map too, and not only the file. */
  private static List<Question> aboutTheMap() {
    return List.of(
        Question.get("/v1/whoami").with("robot.token"),
        Question.get("/v1/whoami").with("stolen.token"),
        Question.get("/v1/whoami").with("lost.token"),
        Question.get("/v1/cluster/map"),
        Question.post(
            "/v1/cluster/changes",
            "",
            "{\"change\": {\"action\": \"revoke\", \"tokens\": [\"0123456789abcdef\"]}}"));
  }

  private static List<Exchange> record(List<Question> questions, SampleClient client)
      throws Exception {
    return client.record(questions, 200, 401, 404, 409, 410, 422);
  }

  /** {@code init}'s certificates last ten years. These differ from them only in that. */
  @SuppressWarnings("JavaUtilDate") // The library takes nothing else.
  private static void prolongCertificates(Path site) throws Exception {
    PrivateKeyInfo key = (PrivateKeyInfo) readPem(site.resolve("keys/ca.key"));
    ContentSigner signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .build(new JcaPEMKeyConverter().getPrivateKey(key));
    for (String name : List.of("ca.pem", "n1/ca.pem", "n1/node.pem")) {
      X509CertificateHolder old = (X509CertificateHolder) readPem(site.resolve(name));
      X509v3CertificateBuilder lasting =
          new X509v3CertificateBuilder(
              old.getIssuer(),
              old.getSerialNumber(),
              Date.from(Instant.EPOCH),
              Date.from(Instant.parse("9999-12-31T23:59:59Z")),
              old.getSubject(),
              old.getSubjectPublicKeyInfo());
      for (ASN1ObjectIdentifier id : old.getExtensions().getExtensionOIDs()) {
        lasting.addExtension(old.getExtension(id));
      }
      try (JcaPEMWriter out = new JcaPEMWriter(Files.newBufferedWriter(site.resolve(name)))) {
        out.writeObject(lasting.build(signer));
      }
    }
  }

  private static Object readPem(Path file) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }
}
