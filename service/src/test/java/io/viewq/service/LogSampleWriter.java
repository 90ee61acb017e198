package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Device;
import io.viewq.state.LogMessage;
import io.viewq.state.LogReader;
import io.viewq.state.Ordered;
import io.viewq.state.Outcome;
import io.viewq.state.RequestTiming;
import io.viewq.state.StateReplies;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.RequeuesDue;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Writes this version's log for {@link EarlierLogsTest}: every verb at random, under limits that
 * make jobs overlap. It runs only when named:
 *
 * <pre>mvn -pl service -am test -Dtest=LogSampleWriter -Drelease=VERSION</pre>
 */
@Tag("manual")
class LogSampleWriter {
  private static final int MESSAGES = 1_500;
  private static final long WALL_OFFSET_MILLIS = 1_800_000_000_000L;

  private final Random dice = new Random(Long.getLong("seed", 1));
  private final LogPlayer player = new LogPlayer(LogPlayer.SMALL_LIMITS);
  private final List<String> lines = new ArrayList<>();
  private final List<String> ids = new ArrayList<>(List.of("unknown"));
  private final List<ClaimedTask> held = new ArrayList<>();
  private final Set<Write.CommandCase> succeeded = EnumSet.of(Write.CommandCase.COMMAND_NOT_SET);
  private long nowMillis;

  @Test
  void write() throws IOException, InvalidRequestException {
    String release = System.getProperty("release");
    assertThat(release).as("-Drelease").isNotBlank();
    Path file = Path.of("src/test/resources/logs/" + release + ".txt");
    assertThat(file).doesNotExist();
    lines.add(
        "# A log as %s wrote it, in the form of 6ff92d9.txt. Never write this file again."
            .formatted(release));

    List<String> sessions = new ArrayList<>();
    for (String worker : List.of("a", "b", "c")) {
      sessions.add(send(Device.open(worker)).getSessionOpened().getSession());
    }
    while (lines.size() <= MESSAGES) {
      if (oneIn(4)) {
        nowMillis += dice.nextInt(400);
        log(
            LogMessage.encode(
                new Ordered.Timer(
                    LogVersion.CURRENT,
                    lines.size(),
                    nowMillis,
                    0,
                    3,
                    RequeuesDue.by(nowMillis),
                    0,
                    WALL_OFFSET_MILLIS,
                    /* mayPurge= */ true)),
            false);
      } else {
        Write write =
            command().setSession(sessions.get(dice.nextInt(3))).setSeq(lines.size()).build();
        learn(write, send(Request.newBuilder().setZone(Device.ZONE).setWrite(write).build()));
      }
    }
    assertThat(succeeded).containsExactlyInAnyOrder(Write.CommandCase.values());
    Files.write(file, lines);
  }

  private Write.Builder command() {
    Write.Builder write = Write.newBuilder();
    if (!held.isEmpty() && oneIn(3)) {
      return aboutHeld(held.remove(dice.nextInt(held.size())));
    }
    return switch (dice.nextInt(22)) {
      case 0 -> write.setClaimTask(ClaimTask.newBuilder().setTask(recentId()).setLeaseMs(900));
      case 1 -> write.setCancel(Cancel.newBuilder().setTask(recentId()));
      case 2 -> write.setCancel(Cancel.newBuilder().setWhere(where()));
      case 3 -> write.setRelease(Release.newBuilder().setTask(recentId()));
      case 4, 5 ->
          write.setRelease(
              Release.newBuilder()
                  .setWhere(where())
                  .setState(oneIn(2) ? TaskState.DEAD : TaskState.OVERDUE));
      case 6 -> write.setUpdate(change().setTask(recentId()));
      case 7 -> write.setUpdate(change().setWhere(where()));
      case 8 ->
          write.setConfigure(
              Configure.newBuilder()
                  .setQueue(queue())
                  .setMaxAttempts(1 + dice.nextInt(3))
                  .setPaused(oneIn(8))
                  .setBackoffMs(dice.nextInt(2) * 300L)
                  .setOnOverdue(oneIn(2) ? OnOverdue.HOLD : OnOverdue.REQUEUE));
      case 9, 10, 11, 12, 13 -> write.setEnqueue(enqueue());
      case 14 ->
          write.setConfigure(Configure.newBuilder().setLock(aisle()).setCapacity(dice.nextInt(4)));
      case 15 -> write.setUpdate(furtherStep());
      default -> write.setClaim(claim());
    };
  }

