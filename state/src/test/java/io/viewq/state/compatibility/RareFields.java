package io.viewq.state.compatibility;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.state.tasks.Dice;
import java.util.List;

/** Gives a command what {@code MixedCommands} leaves out: large texts, labels and conditions. */
final class RareFields {
  private final Dice dice;
  private final int percentLarge;

  RareFields(Dice dice) {
    this.dice = dice;
    percentLarge = dice.oneOf(0, 5, 30);
  }

  static ByteString json(int bytes) {
    return ByteString.copyFromUtf8(bytes < 2 ? "0" : '"' + "x".repeat(bytes - 2) + '"');
  }

  void addTo(MessageLite.Builder command) {
    switch (command) {
      case Enqueue.Builder it -> addToEnqueue(it);
      case Complete.Builder it -> addResults(it);
      case Claim.Builder it -> dice.sometimes(10, () -> it.setMax(1 + dice.below(40)));
      case Requeue.Builder it ->
          dice.sometimes(20, () -> it.setReason("x".repeat(dice.oneOf(3, 4_000))));
      case Cancel.Builder it when it.hasWhere() -> it.setWhere(guarded(it.getWhere()));
      case Update.Builder it when it.hasWhere() -> it.setWhere(guarded(it.getWhere()));
      case Release.Builder it when it.hasWhere() -> it.setWhere(guarded(it.getWhere()));
      // That of a task that was never claimed would be invalid.
      case Release.Builder it when dice.chance(30) || it.getExpect().getAttempt() == 0 ->
          it.setReason("why").setExpect(dice.chance(50) ? expectation() : Expected.newBuilder());
      case Configure.Builder it when !it.hasLock() -> {
        dice.sometimes(30, () -> it.setLeaseMs(1L + dice.below(500)));
        dice.sometimes(20, () -> it.setMaxBackoffMs(dice.below(500)));
        dice.sometimes(10, () -> it.setIfPausedByRestore(true));
      }
      default -> {}
    }
  }

  private void addToEnqueue(Enqueue.Builder enqueue) {
    for (int i = 0; i < enqueue.getTasksCount(); i++) {
      // A batch has hundreds of those, which large payloads would take beyond a request's size.
      if (!enqueue.getTasks(i).getId().equals("repeated")) {
        enqueue.setTasks(i, enqueue.getTasks(i).toBuilder().setPayload(text()));
      }
    }
    if (dice.chance(10)) {
      enqueue.setLabel(
          Label.newBuilder()
              .setName(dice.below(2))
              .setFile(dice.below(2))
              .setTasksSeen(dice.oneOf(0, 5, 1_000))
              .setQueues(dice.below(3))
              .addAllOwnIds(dice.chance(50) ? List.of(0) : List.of()));
    }
  }

  private void addResults(Complete.Builder complete) {
    if (complete.getTasksCount() == 0 && dice.chance(30)) {
      complete.setResult(text());
    }
    for (int i = 0; i < complete.getTasksCount(); i++) {
      if (dice.chance(30)) {
        complete.setTasks(i, complete.getTasks(i).toBuilder().setResult(text()));
      }
    }
  }

  private Where.Builder guarded(Where plain) {
    Where.Builder where = plain.toBuilder();
    dice.sometimes(10, () -> where.setArrivals(dice.below(200)));
    dice.sometimes(10, () -> where.setDeaths(dice.below(50)));
    return where;
  }

  private Expected.Builder expectation() {
    Expected.Builder expected = Expected.newBuilder();
    return switch (dice.below(4)) {
      case 0 ->
          expected.setState(
              dice.oneOf(List.of(TaskState.CLAIMED, TaskState.OVERDUE, TaskState.DEAD)));
      case 1 -> expected.setHolder("robot-" + dice.below(3));
      case 2 -> expected.setCancelRequested(dice.chance(50));
      default -> expected.setEpisode(1L + dice.below(100));
    };
  }

  /** The sizes lie around those from which a text is stored apart, hashed or charged for. */
  private ByteString text() {
    return json(
        dice.chance(percentLarge)
            ? dice.oneOf(200, 1_023, 1_025, 2_100, 4_096, 4_097, 9_000, 17_000)
            : dice.oneOf(1, 5));
  }
}
