package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rows without an id get theirs from the whole file, so an edit would make them all new. */
class InterruptedImportTest extends CommandTest {
  private static final String ROWS = "sku\na\nb\n";
  private static final String EDITED = ROWS + "c\n";
  private static final Reply FAILS = Replies.failure(ErrorCode.SESSION_SUPERSEDED, "Ended.");
  private static final Reply SUCCEEDS =
      Reply.newBuilder().setEnqueued(Enqueued.getDefaultInstance()).build();

  @TempDir private Path scratch;

  @BeforeEach
  void start() throws IOException {
    startNodes(1);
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
  @ExpectedToFail(
      value = "nothing tells an edited copy from the next day's file",
      withExceptions = AssertionError.class)
  void anEditedCopyUnderAnotherNameAddsNoRowAgain() throws IOException {
    load("orders.csv", ROWS, FAILS);
    String before = firstIdSent();

    load("edited.csv", EDITED, SUCCEEDS);

    assertThat(firstIdSent()).isEqualTo(before);
  }

  private String firstIdSent() {
    return nodes.getFirst().lastRequest.getWrite().getEnqueue().getTasks(0).getId();
  }

  private Outcome load(String name, String rows, Reply answer) throws IOException {
    nodes.getFirst().reply = answer;
    Path file = Files.writeString(scratch.resolve(name), rows);
    return viewq("import %s --zone z --queue q --scratch %s".formatted(file, scratch));
  }
}
