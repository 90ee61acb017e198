package io.viewq.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.Request;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The user's program brings a protobuf runtime of its own, as one that uses gRPC does. */
class OtherProtobufTest {
  private static final String PROGRAM =
      """
      import com.google.protobuf.*;
      import io.viewq.protocol.wire.*;

      void main() throws Exception {
        var task = NewTask.newBuilder().setPayload(ByteString.copyFromUtf8("17"));
        var enqueue = Enqueue.newBuilder().addTasks(task).build();
        var copy = Enqueue.parseFrom(enqueue.toByteArray());
        IO.print(copy.getTasks(0).getPayload().toStringUtf8());
        try {
          TaskState.UNRECOGNIZED.getNumber();
        } catch (IllegalArgumentException e) {
          IO.print(" " + Timestamp.newBuilder().setSeconds(1).build().THEIR_CALL);
        }
      }
      """;

  @ParameterizedTest
  @CsvSource({
    "protobuf-java-3.12.4.jar, getAllFields().size()",
    "protobuf-java-3.25.5.jar, getAllFields().size()",
    "protobuf-javalite-3.25.5.jar, getSeconds()"
  })
  void bothTheirMessagesAndOursWork(String jar, String theirCall, @TempDir Path directory)
      throws Exception {
    Path program =
        Files.writeString(directory.resolve("Main.java"), PROGRAM.replace("THEIR_CALL", theirCall));
    String theirs = Path.of("target/runtimes", jar).toRealPath().toString();
    String ours = locationOf(MessageLite.class);

    // A build tool picks one version of an artifact. A hand-written class path may have both.
    for (List<String> runtimes :
        List.of(List.of(theirs), List.of(theirs, ours), List.of(ours, theirs))) {
      String path =
          String.join(File.pathSeparator, runtimes)
              + File.pathSeparator
              + locationOf(Request.class);
      Process java = ScriptedTest.java("-cp", path, program.toString()).start();

      assertThat(new String(java.getInputStream().readAllBytes(), UTF_8)).as(path).endsWith("17 1");
      assertThat(java.waitFor()).isZero();
    }
  }

  private static String locationOf(Class<?> type) throws Exception {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()).toString();
  }
}
