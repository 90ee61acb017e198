package io.viewq.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whatever a command has changed, it has synced by the time that it succeeds. */
@Timeout(120)
class DurableWritesTest extends InProcessClusterScenario {
  /** The recorder's clock is not the kernel's. */
  private static final Duration CLOCK_ERROR = Duration.ofMillis(2);

  @Test
  void initTokenAndRenew() throws Exception {
    Path root = Files.createDirectory(scratch.resolve("operator"));
    String site = root.resolve("new/site").toString();

    assertSyncsItsChanges(root, "init", site, "--secure", "--nodes=127.0.0.1:7400");
    assertSyncsItsChanges(
        root, "token", site, "--role=device", "--name=r", "--out=" + root.resolve("r.token"));
    assertSyncsItsChanges(root, "renew", site, "n1");
  }

  @Test
  void backupAndChangesOfTheCluster() throws Exception {
    serve(1, "--groups=1");
    Path backups = Files.createDirectory(scratch.resolve("backups"));
    String where = "--cluster=" + cluster.files();

    assertSyncsItsChanges(backups, "backup", backups.resolve("2030/01/monday").toString(), where);
    assertSyncsItsChanges(cluster.files(), "revoke", "0123456789abcdef", where);
    assertSyncsItsChanges(cluster.files(), "cluster", "add", cluster.address(2), where);
  }

  /**
   * The storage has its own tests of power cuts, and a local cluster's spare files are scratch. A
   * worker that loses its lock's directory only waits longer.
   */
  @Test
  void nothingElseRenamesAFileOrCreatesADirectory() {
    DescribedPredicate<JavaMethodCall> changesAName =
        DescribedPredicate.describe(
            "should go through DurableFiles",
            call ->
                call.getTargetOwner().isEquivalentTo(Files.class)
                    && call.getName().matches("move|createDirector(y|ies)"));

    noClasses()
        .that()
        .resideOutsideOfPackages("io.viewq.storage..", "io.viewq.admin.local..")
        .and()
        .doNotHaveFullyQualifiedName("io.viewq.client.worker.DeviceLock")
        .should()
        .callMethodWhere(changesAName)
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.viewq"));
  }

  private void assertSyncsItsChanges(Path root, String... command) throws IOException {
    Map<Path, Instant> before = changeTimesUnder(root);
    Path dump = Files.createTempFile(scratch, "syncs", ".jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      succeed(run(command));
      recording.dump(dump);
    }
    List<RecordedEvent> syncs = RecordingFile.readAllEvents(dump);
    Map<Path, Instant> changed = changeTimesUnder(root);
    changed.entrySet().removeAll(before.entrySet());

    assertThat(changed)
        .isNotEmpty()
        .allSatisfy(
            (path, time) ->
                assertThat(
                        syncs.stream()
                            .filter(sync -> sync.getEndTime().plus(CLOCK_ERROR).isAfter(time))
                            .map(DurableWritesTest::finalPathOf))
                    .as("what %s synced after its last change of %s", command[0], path)
                    .contains(path));
  }

  /** Drafts are synced before they get their names. */
  private static Path finalPathOf(RecordedEvent sync) {
    String path = String.valueOf(sync.getString("path"));
    return Path.of(path.replaceAll("\\.\\d+\\.draft$|\\.partial-\\d+|\\.[0-9a-f-]{36}$", ""));
  }

  private static Map<Path, Instant> changeTimesUnder(Path root) throws IOException {
    Map<Path, Instant> times = new HashMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        times.put(path, Files.getLastModifiedTime(path).toInstant());
      }
    }
    return times;
  }
}
