package io.viewq.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.implement;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import io.netty.bootstrap.Bootstrap;
import io.viewq.loop.Scheduler;
import io.viewq.loop.Watchdog;
import io.viewq.loop.Workers;
import io.viewq.node.directory.FoundedGroups;
import io.viewq.node.directory.MapSource;
import io.viewq.node.peer.BadFrameException;
import io.viewq.node.peer.Peers;
import io.viewq.node.peer.RelayLinks;
import io.viewq.storage.DiskSpace;
import io.viewq.storage.NodeDisk;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ArchitectureTest {
  private static final List<String> GENERATED =
      List.of("io.viewq.protocol.wire", "io.viewq.protocol.cursor");
  private static final String HOST = "io.viewq.node.host..";
  private static final String RELAY = "io.viewq.node.relay..";

  /** The table in docs/internals/architecture.md. A module may also use all that those use. */
  private static final Map<String, List<String>> USES =
      Map.ofEntries(
          entry("protocol", List.of()),
          entry("group", List.of()),
          entry("rows", List.of("group")),
          entry("state", List.of("rows", "protocol")),
          entry("service", List.of("state")),
          entry("storage", List.of("rows")),
          entry("loop", List.of("group", "protocol")),
          entry("cluster", List.of("state", "storage")),
          entry("api", List.of("service", "loop", "cluster")),
          entry("node", List.of("api")),
          entry("client", List.of("protocol")),
          entry("migrate", List.of("node")),
          entry("admin", List.of("node", "client")),
          entry("importer", List.of("admin")),
          entry("cli", List.of("importer", "migrate")));

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.viewq");

  @Test
  void modulesDependOneWay() {
    LayeredArchitecture modules = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module : USES.keySet()) {
      modules = modules.layer(module).definedBy("io.viewq." + module + "..");
    }
    for (String module : USES.keySet()) {
      String[] below = below(module).distinct().toArray(String[]::new);
      modules =
          below.length == 0
              ? modules.whereLayer(module).mayNotAccessAnyLayer()
              : modules.whereLayer(module).mayOnlyAccessLayers(below);
    }
    modules.check(CLASSES);
  }

  @Test
  void everyClassIsInOneOfThem() {
    classes().should().resideInAnyPackage(packagesOf(USES.keySet().stream())).check(CLASSES);
  }

  /** A stack trace, a search and a page of the manual can then each name a class by itself. */
  @Test
  void noTwoClassesOfANodeShareAName() {
    assertThat(
            CLASSES
                .that(
                    resideInAnyPackage(packagesOf(Stream.concat(Stream.of("node"), below("node")))))
                .stream()
                .filter(it -> it.isTopLevelClass() && !GENERATED.contains(it.getPackageName()))
                .map(JavaClass::getSimpleName)
                .filter(name -> !name.equals("package-info")))
        .doesNotHaveDuplicates();
  }

  /** They are for any program of an operator's, and not only for the command line. */
  @Test
  void theOperatorsLibrariesKnowNoOptions() {
    noClasses()
        .that()
        .resideInAnyPackage("io.viewq.admin..", "io.viewq.importer..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("picocli..")
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"group", "service", "storage", "admin"})
  void aModulesPartsFormNoCycle(String module) {
    slices().matching("io.viewq." + module + ".(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void aNodesPackagesFormNoCycle() {
    slices()
        .matching("io.viewq.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            CLASSES.that(
                resideInAnyPackage(
                    packagesOf(
                        Stream.of(
                            "rows", "storage", "state", "service", "cluster", "api", "node",
                            "cli")))));
  }

  /** Otherwise a silent name server would hold up a loop, or hide an address that still works. */
  @Test
  void whateverDialsANodeLeavesNamesToTheAddressBook() {
    noClasses()
        .that()
        .resideInAnyPackage("io.viewq.client..", "io.viewq.node.peer..", "io.viewq.api.survey..")
        .should()
        .callConstructor(InetSocketAddress.class, String.class, int.class)
        .orShould()
        .callMethod(InetAddress.class, "getByName", String.class)
        .orShould()
        .callMethod(Bootstrap.class, "connect", String.class, int.class)
        .check(CLASSES);
  }

  /** Otherwise the simulator would not run the code that ships, nor could a seed be replayed. */
  @Test
  void replicatedCodeOwnsNoThreadSocketFileClockOrRandomSource() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.viewq.group..",
            "io.viewq.rows..",
            "io.viewq.state..",
            "io.viewq.service..",
            "io.viewq.cluster.topology..",
            "io.viewq.node.balance..",
            "io.viewq.node.standby..",
            HOST,
            RELAY)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(net\\..*|nio\\.(file|channels)\\..*|io\\.File.*|lang\\.Thread"
                + "|time\\.(Clock|Instant|.*DateTime)|security\\.SecureRandom"
                + "|util\\.(Random|SplittableRandom|Timer"
                + "|concurrent\\.(ThreadLocalRandom|Executors|ForkJoinPool)))")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(UUID.class, "randomUUID")
        .orShould()
        .callMethod(Math.class, "random")
        .check(CLASSES);
  }

  /** The simulator has its own threads, links, disk and map, so these must not name a node's. */
  @Test
  void theHostAndTheRelayReachTheWorldOnlyThroughInterfaces() {
    DescribedPredicate<JavaClass> real =
        resideInAnyPackage("io.netty..", "org.rocksdb..")
            .or(
                resideInAPackage("io.viewq.node.peer..")
                    .and(
                        not(
                            belongToAnyOf(
                                Peers.class, RelayLinks.class, BadFrameException.class))));
    for (Class<?> seam :
        List.of(
            Scheduler.class,
            Workers.class,
            Watchdog.class,
            NodeDisk.class,
            DiskSpace.class,
            MapSource.class,
            FoundedGroups.class)) {
      real = real.or(implement(seam));
    }
    noClasses()
        .that()
        .resideInAnyPackage(HOST, RELAY)
        .should()
        .dependOnClassesThat(real)
        .check(CLASSES);
  }

  /** The ports see a node only through their backend. */
  @Test
  void theApiKnowsNoDisk() {
    noClasses()
        .that()
        .resideInAPackage("io.viewq.api..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.viewq.storage..")
        .check(CLASSES);
  }

  private static Stream<String> below(String module) {
    return USES.get(module).stream().flatMap(used -> Stream.concat(Stream.of(used), below(used)));
  }

  private static String[] packagesOf(Stream<String> modules) {
    return modules.map(module -> "io.viewq." + module + "..").toArray(String[]::new);
  }
}
