package io.viewq.cli;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** Rows without an id get theirs from the whole file, so an edit would make them all new. */
class InterruptedImportTest extends CommandTest {
  private static final String ROWS = "sku\na\nb\n";
  private static final String EDITED = ROWS + "c\n";
  private static final Reply FAILS = Replies.failure(ErrorCode.SESSION_SUPERSEDED, "Ended.");
  private static final Reply DENIED = Replies.failure(ErrorCode.FORBIDDEN, "Not allowed.");
  private static final Reply SUCCEEDS =
      Reply.newBuilder().setEnqueued(Enqueued.getDefaultInstance()).build();

  @TempDir private Path files;
  @TempDir private Path scratch;
  private final List<Process> processes = new ArrayList<>();
  private ScriptedNode node;

  @BeforeEach
  void start() throws IOException {
    startNodes(1);
    node = nodes.getFirst();
  }

  @AfterEach
  void endProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void anEditedFileIsRefusedUntilItsImportHasFinished() throws IOException {
    assertThat(load("orders.csv", ROWS, FAILS).exitCode()).isEqualTo(5);

    Outcome edited = load("orders.csv", EDITED, SUCCEEDS);

    assertThat(edited.exitCode()).isEqualTo(2);
    assertThat(edited.err()).contains("did not finish");
    assertThat(load("orders.csv", ROWS, SUCCEEDS).exitCode()).isZero();
    assertThat(load("orders.csv", EDITED, SUCCEEDS).exitCode()).isZero();
  }

  @Test
  void soIsOneThatAnEditorHasPutInThePlaceOfALink() throws IOException {
    Path link = Files.createSymbolicLink(files.resolve("today.csv"), files.resolve("monday.csv"));
    load("today.csv", ROWS, FAILS);

    Files.delete(link);

    assertRefused(load("today.csv", "article\na\n", SUCCEEDS), "did not finish");
  }

  @Test
  void aFileThatIsGivenIdsIsRefusedToo() throws IOException {
    load("orders.csv", ROWS, FAILS);

    assertRefused(load("orders.csv", "id,sku,qty\no1,a,1\no2,b,2\n", SUCCEEDS), "this file");
    assertRefused(load("copy.csv", "id,sku\no1,a\no2,b\no3,c\n", SUCCEEDS), "line 2");
  }

  @Test
  void anEditIsRefusedUnderAnotherNameAndOnStandardInput() throws IOException {
    load("-", ROWS, FAILS);
    Request interrupted = node.lastRequest;

    assertRefused(load("-", EDITED, SUCCEEDS), "line 2");
    assertRefused(load("copy.csv", "sku\nc\nb\nd\n", SUCCEEDS), "line 3");
    assertThat(node.lastRequest).isSameAs(interrupted);
    assertThat(load("copy.csv", ROWS, SUCCEEDS).exitCode()).isZero();
    assertThat(load("-", EDITED, SUCCEEDS).exitCode()).isZero();
  }

  @Test
  void theEndOfALongFileIsKnownToo() throws IOException {
    load("-", "sku\n" + numbers(0, 70_000), FAILS);

    assertRefused(load("-", "sku\n" + numbers(69_998, 70_000), SUCCEEDS), "line 2");
  }

  @Test
  void otherRowsAndLabelsAreNotHeldUp() throws IOException {
    load("orders.csv", ROWS, FAILS);

    assertThat(load("other.csv", "sku\nc\n", SUCCEEDS).exitCode()).isZero();
    assertThat(load("other.csv", EDITED, SUCCEEDS, "--label=new").exitCode()).isZero();
  }

  @Test
  void anImportThatStillRunsHoldsUpNoOther() throws IOException {
    load("orders.csv", ROWS, FAILS);

    try (FileChannel _ = lockTheMark()) {
      assertThat(load("other.csv", EDITED, FAILS).exitCode()).isEqualTo(5);
    }

    // Now both are interrupted, and neither may wait for the other.
    assertThat(load("orders.csv", ROWS, SUCCEEDS).exitCode()).isZero();
    assertThat(load("other.csv", EDITED, SUCCEEDS).exitCode()).isZero();
  }

  @Test
  void anEditOfAFileWhoseImportIsSuspendedIsRefused() throws IOException {
    load("orders.csv", ROWS, FAILS);

    try (FileChannel _ = lockTheMark()) {
      assertRefused(load("orders.csv", EDITED, SUCCEEDS), "running or suspended");
      assertThat(load("orders.csv", ROWS, SUCCEEDS).exitCode()).isZero();
    }
  }

  @Test
  void aRunThatWasDeniedLeavesNoMarkButKeepsAnEarlierOne() throws IOException {
    assertThat(load("orders.csv", ROWS, DENIED).exitCode()).isEqualTo(6);
    assertThat(load("orders.csv", EDITED, FAILS).exitCode()).isEqualTo(5);
    assertThat(load("orders.csv", EDITED, DENIED).exitCode()).isEqualTo(6);

    assertRefused(load("orders.csv", ROWS, SUCCEEDS), "this file");
  }

