package io.viewq.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.node.directory.FoundingRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodePlacesTest {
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

    places().bringStateUpToDate("c");
    assertThat(state.resolve("synced")).hasContent("earlier");
    record(state, 2);
    Files.writeString(state.resolve("synced"), "later");
    places().bringStateUpToDate("c");

    assertThat(FoundingRecord.groupsIn(state, "c")).containsExactlyInAnyOrder(1, 2);
    assertThat(state.resolve("synced")).hasContent("later");
  }

  private static void record(Path directory, int group) {
    new FoundingRecord(directory, "c", /* mayHaveServed= */ false, Runnable::run).add(group).join();
  }

  private NodePlaces places() throws IOException {
    return NodePlaces.of(home, Optional.of(state), Optional.empty());
  }
}
