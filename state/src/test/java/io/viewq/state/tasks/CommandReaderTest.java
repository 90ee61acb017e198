package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Requeue;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CommandReaderTest {
  private static final Enqueue.Builder FULL =
      Enqueue.newBuilder()
          .setQueue("pick")
          .addTasks(task("vq-a").setLock("pallet").setPriority(-3).setReplyTo("back"))
          .addTasks(task().setTag("wave").setDelayMs(500).addAfter("vq-a"))
          .setReopenCancelled(true);

  private final TestBoard board = new TestBoard(1_000, 1 << 20);
  private final RowReader in = new RowReader(new byte[0]);
  private final CommandReader reader = new CommandReader(in);

  @Test
  void aCommandHasNothingOfTheOneBefore() {
    assertThat(fieldsOf(read(board.send(FULL))))
        .hasToString(
            "[pick, true, true, true, vq-a, null, -3, 0, pallet, back, null, [],"
                + " null, null, 0, 500, null, null, wave, [vq-a]]");

    byte[] bare = board.send(Enqueue.newBuilder().setQueue("q").addTasks(task("b")));
    assertThat(fieldsOf(read(bare)))
        .hasToString("[q, false, false, false, b, null, 0, 0, null, null, null, []]");
  }

  static List<MessageLite.Builder> commands() {
    return List.of(
        FULL,
        Requeue.newBuilder()
            .setTask("a")
            .setToken(7)
            .setReason("jam")
            .setPriority(-1)
            .setCountAttempt(false),
        Extend.newBuilder().setTask("a").setToken(7).setLeaseMs(5_000),
        claimOf("pick", "pack"),
        Complete.newBuilder().setTask("a").setToken(7).setNext(claimOf("pick")));
  }

  /** A failure after the first change would stop every replica. */
  @ParameterizedTest
  @MethodSource("commands")
  void aMangledCommandFailsAsItIsReadOrNever(MessageLite.Builder command) {
    byte[] valid = board.send(command);
    Random random = new Random(1);
    int taken = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = Arrays.copyOf(valid, i % 2 == 0 ? valid.length : random.nextInt(1, 60));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      LoggedCommand mangled;
      try {
        mangled = read(bytes);
      } catch (Invariant.Violation _) {
        continue;
      }
      assertThat(fieldsOf(mangled)).isNotEmpty();
      taken++;
    }
    assertThat(taken).isStrictlyBetween(1_000, 19_000);
  }

  private LoggedCommand read(byte[] bytes) {
    in.moveTo(bytes, 0, bytes.length);
    return reader.read();
  }

  private static List<Object> fieldsOf(LoggedCommand command) {
    return switch (command) {
      case LoggedEnqueue enqueue -> fieldsOf(enqueue);
      case LoggedClaim claim -> List.of(claim.queues(), claim.max());
      case LoggedCompletion one ->
          List.of(one.holds(), one.next() == null ? List.of() : fieldsOf(one.next()));
      case LoggedRequeue requeue ->
          List.of(requeue.holds(), requeue.comebackOf(new Task(Keys.task("z", "a"), Name.of("q"))));
      default -> List.of(command.holds());
    };
  }

  private static List<Object> fieldsOf(LoggedEnqueue enqueue) {
    List<Object> fields =
        new ArrayList<>(
            List.of(
                enqueue.queue(),
                enqueue.hasSteps(),
                enqueue.hasImitatedIds(),
                enqueue.reopensCancelled()));
    for (LoggedTask task = enqueue.tasks(); task.next(); ) {
      fields.add(task.hasId() ? task.id() : null);
      fields.addAll(List.of(task.payload().toStringUtf8(), task.priority(), task.delayMillis()));
      fields.addAll(
          Arrays.asList(Name.textOf(task.lock()), task.replyTo(), task.tag(), task.after()));
    }
    return fields;
  }
}