  private Write.Builder aboutHeld(ClaimedTask task) {
    Write.Builder write = Write.newBuilder();
    if (!held.isEmpty() && !held.getLast().getId().equals(task.getId()) && oneIn(6)) {
      return write.setComplete(
          Complete.newBuilder().addTasks(completion(task)).addTasks(completion(held.removeLast())));
    }
    Complete.Builder complete =
        Complete.newBuilder().setTask(task.getId()).setToken(task.getToken());
    return switch (dice.nextInt(5)) {
      case 0 ->
          write.setExtend(
              Extend.newBuilder().setTask(task.getId()).setToken(task.getToken()).setLeaseMs(500));
      case 1, 2 ->
          write.setRequeue(
              Requeue.newBuilder()
                  .setTask(task.getId())
                  .setToken(task.getToken())
                  .setDead(oneIn(3)));
      case 3 -> write.setComplete(complete.setNext(claim()));
      default -> write.setComplete(complete.setResult(ByteString.copyFromUtf8("1")));
    };
  }

  private static Completion.Builder completion(ClaimedTask task) {
    return Completion.newBuilder().setTask(task.getId()).setToken(task.getToken());
  }

  private Enqueue.Builder enqueue() {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(queue()).setReopenCancelled(oneIn(5));
    for (int i = dice.nextInt(8); i >= 0; i--) {
      NewTask.Builder task = NewTask.newBuilder().setPayload(ByteString.copyFromUtf8("0"));
      task.setPriority(dice.nextInt(3)).setDelayMs(oneIn(8) ? 1_000 : 0).setTag(tag());
      if (!oneIn(8)) {
        task.setId(oneIn(8) ? recentId() : lines.size() + "." + i);
      }
      if (oneIn(2)) {
        task.setLock("l" + dice.nextInt(40));
      } else if (oneIn(2)) {
        task.addLocks("l" + dice.nextInt(40)).addLocks(aisle());
      }
      String awaited = recentId();
      if (oneIn(5) && !awaited.equals(task.getId())) {
        task.addAfter(awaited).setOnCancelled(oneIn(2) ? OnCancelled.CANCEL : OnCancelled.CONTINUE);
      }
      if (oneIn(10)) {
        task.clearTag().setReplyTo("outcomes");
      }
      enqueue.addTasks(task);
    }
    return enqueue;
  }

  private Claim.Builder claim() {
    Claim.Builder claim = Claim.newBuilder().setMax(1 + dice.nextInt(2)).setLeaseMs(2_000);
    List.of(queue(), queue()).stream().distinct().forEach(claim::addQueues);
    return claim.setOrder(oneIn(2) ? ClaimOrder.QUEUES : ClaimOrder.PRIORITY);
  }

  private Update.Builder change() {
    return oneIn(2)
        ? Update.newBuilder().setPriority(dice.nextInt(3))
        : Update.newBuilder().setQueue(queue());
  }

  private Update.Builder furtherStep() {
    String task = recentId();
    String step = recentId();
    return Update.newBuilder().setTask(task).addAddAfter(step.equals(task) ? "none" : step);
  }

  private Where.Builder where() {
    Where.Builder where = Where.newBuilder().setTag(tag()).setQueue(queue());
    return oneIn(2) ? where : oneIn(2) ? where.clearTag() : where.clearQueue();
  }

  private String recentId() {
    return ids.get(Math.max(0, ids.size() - 1 - dice.nextInt(40)));
  }

  private String queue() {
    return "q" + dice.nextInt(3);
  }

  private String aisle() {
    return "aisle" + dice.nextInt(3);
  }

  private String tag() {
    return "t" + dice.nextInt(4);
  }

  private boolean oneIn(int cases) {
    return dice.nextInt(cases) == 0;
  }

  private void learn(Write write, Reply reply) {
    if (reply != null && !reply.hasFailure()) {
      succeeded.add(write.getCommandCase());
      held.addAll(StateReplies.claimedIn(reply));
      reply.getEnqueued().getTasksList().forEach(task -> ids.add(task.getId()));
    }
  }

  private Reply send(Request request) throws InvalidRequestException {
    long fingerprint = ValidRequest.of(request).fingerprint();
    RequestTiming terms = new RequestTiming(nowMillis, Long.MAX_VALUE, 0, WALL_OFFSET_MILLIS);
    LogMessage message =
        new LogMessage(LogMessage.Kind.REQUEST, lines.size(), terms, fingerprint, request);
    return log(message.encode(), request.hasWrite() && oneIn(4));
  }

  private Reply log(byte[] message, boolean sharesEntry) {
    String time = sharesEntry ? "+" : Long.toString(nowMillis);
    Outcome outcome = player.deliver(new LogReader().read(ByteBuffer.wrap(message)), time);
    Reply reply = outcome.reply();
    String unanswered = outcome instanceof Outcome.Deferred ? "deferred" : "-";
    HexFormat hex = HexFormat.of();
    lines.add(
        String.join(
            " ",
            time,
            hex.formatHex(message),
            reply == null ? unanswered : hex.formatHex(LogPlayer.unworded(reply).toByteArray()),
            Long.toString(player.state.resultDigest().hash())));
    return reply;
  }
}
