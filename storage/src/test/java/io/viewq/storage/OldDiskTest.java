package io.viewq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.Standing;
import io.viewq.storage.identity.SyncMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An image of a node's directories, from before its last write, on a machine that has rebooted. */
class OldDiskTest {
  private final Owner owner = new Owner("test-" + UUID.randomUUID(), new NodeId(1));
  @TempDir Path root;

  @BeforeEach
  void copyAndGoOn() throws Exception {
    append(1);
    RealNode.copyTree(root.resolve("data"), root.resolve("old-data"));
    RealNode.copyTree(root.resolve("home"), root.resolve("old-home"));
    append(2);
    reboot();
  }

  @AfterEach
  void reboot() throws IOException {
    MappedWitness.delete(owner);
  }

  private void append(int index) throws Exception {
    try (RealNode node = start("home", "data")) {
      node.journal(0).append(index, new byte[1]);
      node.sync();
    }
  }

  private RealNode start(String home, String data) throws IOException {
    return new RealNode(new StorageConfig(root.resolve(data), owner).withHome(root.resolve(home)));
  }

  private Standing standingWith(String home, String data) throws IOException {
    try (RealNode node = start(home, data)) {
      return node.standing();
    }
  }

  @Test
  void anOldDataDirectoryIsSetAsideAndCanBePutBack() throws IOException {
    assertThat(standingWith("home", "old-data")).isEqualTo(Standing.BLANK);

    Path data = root.resolve("old-data");
    for (String name : Layout.CONTENTS) {
      Files.move(data.resolve(name), root.resolve(name));
      Files.move(data.resolve("set-aside/1").resolve(name), data.resolve(name));
    }
    reboot();
    assertThat(standingWith("home", "old-data")).isEqualTo(Standing.UNPROVEN);
  }

  @Test
  void anOldNodeDirectoryDoesNoHarm() throws IOException {
    assertThat(standingWith("old-home", "data")).isEqualTo(Standing.UNPROVEN);
  }

  @Test
  void aNodeStartsIfItCannotKeepTheCopy() throws IOException {
    Files.createDirectories(root.resolve("unusable").resolve(SyncMark.FILE));

    assertThat(standingWith("unusable", "data")).isEqualTo(Standing.UNPROVEN);
  }

  @Test
  @ExpectedToFail(
      value = "the machine is then bit for bit one that lost power when the image was taken",
      withExceptions = AssertionError.class)
  void anImageOfBothDirectoriesIsSetAside() throws IOException {
    assertThat(standingWith("old-home", "old-data")).isEqualTo(Standing.BLANK);
  }
}
