package io.viewq.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.implement;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import io.netty.bootstrap.Bootstrap;
import io.viewq.loop.Alarms;
import io.viewq.loop.Scheduler;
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
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class ArchitectureTest {
  private static final String HOST = "io.viewq.node.host..";
  private static final String RELAY = "io.viewq.node.relay..";

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.viewq");

  @Test
  void modulesDependOneWay() {
    LayeredArchitecture modules = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        List.of(
            "protocol",
            "group",
            "rows",
            "state",
            "service",
            "storage",
            "loop",
            "cluster",
            "api",
            "node",
            "migrate",
            "client",
            "admin",
            "importer",
            "cli")) {
      modules = modules.layer(module).definedBy("io.viewq." + module + "..");
    }
    modules
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("group")
        .mayNotAccessAnyLayer()
        .whereLayer("rows")
        .mayOnlyAccessLayers("group")
        .whereLayer("state")
        .mayOnlyAccessLayers("rows", "group", "protocol")
        .whereLayer("service")
        .mayOnlyAccessLayers("state", "rows", "group", "protocol")
        .whereLayer("storage")
        .mayOnlyAccessLayers("group", "rows")
        .whereLayer("loop")
        .mayOnlyAccessLayers("group", "protocol")
        .whereLayer("cluster")
        .mayOnlyAccessLayers("group", "rows", "state", "storage", "protocol")
        .whereLayer("api")
        .mayOnlyAccessLayers("group", "rows", "state", "service", "protocol", "loop", "cluster")
        .whereLayer("node")
        .mayOnlyAccessLayers(
            "group", "rows", "state", "service", "storage", "protocol", "loop", "cluster", "api")
        .whereLayer("client")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("migrate")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("admin")
        .mayOnlyBeAccessedByLayers("importer", "cli")
        .whereLayer("importer")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(CLASSES);
  }

  @Test
  void groupPackagesFormNoCycle() {
    slices().matching("io.viewq.group.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void aNodesPackagesFormNoCycle() {
    slices()
        .matching("io.viewq.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            CLASSES.that(
                resideInAnyPackage("io.viewq.cluster..", "io.viewq.api..", "io.viewq.node..")));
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
            Alarms.class,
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
}
