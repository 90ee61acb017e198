package io.viewq.client;

import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A test against a {@link FakeCluster}. The timeout only turns a hang into a failure. */
@Timeout(60)
abstract class ScriptedTest {
  final FakeCluster cluster = new FakeCluster(5);

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  static Session open(ViewqClient.Builder client) {
    return client.build().zone("dock").openSession("robot").run();
  }

  /** Prepares a JVM with the tests' class path, whose errors join its output. */
  static ProcessBuilder java(String... arguments) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder command =
        new ProcessBuilder(
            java,
            "-XX:TieredStopAtLevel=1",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            System.getProperty("java.class.path"));
    command.command().addAll(List.of(arguments));
    command.environment().remove("JAVA_TOOL_OPTIONS");
    return command.redirectErrorStream(true);
  }

  static Reply.Builder cancelled() {
    return Reply.newBuilder().setChanged(Changed.newBuilder().setState(TaskState.CANCELLED));
  }

  static Reply.Builder claimed(String... tasks) {
    Claims.Builder claims = Claims.newBuilder();
    for (String task : tasks) {
      claims.addTasks(ClaimedTask.newBuilder().setId(task));
    }
    return Reply.newBuilder().setClaims(claims);
  }
}
