package io.viewq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Milestone;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.storage.disk.Checksums;
import io.viewq.storage.disk.RealDisk;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.DiskHistory;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.PeerMarks;
import io.viewq.storage.identity.SyncMark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An image of a node's directories, from before its last write, on a machine that has rebooted. */
class OldDiskTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final Owner owner = new Owner("test-" + UUID.randomUUID(), new NodeId(1));
  @TempDir Path root;
  private long wallOffsetMillis;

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
    serve("home", "data", index);
  }

  /** Runs the node until its one group has admitted it, and it has logged an entry. */
  private void serve(String home, String data, int index) throws Exception {
    try (RealNode node = start(home, data)) {
      node.journal(0).append(index, new byte[1]);
      node.storage.directory().admissions().add(0);
      node.sync();
    }
  }

  private RealNode start(String home, String data) throws IOException {
    return new RealNode(
        new StorageConfig(root.resolve(data), owner).withHome(root.resolve(home)),
        wallOffsetMillis);
  }

  private DiskCondition standingWith(String home, String data) throws IOException {
    try (RealNode node = start(home, data)) {
      return node.standing();
    }
  }

  @Test
  void anOldDataDirectoryIsSetAsideAndCanBePutBack() throws IOException {
    assertThat(standingWith("home", "old-data")).isEqualTo(DiskCondition.BLANK);

    putBack("old-data");
    assertThat(standingWith("home", "old-data")).isEqualTo(DiskCondition.UNPROVEN);
    assertThat(standingWith("home", "old-data")).isEqualTo(DiskCondition.PROVEN);
  }

  private void putBack(String name) throws IOException {
    Path data = root.resolve(name);
    for (String part : Layout.CONTENTS) {
      Files.move(data.resolve(part), root.resolve(part));
      Files.move(data.resolve("set-aside/1").resolve(part), data.resolve(part));
    }
    reboot();
  }

  @Test
  void anOldDataDirectoryWithoutItsMarkIsSetAside() throws IOException {
    Files.delete(root.resolve("old-data").resolve(SyncMark.FILE));

    assertThat(standingWith("home", "old-data")).isEqualTo(DiskCondition.BLANK);
  }

  @Test
  void aCopyFromBeforeTheUpgradeIsSetAsideAndCanBePutBack() throws Exception {
    upgradeAndGoOn();
    assertThat(standingWith("upgraded-home", "before")).isEqualTo(DiskCondition.BLANK);

    putBack("before");
    assertThat(standingWith("upgraded-home", "before")).isEqualTo(DiskCondition.UNPROVEN);
  }

  @Test
  void aCopyOnWhichTheEarlierReleaseHasRunAgainMayBeUpgradedAgain() throws Exception {
    upgradeAndGoOn();
    standingWith("elsewhere", "before");
    leaveAsAnEarlierReleaseWould("before");
    RealNode.copyTree(root.resolve("upgraded-home"), root.resolve("never-renewed"));

    assertThat(standingWith("upgraded-home", "before")).isEqualTo(DiskCondition.UNPROVEN);
    reboot();
    assertThat(standingWith("never-renewed", "before")).isEqualTo(DiskCondition.UNPROVEN);
  }

  /** Keeps a copy of the data directory as "before". */
  private void upgradeAndGoOn() throws Exception {
    leaveAsAnEarlierReleaseWould("data");
    RealNode.copyTree(root.resolve("data"), root.resolve("before"));
    for (int index = 3; index < 8; index++) {
      serve("upgraded-home", "data", index);
    }
    reboot();
  }

  private void leaveAsAnEarlierReleaseWould(String data) throws IOException {
    Files.delete(root.resolve(data).resolve(SyncMark.FILE));
    try (Stream<Path> segments = Files.list(root.resolve(data).resolve("log"))) {
      for (Path segment : segments.filter(it -> it.toString().endsWith(".segment")).toList()) {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment)).putInt(8, 1).putInt(12, 0);
        Files.write(segment, bytes.putInt(28, Checksums.crc(bytes.array(), 0, 28)).array());
      }
    }
    reboot();
  }

  @Test
  void startsOnEmptyDirectoriesHideNoOldDiskAndCondemnNoCurrentOne() throws IOException {
    for (int boot = 0; boot < 13; boot++) {
      assertThat(standingWith("home", "unmounted")).isEqualTo(DiskCondition.BLANK);
      try (RealDisk disk = new RealDisk(root)) {
        disk.delete("unmounted");
      }
      reboot();
    }
    RealNode.copyTree(root.resolve("home"), root.resolve("same-home"));

    assertThat(standingWith("home", "old-data")).isEqualTo(DiskCondition.BLANK);
    reboot();
    assertThat(standingWith("same-home", "data")).isEqualTo(DiskCondition.UNPROVEN);
  }

  @Test
  void anOldCopyIsSetAsideBesideTheMarkOfAnEmptyDirectory() throws IOException {
    standingWith("home", "unmounted");
    Files.move(
        root.resolve("unmounted").resolve(SyncMark.FILE),
        root.resolve("old-data").resolve(SyncMark.FILE),
        StandardCopyOption.REPLACE_EXISTING);
    reboot();

    assertThat(standingWith("home", "old-data")).isEqualTo(DiskCondition.BLANK);
  }

  @Test
  void anOldCopyIsSetAsideAgainIfItIsRestoredAgain() throws IOException {
    RealNode.copyTree(root.resolve("old-data"), root.resolve("again"));
    assertThat(standingWith("home", "old-data")).isEqualTo(DiskCondition.BLANK);
    reboot();

    assertThat(standingWith("home", "again")).isEqualTo(DiskCondition.BLANK);
  }

  @Test
  void aDiskIsSetAsideOnceEveryGroupHasAdmittedAnotherAndCanBePutBack() throws Exception {
    serve("home", "other", 1);
    reboot();
    standingWith("home", "other");
    reboot();
    assertThat(standingWith("home", "data")).isEqualTo(DiskCondition.BLANK);

    putBack("data");
    assertThat(standingWith("home", "data")).isEqualTo(DiskCondition.UNPROVEN);
  }

  @Test
  void aReplacedDiskIsSetAsideThoughTheClockWasSetBack() throws Exception {
    wallOffsetMillis = -HOUR_MILLIS;
    serve("home", "other", 1);
    reboot();

    assertThat(standingWith("home", "data")).isEqualTo(DiskCondition.BLANK);
  }

  @Test
  void aReplacedDiskThatHasSinceServedElsewhereIsKeptThoughTheClockWasSetBack() throws Exception {
    wallOffsetMillis = -HOUR_MILLIS;
    serve("home", "other", 1);
    reboot();
    wallOffsetMillis += HOUR_MILLIS / 2;
    serve("elsewhere", "data", 3);
    reboot();

    assertThat(standingWith("home", "data")).isEqualTo(DiskCondition.UNPROVEN);
  }

  @Test
  void thePeersMilestonesOutlastARebootAndDamageToOthers() throws Exception {
    Milestone milestone = new Milestone(1, 2, 3);
    try (RealNode node = start("home", "data")) {
      node.storage.peerMilestones().note(new NodeId(2), milestone);
      node.storage.peerMilestones().note(new NodeId(3), milestone);
    }
    reboot();
    Path file = root.resolve("home").resolve(PeerMarks.FILE);
    byte[] bytes = Files.readAllBytes(file);
    bytes[20] ^= 1;
    Files.write(file, bytes);

    try (RealNode node = start("home", "data")) {
      assertThat(node.storage.peerMilestones().snapshot())
          .containsOnly(Map.entry(new NodeId(3), milestone));
    }
    Files.delete(root.resolve("home").resolve(SyncMark.FILE));
    try (RealNode node = start("home", "data")) {
      assertThat(node.storage.peerMilestones().snapshot()).isEmpty();
    }
  }

  @Test
  void aReplacedDiskIsSetAsideThoughGroupsHaveMovedSince() throws Exception {
    serve("home", "other", 1);
    for (int added = 1; added < 4; added++) {
      try (RealNode node = start("home", "other")) {
        node.journal(added).append(1, new byte[1]);
        IntStream.rangeClosed(0, added).forEach(node.storage.directory().admissions()::add);
        node.sync();
      }
    }
    reboot();

    assertThat(standingWith("home", "other")).isEqualTo(DiskCondition.UNPROVEN);
    reboot();
    assertThat(standingWith("home", "data")).isEqualTo(DiskCondition.BLANK);
  }

  @Test
  void twelveDisksAreRememberedThoughTheGroupsOfEachHaveChanged() {
    DiskHistory history = DiskHistory.EMPTY;
    for (long disk = 1; disk <= 13; disk++) {
      SyncMark.Note note = new SyncMark.Note(disk, 0, 1, 0);
      history = history.with(note, 1).with(note, 2);
    }

    assertThat(history.entries())
        .extracting(entry -> entry.note().disk())
        .hasSize(12)
        .doesNotHaveDuplicates()
        .startsWith(13L);
  }

  @Test
  void onceSomeGroupHasAdmittedAnotherDiskBothAreKeptButNoOldCopy() throws Exception {
    try (RealNode node = start("home", "other")) {
      node.journal(0).append(1, new byte[1]);
      node.journal(1).append(1, new byte[1]);
      node.storage.directory().admissions().add(1);
      node.sync();
    }
    reboot();
    assertThat(standingWith("home", "old-data")).isEqualTo(DiskCondition.BLANK);

    for (String data : new String[] {"data", "other", "data"}) {
      reboot();
      assertThat(standingWith("home", data)).isEqualTo(DiskCondition.UNPROVEN);
    }
  }

  @Test
  void aDiskThatTheNodeHasNeverUsedIsKept() throws Exception {
    serve("elsewhere", "restored", 1);
    reboot();
    append(3);
    reboot();

    assertThat(standingWith("home", "restored")).isEqualTo(DiskCondition.UNPROVEN);
  }

  @Test
  void anOldNodeDirectoryDoesNoHarm() throws IOException {
    assertThat(standingWith("old-home", "data")).isEqualTo(DiskCondition.UNPROVEN);
  }

  @Test
  void aNodeStartsIfItCannotKeepTheCopy() throws IOException {
    Files.createDirectories(root.resolve("unusable").resolve(SyncMark.FILE));

    assertThat(standingWith("unusable", "data")).isEqualTo(DiskCondition.UNPROVEN);
  }

  @Test
  @KnownIssue("a disk with other groups may hold the only copy of some")
  void aDiskIsNotSetAsideIfGroupsMovedWhileItWasBeingReplaced() throws Exception {
    try (RealNode node = start("home", "other")) {
      for (int group = 0; group < 2; group++) {
        node.journal(group).append(1, new byte[1]);
      }
      node.sync();
      node.storage.directory().admissions().add(0);
      node.storage.directory().admissions().add(1);
      node.sync();
    }
    reboot();

    assertThat(standingWith("home", "data")).isEqualTo(DiskCondition.UNPROVEN);
  }

  @Test
  @KnownIssue("no note names it, so it looks like a disk that was brought in on purpose")
  void aDiskThatWasReplacedBeforeTheUpgradeIsNotSetAside() throws Exception {
    leaveAsAnEarlierReleaseWould("data");
    serve("upgraded-home", "other", 1);
    reboot();

    assertThat(standingWith("upgraded-home", "data")).isEqualTo(DiskCondition.UNPROVEN);
  }

  @Test
  @KnownIssue("the machine is bit for bit one that lost power then, so only a peer can expose it")
  void anImageOfBothDirectoriesIsNotSetAside() throws IOException {
    assertThat(standingWith("old-home", "old-data")).isEqualTo(DiskCondition.UNPROVEN);
  }
}
