package io.viewq.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.ClaimedTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceLockTest {
  private static final ClaimedTask CLAIMED =
      ClaimedTask.newBuilder().setId("a").setToken(5).setEnqueuedAtMs(9).build();
  private static final ClaimedTask RESUMED = CLAIMED.toBuilder().setResumed(1).build();

  @TempDir private Path scratch;
  private boolean takesMarks = true;

  @Test
  void aNoteCountsOnceItsLockIsFreeAndOnlyForTheNextOpening() throws IOException {
    DeviceLock first = start("disk", "boot 1", "");
    assertThat(first.record(List.of(CLAIMED))).isTrue();
    DeviceLock second = start("disk", "boot 1", "");
    assertThat(second.provesAloneWith(RESUMED)).isFalse();
    assertThat(second.record(List.of(RESUMED))).isFalse();

    first.release(/* keepsNotes= */ true);

    assertThat(second.provesAloneWith(RESUMED)).isTrue();
    assertThat(
            Stream.of(
                RESUMED.toBuilder().setResumed(2),
                RESUMED.toBuilder().setToken(6),
                RESUMED.toBuilder().setId("b"),
                RESUMED.toBuilder().setEnqueuedAtMs(10)))
        .noneMatch(other -> second.provesAloneWith(other.build()));
    second.release(/* keepsNotes= */ false);
    assertThat(scratch.resolve("disk")).isEmptyDirectory();
  }

  @Test
  @KnownIssue("a note covers the claim's token, which a recovery renews, so a lease is waited out")
  void aWorkerThatRestartsAfterARecoveryHasNoProofThatItIsAlone() throws IOException {
    leaveNote("");
    DeviceLock restarted = start("disk", "boot 1", "");
    ClaimedTask renewed = RESUMED.toBuilder().setToken(RESUMED.getToken() + 1_000_000).build();

    assertThat(restarted.provesAloneWith(RESUMED)).as("without a recovery").isTrue();
    assertThat(restarted.provesAloneWith(renewed)).isFalse();
    restarted.release(/* keepsNotes= */ false);
  }

  @Test
  void noOtherUserCanOpenTheLock() throws IOException {
    leaveNote("");

    try (Stream<Path> paths = Files.walk(scratch.resolve("disk"))) {
      assertThat(paths.toList())
          .map(path -> PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .containsExactly("rwx------", "rw-------");
    }
  }

  @BeforeEach
  void beProcess7() throws IOException {
    become(7, "pid:[1]");
  }

  @Test
  void aFreeLockIsNoProofUntilItsProcessIsSeenToHaveEnded() throws IOException {
    leaveNote("");
    become(8, "pid:[1]");
    assertThat(proves("disk", "boot 1", "")).isFalse();

    write("7/stat", stat(7, "Z", 100));
    assertThat(proves("disk", "boot 1", "")).isTrue();
    write("7/stat", stat(7, "S", 200));
    mark("7", "unlimited");
    write("7/coredump_filter", "00000033");
    assertThat(proves("disk", "boot 1", "")).as("another has its id").isTrue();
    Files.delete(scratch.resolve("proc/7/stat"));
    assertThat(proves("disk", "boot 1", "")).isTrue();

    become(8, "pid:[2]");
    assertThat(proves("disk", "boot 1", "")).as("in another container").isFalse();
  }

  @Test
  void norWhileAnythingThatItStartedIsLeft() throws IOException {
    write("9/stat", stat(9, "S", 150).replace("S 0", "S 7"));
    mark("9", "unlimited");
    leaveNote("");
    become(8, "pid:[1]");
    Files.delete(scratch.resolve("proc/7/stat"));
    write("9/stat", stat(9, "S", 150));
    assertThat(proves("disk", "boot 1", "")).isFalse();

    write("9/stat", stat(9, "Z", 150));
    assertThat(proves("disk", "boot 1", "")).isTrue();
  }

  @Test
  void norWhileACommandIsLeftWhoseLimitsWereReset() throws IOException {
    leaveNote("");
    write("9/coredump_filter", Files.readString(scratch.resolve("proc/7/coredump_filter")));
    write("9/stat", stat(9, "S", 150));
    mark("9", "unlimited");
    become(8, "pid:[1]");
    Files.delete(scratch.resolve("proc/7/stat"));
    assertThat(proves("disk", "boot 1", "")).isFalse();

    write("9/stat", stat(9, "S", 50));
    assertThat(proves("disk", "boot 1", "")).as("it is older than the program").isTrue();
    write("9/stat", stat(9, "S", 150));
    mark("9", String.valueOf((1 << 29) + 11));
    assertThat(proves("disk", "boot 1", "")).as("it has another program's mark").isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhileAChildIsLeftThatRunsAWorkerOfItsOwn(boolean isEarlier) throws IOException {
    Processes processes = new Processes(scratch.resolve("proc"), this::mark);
    if (!isEarlier) {
      leaveNote("");
    }
    become(9, "pid:[1]");
    inherit(7, 9);
    processes.markSelf();
    if (isEarlier) {
      write("9/stat", stat(9, "S", 100).replace("S 0", "S 7"));
      become(7, "pid:[1]");
      leaveNote("");
    }
    become(8, "pid:[1]");
    Files.delete(scratch.resolve("proc/7/stat"));
    assertThat(proves("disk", "boot 1", "")).isFalse();

    Files.delete(scratch.resolve("proc/9/stat"));
    assertThat(proves("disk", "boot 1", "")).isTrue();
  }

  @Test
  void aProgramThatHasStartedItsSuccessorDoesNotHoldItUp() throws IOException {
    leaveNote("");
    become(8, "pid:[1]");
    inherit(7, 8);
    Files.delete(scratch.resolve("proc/7/stat"));

    assertThat(proves("disk", "boot 1", "")).isTrue();
  }

  @Test
  void aRealChildKeepsTheMarkWithoutItsParentSessionAndEnvironment() throws Exception {
    Processes processes = Processes.OF_THIS_SYSTEM;
    processes.markSelf();
    ProcessBuilder detached =
        new ProcessBuilder(
            "setsid",
            "--fork",
            "env",
            "-i",
            "cat",
            "/proc/self/limits",
            "/proc/self/coredump_filter");

    byte[] limits = detached.start().getInputStream().readAllBytes();

    String mark = processes.self().split(" ", -1)[3];
    assertThat(limits)
        .asString()
        .containsPattern("Max file locks +" + mark + " ")
        .containsPattern("[02468ace][89a-f].\n$");
    assertThat(processes.remainsOf(processes.self()).areGone()).isFalse();
  }

  @Test
  void aProgramThatCannotBeMarkedLeavesNoProofButForAReboot() throws IOException {
    takesMarks = false;
    leaveNote("robot 1");
    become(8, "pid:[1]");
    Files.delete(scratch.resolve("proc/7/stat"));

    assertThat(proves("disk", "boot 1", "robot 1")).isFalse();
    assertThat(proves("disk", "boot 2", "robot 1")).isTrue();
  }

  @Test
  void aRebootNeedsTheSameSerial() throws IOException {
    leaveNote("");
    assertThat(proves("disk", "boot 2", "")).isFalse();

    leaveNote("robot 1");
    assertThat(proves("disk", "boot 2", "")).isFalse();
    assertThat(proves("disk", "boot 2", "robot 2")).isFalse();
    assertThat(proves("disk", "boot 2", "robot 1")).isTrue();
  }

  @Test
  void aContainersOwnBootIdIsNoReboot() throws IOException {
    leaveNote("robot 1");
    DeviceLock lock = start("disk", "boot 2", "robot 1");
    Path bootId = scratch.resolve("proc/sys/kernel/random/boot_id");
    Files.delete(bootId);
    Files.createSymbolicLink(bootId, Path.of("/proc/sys/kernel/random/boot_id"));

    assertThat(lock.provesAloneWith(RESUMED)).isFalse();
    lock.release(/* keepsNotes= */ false);
    assertThat(Processes.OF_THIS_SYSTEM.self()).startsWith("pid:[");
  }

  @Test
  void aCopyOnTheSameRunningSystemIsNoProof() throws IOException {
    leaveNote("robot 1");
    try (Stream<Path> files = Files.list(scratch.resolve("disk"))) {
      Path file = files.findFirst().orElseThrow();
      Files.copy(file, Files.createDirectory(scratch.resolve("copy")).resolve(file.getFileName()));
    }

    assertThat(proves("copy", "boot 1", "robot 1")).isFalse();
    assertThat(proves("disk", "boot 1", "robot 1")).isTrue();
  }

  @Test
  void aDirectoryThatCannotBeMadeCostsOnlyTheProof() throws IOException {
    Files.createFile(scratch.resolve("disk"));
    leaveNote("");

    assertThat(proves("disk", "boot 1", "")).isFalse();
  }

  private void leaveNote(String serial) throws IOException {
    DeviceLock lock = start("disk", "boot 1", serial);
    assertThat(lock.record(List.of(CLAIMED))).isTrue();
    lock.release(/* keepsNotes= */ true);
  }

  private boolean proves(String directory, String boot, String serial) throws IOException {
    DeviceLock lock = start(directory, boot, serial);
    boolean isProved = lock.provesAloneWith(RESUMED);
    lock.release(/* keepsNotes= */ true);
    return isProved;
  }

  private DeviceLock start(String directory, String boot, String serial) throws IOException {
    write("sys/kernel/random/boot_id", boot);
    return new DeviceLock(
        scratch.resolve(directory),
        new Processes(scratch.resolve("proc"), this::mark),
        serial,
        List.of("dock", "robot"),
        Runnable::run);
  }

  private void become(int id, String namespace) throws IOException {
    write("self/stat", stat(id, "S", 100));
    write(id + "/stat", stat(id, "S", 100));
    mark(String.valueOf(id), "unlimited");
    write(id + "/coredump_filter", "00000033");
    Path link = Files.createDirectories(scratch.resolve("proc/self/ns")).resolve("pid");
    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, Path.of(namespace));
  }

  private void inherit(int parent, int child) throws IOException {
    write(child + "/limits", Files.readString(scratch.resolve("proc/" + parent + "/limits")));
  }

  private void mark(String id, String limits) throws IOException {
    if (takesMarks) {
      String both = limits.contains(":") ? limits.replace(":", "    ") : limits + "    unlimited";
      write(id + "/limits", "Max file locks    " + both + "    locks");
    }
  }

  private static String stat(int id, String state, int startTime) {
    return id + " (a) b) " + state + " 0".repeat(16) + " 1 0 " + startTime + " 0\n";
  }

  private void write(String file, String text) throws IOException {
    Path path = scratch.resolve("proc").resolve(file);
    Files.createDirectories(path.resolveSibling(""));
    Files.writeString(path, text);
  }
}
