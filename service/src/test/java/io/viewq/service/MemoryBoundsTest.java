package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.rows.Cursor;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Table;
import io.viewq.state.Device;
import io.viewq.state.DispatchConfig;
import io.viewq.state.LogMessage;
import io.viewq.state.LogReader;
import io.viewq.state.RequestTiming;
import io.viewq.state.StateMachine;
import io.viewq.state.sessions.OperationVerdict;
import io.viewq.state.sessions.SessionTable;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What keeps large requests, and small ones with large answers, from filling the heap. */
class MemoryBoundsTest {
  private static final ByteString LARGEST =
      ByteString.copyFromUtf8("1".repeat(Limits.PAYLOAD_BYTES));
  private static final DispatchConfig CONFIG = new DispatchConfig(42, 7, 600_000, 600_000, 1 << 20);

  @Test
  void groupsWithoutAQuorumShareOneBoundAndLeaveRoomForSmallRequests() throws Exception {
    RequestMemory memory = new RequestMemory(64 << 20, 1 << 20, 4 << 20);
    Enqueue.Builder enqueue =
        Enqueue.newBuilder()
            .setQueue(Device.QUEUE)
            .addAllTasks(Collections.nCopies(15, NewTask.newBuilder().setPayload(LARGEST).build()));
    ValidRequest large =
        ValidRequest.of(Device.edit(new Device("s").claim(), write -> write.setEnqueue(enqueue)));
    int admitted = 0;

    for (int i = 0; i < 16; i++) {
      FakeGroup group = new FakeGroup();
      Dispatcher dispatcher =
          new Dispatcher(CONFIG, new MemoryStore(), group.a, group, Runnable::run, memory);
      Client flooder = new Client();
      Client device = new Client();

      dispatcher.submit(ValidRequest.of(new Device("t").enqueue("x")), device);
      dispatcher.submit(large, flooder);

      admitted += flooder.isWaiting() ? 1 : 0;
      assertThat(flooder.isWaiting() || flooder.error() == ErrorCode.OVERLOADED).isTrue();
      assertThat(device.isWaiting()).isTrue();
    }

    assertThat(admitted).isEqualTo(3);
  }

  @Test
  void aWorkerThatHoldsTooMuchToListCanStillOpenASession() {
    FakeGroup group = new FakeGroup();
    Device robot = group.open("robot");
    for (int i = 0; i < 70; i++) {
      group.b.send(robot.enqueue(Device.QUEUE, Device.task("t" + i).setPayload(LARGEST)));
      group.b.send(robot.claim());
    }

    SessionOpened opened = group.b.send(Device.open("robot")).result().getSessionOpened();

    assertThat(opened.getHeldCount()).isEqualTo(64);
    assertThat(opened.getHeld(0).getId()).isEqualTo("t0");
    assertThat(opened.getHeldTruncated()).isTrue();
  }

  @Test
  void noAnswerIsBuiltForACallerThatHasLeft() {
    FakeGroup group = new FakeGroup();
    List<Client> clients =
        List.of(group.a.submit(Device.getTask("x")), group.a.submit(Device.open("robot")));

    clients.forEach(Client::leave);
    group.settle();

    assertThat(clients).allMatch(Client::isWaiting);
  }

  @Test
  void theResultsOfOneDeliveryGoToTheStoreAsTheyPileUpAndACrashThenChangesNothing()
      throws Exception {
    MemoryStore store = new MemoryStore();
    StateMachine crashed =
        new StateMachine(CONFIG, store, new Waiters(new WaitingClaimLimit(0, 0)));
    List<Reply> before = claimOneTaskAgainAndAgain(crashed);

    try (Cursor results = store.scan(Table.RESULTS, new byte[0], new byte[] {-1})) {
      assertThat(results.next()).isTrue();
    }
    assertThat(store.checkpoint()).isEqualTo(Checkpoint.ORIGIN);
    StateMachine restarted =
        new StateMachine(CONFIG, store, new Waiters(new WaitingClaimLimit(0, 0)));
    assertThat(claimOneTaskAgainAndAgain(restarted)).isEqualTo(before);
    assertThat(restarted.resultDigest()).isEqualTo(crashed.resultDigest());
  }

  @Test
  void onlyTheReplicaThatAnswersARetryReadsALargeResult() {
    MemoryStore store = new MemoryStore();
    SessionTable table = new SessionTable(store, "", 600_000, 0);
    String name = table.open("z", OpenSession.getDefaultInstance(), 1, 0).session();
    ByteString large = LARGEST;
    for (long seq = 1; seq <= 2; seq++) {
      table.remember(
          ((OperationVerdict.Undecided) table.check("z", name, seq, 0)).session(),
          seq,
          7,
          new RowWriter().raw(large.toByteArray(), 0, large.size()),
          0);
    }
    store.write(Checkpoint.ORIGIN, changes -> table.writeBack(changes, 0));
    assertThat(((OperationVerdict.Done) table.check("z", name, 1, 0)).result().get())
        .isEqualTo(large);

    List<byte[]> largeRows = new ArrayList<>();
    try (Cursor rows = store.scan(Table.RESULTS, new byte[0], new byte[] {-1})) {
      while (rows.next()) {
        if (rows.value().length > LARGEST.size()) {
          largeRows.add(rows.key());
        }
      }
    }
    store.write(
        Checkpoint.ORIGIN, changes -> largeRows.forEach(key -> changes.delete(Table.RESULTS, key)));

    assertThat(largeRows).hasSize(2);
    assertThat(((OperationVerdict.Done) table.check("z", name, 1, 0)).fingerprint()).isEqualTo(7);
  }

  /** Applies one delivery, and returns the replies to its claims, as retries get them. */
  private static List<Reply> claimOneTaskAgainAndAgain(StateMachine state)
      throws InvalidRequestException {
    state.advanceTo(new Checkpoint(1, 1_000, 0, 0, List.of()));
    int position = 0;
    Device robot =
        new Device(apply(state, Device.open("robot"), ++position).getSessionOpened().getSession());
    apply(state, robot.enqueue(Device.QUEUE, Device.task("x").setPayload(LARGEST)), ++position);
    List<Request> claims = new ArrayList<>();
    while (claims.size() < 15) {
      claims.add(robot.claim());
      apply(state, claims.getLast(), ++position);
      apply(state, robot.release("x"), ++position);
    }
    List<Reply> replays = new ArrayList<>();
    for (Request claim : claims) {
      replays.add(apply(state, claim, ++position));
      assertThat(replays.getLast().getRevokedList()).containsExactly("x");
    }
    return replays;
  }

  private static Reply apply(StateMachine state, Request request, long position)
      throws InvalidRequestException {
    long fingerprint = ValidRequest.of(request).fingerprint();
    byte[] message =
        new LogMessage(LogMessage.Kind.REQUEST, position, RequestTiming.NONE, fingerprint, request)
            .encode();
    return state.apply(new LogReader().read(ByteBuffer.wrap(message)), position).reply();
  }
}
