package io.viewq.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How commands keep the nodes in {@code client.toml} current. */
class ClientFileTest {
  private static final List<Address> FIRST = addresses("127.0.0.1:7400", "[::1]:7400");
  private static final List<Address> LATER = addresses("[::1]:7400", "127.0.0.3:7400");

  @TempDir private Path site;
  private Path file;

  @BeforeEach
  void create() throws IOException {
    Duration hour = Duration.ofHours(1);
    ClusterDirectory.create(
        site, new ClusterConfig(7, FIRST, 1, 1, hour, hour, Protection.LOOPBACK));
    file = site.resolve(ClusterDirectory.CLIENT_FILE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "  \"balancer:7400\",\n", "  \"127.0.0.1:7400\",\n  \"b:1\",\n"})
  void aListThatWasEditedInTheSameLayoutStays(String lines) throws IOException {
    String edited = edit(text -> text.replace("  \"127.0.0.1:7400\",\n", lines));

    assertThat(ClusterDirectory.listNodes(site, LATER)).isFalse();
    assertThat(file).hasContent(edited);
  }

  @Test
  void anEditorsLineEndsAreNoEdit() throws IOException {
    edit(text -> "\uFEFF" + text.replace("\n", "\r\n"));

    assertThat(ClusterDirectory.listNodes(site, LATER)).isTrue();
    assertThat(file).content().contains(NodeFile.nodesSetting(LATER));
    assertThat(ClusterDirectory.listNodes(site, FIRST)).isTrue();
    assertThat(file).content().contains(NodeFile.nodesSetting(FIRST)).containsOnlyOnce("checksum");
  }

  @Test
  void anEarlierReleasesListIsKeptCurrentUnlessItHasAStrangeAddress() throws IOException {
    edit(text -> text.replaceFirst("#.*checksum.*\n", "").replace("127.0.0.1", "balancer"));
    assertThat(ClusterDirectory.listNodes(site, LATER)).isFalse();

    edit(text -> text.replace("balancer", "127.0.0.1"));
    assertThat(ClusterDirectory.listNodes(site, LATER)).isTrue();
    assertThat(file).content().contains(ListedNodes.setting(LATER));
  }

  @Test
  void anEarlierReleasesListStaysInTheOrderThatItWasGiven() throws IOException {
    String edited = listAsAnEarlierRelease(FIRST.reversed());

    assertThat(ClusterDirectory.listNodes(site, FIRST)).isFalse();
    assertThat(file).hasContent(edited);
  }

  @Test
  void anEarlierReleasesListMayEndWithASuccessorAtAnOldAddress() throws IOException {
    Duration hour = Duration.ofHours(1);
    NodeId successor = new NodeId(3);
    Origin origin = new Origin.Added(List.of(new NodeId(2), successor), Optional.empty());
    ClusterDirectory.add(
        site,
        new NodeConfig(
            successor,
            new ClusterConfig(7, FIRST.reversed(), 1, 1, hour, hour, Protection.LOOPBACK, origin)));
    listAsAnEarlierRelease(FIRST.reversed());

    assertThat(ClusterDirectory.listNodes(site, LATER)).isTrue();
  }

  @Test
  void anEarlierReleasesListThatWasShortenedStays() throws IOException {
    listAsAnEarlierRelease(FIRST.subList(0, 1));

    assertThat(ClusterDirectory.listNodes(site, FIRST)).isFalse();
  }

  private String listAsAnEarlierRelease(List<Address> nodes) throws IOException {
    return edit(text -> text.replace(ListedNodes.setting(FIRST), NodeFile.nodesSetting(nodes)));
  }

  @Test
  void aLinkAndPermissionsOutliveAnUpdate() throws IOException {
    Path target = Files.move(file, site.resolve("shared.toml"));
    Files.createSymbolicLink(file, target);
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-rw----"));

    ClusterDirectory.listNodes(site, LATER);

    assertThat(target).content().contains(NodeFile.nodesSetting(LATER));
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
        .isEqualTo("rw-rw----");
  }

  private String edit(UnaryOperator<String> change) throws IOException {
    String edited = change.apply(Files.readString(file));
    Files.writeString(file, edited);
    return edited;
  }

  private static List<Address> addresses(String... texts) {
    return Stream.of(texts).map(Address::parse).toList();
  }
}
