package io.viewq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Reply;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands run as real processes, whose standard output nobody gets. */
class UnreadOutputTest extends CommandTest {
  private static final Redirect FULL_DISK = Redirect.to(new File("/dev/full"));

  @BeforeEach
  void start() throws IOException {
    startNodes(1);
  }

  @Test
  void aReaderThatHasLeftChangesNoExitCode() throws Exception {
    assertThat(launch(Redirect.PIPE, "status").exitCode()).isEqualTo(4);
    serve();
    assertThat(launch(Redirect.PIPE, "status")).isEqualTo(new Outcome(0, "", ""));
  }

  @Test
  void aFullDiskIsAFailure() throws Exception {
    serve();
    assertThat(launch(FULL_DISK, "status").exitCode()).isOne();
  }

  @Test
  void aClaimThatNobodySawIsAFailureUnlessItWasEmpty() throws Exception {
    Claims.Builder claims = Claims.newBuilder();
    nodes.getFirst().reply = Reply.newBuilder().setClaims(claims).build();
    assertThat(launch(Redirect.PIPE, "claim bay pick").exitCode()).isZero();

    claims.addTasks(
        ClaimedTask.newBuilder().setId("order-1").setPayload(ByteString.copyFromUtf8("1")));
    nodes.getFirst().reply = Reply.newBuilder().setClaims(claims).build();
    Outcome lost = launch(Redirect.PIPE, "claim bay pick --json");
    assertThat(lost.exitCode()).isOne();
    assertThat(lost.err()).contains("tasks were claimed");

    nodes.getFirst().reply =
        Reply.newBuilder().setCompleted(Completed.newBuilder().setNext(claims)).build();
    assertThat(launch(Redirect.PIPE, "complete bay order-0 6 --next pick").exitCode()).isOne();
  }

  @Test
  void aTokenThatNobodySawIsAFailure(@TempDir Path scratch) throws Exception {
    String site = scratch.resolve("site").toString();
    run("init", site, "--secure", "--nodes", "127.0.0.1:7400");

    Outcome lost = launch(Redirect.PIPE, "token " + site + " --role admin --name ops");

    assertThat(lost.exitCode()).isOne();
    assertThat(lost.err()).contains("could not be written");
  }

  private Outcome launch(Redirect output, String line) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                Viewq.class.getName()));
    command.addAll(List.of(line.split(" ", -1)));
    ProcessBuilder builder = new ProcessBuilder(command).redirectOutput(output);
    builder.environment().put("LC_ALL", "C.UTF-8");
    builder.environment().put("VIEWQ_NODES", "127.0.0.1:" + nodes.getFirst().port);
    builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));
    Process process = builder.start();
    process.getInputStream().close();
    String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), "", err);
  }
}
