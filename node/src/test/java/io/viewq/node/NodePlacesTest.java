package io.viewq.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.NodeId;
import io.viewq.node.directory.FoundingRecord;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodePlacesTest {
  private static final Owner FIRST = new Owner("c", new NodeId(1));

  @TempDir private Path root;
  private Path home;
  private Path state;

  @BeforeEach
  void makeHome() throws IOException {
    home = Files.createDirectory(root.resolve("home"));
    state = root.resolve("state");
  }

  @Test
  void theDataGoesWithTheRecordsUnlessItIsInTheHomeAlready() throws IOException {
    assertThat(places().data()).isEqualTo(state.resolve("data"));
    Files.createDirectory(home.resolve("data"));
    assertThat(places().data()).isEqualTo(home.resolve("data"));
  }

  @Test
  void theRecordsArePrivateAndNoTicketKeyStaysBehindInTheHome() throws IOException {
    Files.writeString(home.resolve("tickets.key"), "secret");

    places().bringStateUpToDate(FIRST);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(state)))
        .isEqualTo("rwx------");
    assertThat(home.resolve("tickets.key")).doesNotExist();
  }

  @Test
  void theRecordsMayNotLieInTheData() throws IOException {
    Path data = Files.createDirectory(root.resolve("disk"));
    Path link = Files.createSymbolicLink(root.resolve("link"), data);

    for (Path within : List.of(data, data.resolve("new"), link.resolve("new"))) {
      assertThatThrownBy(() -> NodePlaces.of(home, Optional.of(within), Optional.of(data)))
          .hasMessageContaining("within the data directory");
    }
  }

  @Test
  void earlierRecordsAreTakenOverOnceAndReplaceNoLaterOnes() throws IOException {
    record(home, 1);
    Files.writeString(home.resolve("synced"), "earlier");

    places().bringStateUpToDate(FIRST);
    assertThat(state.resolve("synced")).hasContent("earlier");
    record(state, 2);
    Files.writeString(state.resolve("synced"), "later");
    places().bringStateUpToDate(FIRST);

    assertThat(FoundingRecord.groupsIn(state, "c")).containsExactlyInAnyOrder(1, 2);
    assertThat(state.resolve("synced")).hasContent("later");
  }

  @Test
  void theRecordsOfAnotherNodeAreRefusedAndLeftAsTheyAre() throws IOException {
    places().bringStateUpToDate(FIRST);
    record(home, 1);

    for (Owner other : List.of(new Owner("c", new NodeId(10)), new Owner("d", FIRST.node()))) {
      assertThatThrownBy(() -> places().bringStateUpToDate(other))
          .hasMessageContaining("belongs to %s, not to %s", FIRST, other);
    }

    assertThat(FoundingRecord.groupsIn(state, "c")).isEmpty();
    places().bringStateUpToDate(FIRST);
  }

  @Test
  void anotherNodesHomeIsRefusedButTheOwnMayHaveAnyName() throws IOException {
    Files.createFile(home.resolve("node.toml"));
    Files.createFile(Files.createDirectory(state).resolve("node.toml"));

    assertThatThrownBy(() -> places().bringStateUpToDate(FIRST))
        .hasMessageContaining("another node's directory");

    state = Files.createSymbolicLink(root.resolve("link"), home);
    places().bringStateUpToDate(FIRST);
  }

  private static void record(Path directory, int group) {
    new FoundingRecord(directory, "c", /* mayHaveServed= */ false, Runnable::run).add(group).join();
  }

  private NodePlaces places() throws IOException {
    return NodePlaces.of(home, Optional.of(state), Optional.empty());
  }
}