  @Test
  @RestoreSystemProperties
  void theMarkOutlastsTheScratchFolder(@TempDir Path afterReboot) throws IOException {
    System.setProperty("viewq.state", files.resolve("state").toString());
    load("orders.csv", ROWS, FAILS);
    scratch = afterReboot;

    assertRefused(load("orders.csv", EDITED, SUCCEEDS), "this file");
  }

  @Test
  @RestoreSystemProperties
  void aUserWithoutAHomeHasTheMarkInTheScratchFolder() throws IOException {
    System.setProperty("viewq.state", "/dev/null/viewq");
    assertThat(load("orders.csv", ROWS, FAILS).exitCode()).isEqualTo(5);

    assertRefused(load("orders.csv", EDITED, SUCCEEDS), "this file");
  }

  @Test
  @ExpectedToFail(
      value = "the mark is kept on the machine that imports, and not in the cluster",
      withExceptions = AssertionError.class)
  void anEditIsRefusedOnAnotherMachine(@TempDir Path elsewhere) throws IOException {
    load("orders.csv", ROWS, FAILS);
    scratch = elsewhere;

    assertRefused(load("orders.csv", EDITED, SUCCEEDS), "did not finish");
  }

  @Test
  @ExpectedToFail(
      value = "with another path, size and payloads, it is like any other file",
      withExceptions = AssertionError.class)
  void aLongerCopyInWhichEveryRowHasChangedIsRefused() throws IOException {
    load("orders.csv", ROWS, FAILS);

    assertRefused(load("copy.csv", "sku,qty\na,1\nb,1\nc,1\n", SUCCEEDS), "did not finish");
  }

  @Test
  void aCopyInWhichEveryRowHasChangedIsRefused() throws IOException {
    load("orders.csv", ROWS, FAILS);

    assertRefused(load("copy.csv", "sku,qty\na,1\nb,1\n", SUCCEEDS), "as many rows");
    assertRefused(load("-", "article\na\nb\n", SUCCEEDS), "as many rows");
  }

  @Test
  void anEditedCopyOfAFileWhoseImportIsSuspendedIsRefused() throws Exception {
    Process first = startUnanswered("orders.csv", ROWS);
    new ProcessBuilder("sh", "-c", "kill -STOP " + first.pid()).start().waitFor();
    Path status = Path.of("/proc", Long.toString(first.pid()), "status");
    while (!Files.readString(status).contains("(stopped)")) {
      Thread.sleep(10);
    }

    assertRefused(load("copy.csv", EDITED, SUCCEEDS), "line 2");
  }

  @Test
  void twoFilesOnDevStdinAreImportedSideBySide() throws Exception {
    startUnanswered("orders.csv", ROWS);
    startUnanswered("other.csv", EDITED);

    assertRefused(load("orders.csv", "sku\nd\n", SUCCEEDS), "this file");
  }

  /** Imports a file as /dev/stdin in a process of its own, and waits until that has a mark. */
  private Process startUnanswered(String name, String rows) throws Exception {
    Path said = files.resolve(name + ".log");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Viewq.class.getName(),
                "--scratch=" + scratch,
                "--nodes=127.0.0.1:" + node.port));
    command.addAll(
        4,
        List.of("import /dev/stdin --format=csv --zone=z --queue=q --timeout=1m".split(" ", -1)));
    Process process =
        new ProcessBuilder(command)
            .redirectInput(Files.writeString(files.resolve(name), rows).toFile())
            .redirectErrorStream(true)
            .redirectOutput(said.toFile())
            .start();
    processes.add(process);
    while (marks() < processes.size()) {
      assertThat(process.isAlive()).as(Files.readString(said)).isTrue();
      Thread.sleep(10);
    }
    return process;
  }

  private long marks() throws IOException {
    try (Stream<Path> all = Files.list(scratch)) {
      return all.filter(file -> file.getFileName().toString().startsWith("viewq-import-")).count();
    }
  }

  /** A process holds this lock until it ends, whether it runs or is suspended. */
  private FileChannel lockTheMark() throws IOException {
    try (Stream<Path> marks = Files.list(scratch)) {
      return FileChannel.open(marks.findFirst().orElseThrow(), WRITE).lock().channel();
    }
  }

  private static String numbers(int from, int to) {
    return IntStream.range(from, to).mapToObj(number -> number + "\n").collect(joining());
  }

  private static void assertRefused(Outcome outcome, String cause) {
    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.err()).contains("did not finish", cause);
  }

  private Outcome load(String name, String rows, Reply answer, String... options)
      throws IOException {
    node.reply = answer;
    type(rows);
    Object file = name.equals("-") ? name : Files.writeString(files.resolve(name), rows);
    return viewq(
        "import %s --format csv --zone z --queue q --scratch %s %s"
            .formatted(file, scratch, String.join(" ", options))
            .strip());
  }
}
