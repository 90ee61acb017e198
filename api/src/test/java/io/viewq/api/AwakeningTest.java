package io.viewq.api;

import static io.viewq.api.HttpSocket.head;
import static io.viewq.api.NativeSocket.read;
import static io.viewq.api.TestPorts.eventually;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultChannelPipeline;
import io.viewq.api.FakeBackend.Call;
import io.viewq.api.connection.PortLimits;
import io.viewq.group.Clock;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Abandon;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What gathered in the sockets of a node that stood still is old, however late it is read. */
class AwakeningTest {
  private static final long PAUSE_MILLIS = 60_000;
  private static final long SHORT_PAUSE_MILLIS = 190;
  private static final long KERNEL_TICK_MILLIS = 10;
  private static final long STEP_MILLIS = 200;
  private static final int STEPS = 10;
  private static final int NEWCOMERS = 100;
  private static final String READ = head("GET /v1/zones/z/tasks/a");

  private final AtomicLong nowMillis = new AtomicLong();
  private final AtomicInteger readings = new AtomicInteger();

  @AutoClose
  private final TestPorts node =
      new TestPorts(PortLimits.standard(), null, Clock.following(this::readClock));

  @Test
  void theLastRequestOfABacklogIsAsOldAsThePause() throws Exception {
    NativeSocket kept = node.greeted();
    node.settle();
    CompletableFuture<Void> loopGoesOn = holdLoop();
    try {
      kept.send(read(1));
      for (int i = 0; i < NEWCOMERS; i++) {
        readOnNewConnection();
      }
      pass(PAUSE_MILLIS);
      for (int i = 0; i < STEPS; i++) {
        pass(STEP_MILLIS);
      }
    } finally {
      loopGoesOn.complete(null);
    }

    for (int i = 0; i < 1 + NEWCOMERS; i++) {
      assertThat(nextWait()).isEqualTo(PAUSE_MILLIS + STEPS * STEP_MILLIS);
    }
    kept.send(read(2));
    assertThat(nextWait()).isZero();
  }

  @Test
  void anHttpConnectionThatHasBeenAnsweredBringsNewRequestsWhileTheBacklogLasts() throws Exception {
    HttpSocket kept = node.http();
    HttpSocket idle = node.http();
    node.settle();
    CompletableFuture<Void> loopGoesOn = holdLoop();
    try {
      kept.send(READ);
      pass(PAUSE_MILLIS);
      loopGoesOn = runOnePass(loopGoesOn);
      Call first = node.backend.nextCall();
      assertThat(first.caller().waitedMillis()).isEqualTo(PAUSE_MILLIS);
      first.reply(Replies.failure(ErrorCode.NO_QUORUM, "").toBuilder());
      loopGoesOn = runOnePass(loopGoesOn);
      assertThat(kept.receive().status()).isEqualTo(503);

      kept.send(READ);
      loopGoesOn = runOnePass(loopGoesOn);
      assertThat(nextWait()).isZero();
      idle.send(READ);
      loopGoesOn = runOnePass(loopGoesOn);
      assertThat(nextWait()).as("the backlog lasts").isEqualTo(PAUSE_MILLIS);
    } finally {
      loopGoesOn.complete(null);
    }
  }

  @Test
  void aWriteThatWasAbandonedInThePauseIsSkipped() throws Exception {
    NativeSocket kept = node.greeted();
    node.settle();
    CompletableFuture<Void> loopGoesOn = holdLoop();
    try {
      for (int id = 1; id <= 2; id++) {
        Write.Builder write =
            Write.newBuilder()
                .setSession("s")
                .setSeq(id)
                .setClaim(Claim.newBuilder().addQueues("q"));
        kept.send(Request.newBuilder().setId(id).setZone("z").setWrite(write));
      }
      kept.send(Request.newBuilder().setId(3).setAbandon(Abandon.newBuilder().setId(1)));
      pass(PAUSE_MILLIS);
    } finally {
      loopGoesOn.complete(null);
    }

    assertThat(node.backend.nextCall().request().getWrite().getSeq()).isEqualTo(2);
  }

  @Test
  void onceTheBacklogIsReadNewConnectionsBringNewRequests() throws Exception {
    pass(PAUSE_MILLIS);

    assertThat(waitOfFirstNewRequest()).isZero();
  }

  @Test
  void aRequestThatIsPipelinedBehindASlowOneIsAsOldAsThePause() throws Exception {
    HttpSocket kept = node.http();
    node.settle();
    CompletableFuture<Void> loopGoesOn = holdLoop();
    try {
      kept.send(READ + READ);
      pass(PAUSE_MILLIS);
    } finally {
      loopGoesOn.complete(null);
    }
    Call first = node.backend.nextCall();
    var _ = waitOfFirstNewRequest();

    first.reply(Replies.failure(ErrorCode.NO_QUORUM, "").toBuilder());

    assertThat(nextWait()).isEqualTo(PAUSE_MILLIS);
  }

  @Test
  void soIsOneThatWasLeftInTheSocketMeanwhile() throws Exception {
    HttpSocket kept = node.http().send(READ + READ);
    Call first = node.backend.nextCall();
    kept.send(READ);
    Thread.sleep(SHORT_PAUSE_MILLIS);

    first.reply(Replies.failure(ErrorCode.NO_QUORUM, "").toBuilder());
    node.backend.nextCall().reply(Replies.failure(ErrorCode.NO_QUORUM, "").toBuilder());

    assertThat(nextWait()).isGreaterThanOrEqualTo(SHORT_PAUSE_MILLIS - KERNEL_TICK_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"0, 600", "400, 200", "30000, 0"})
  void aPipelinedRequestAgesWhileItWaitsButNotByAClaimsWait(int waitMillis, long ageMillis)
      throws Exception {
    String claim = "{\"queues\":[\"pick\"],\"wait_ms\":%d}".formatted(waitMillis);
    node.http().send(HttpSocket.write("claim", claim) + READ);
    Call first = node.backend.nextCall();
    for (int i = 0; i < 3; i++) {
      pass(STEP_MILLIS);
    }

    first.reply(Replies.failure(ErrorCode.NO_QUORUM, "").toBuilder());

    assertThat(nextWait()).isEqualTo(ageMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBareOpeningIsAsOldAsAPauseThatIsTooShortToBeNoticed(boolean isNative) throws Exception {
    var _ = openInAShortPause(isNative, /* hangsUp= */ false);

    assertThat(nextWait()).isGreaterThanOrEqualTo(SHORT_PAUSE_MILLIS - KERNEL_TICK_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andAgesWhileAThreadStandsStillWithIt(boolean isNative) throws Exception {
    var _ = openInAShortPause(isNative, /* hangsUp= */ false);

    assertThat(node.backend.nextCall().caller().waitedMillisAt(nowMillis.get() + PAUSE_MILLIS))
        .isGreaterThanOrEqualTo(PAUSE_MILLIS + SHORT_PAUSE_MILLIS - KERNEL_TICK_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aBareOpeningsCallerIsGoneFromTheStartIfItHasHungUp(boolean isNative, boolean hangsUp)
      throws Exception {
    assertThat(openInAShortPause(isNative, hangsUp).get()).isEqualTo(hangsUp);
  }

  /** Returns whether the caller is gone as it is submitted, before the loop can read on. */
  private CompletableFuture<Boolean> openInAShortPause(boolean isNative, boolean hangsUp)
      throws Exception {
    CompletableFuture<Boolean> isGone = new CompletableFuture<>();
    node.backend.beforeSubmit = caller -> isGone.complete(caller.isGone());
    NativeSocket binary = node.greeted();
    HttpSocket http = node.http();
    node.settle();
    CompletableFuture<Void> loopGoesOn = holdLoop();
    try {
      if (isNative) {
        OpenSession.Builder open = OpenSession.newBuilder().setWorker("robot");
        binary.send(Request.newBuilder().setZone("z").setOpenSession(open));
      } else {
        http.send(HttpSocket.write("sessions", "{\"worker\":\"robot\"}"));
      }
      if (hangsUp) {
        binary.close();
        http.close();
      }
      Thread.sleep(SHORT_PAUSE_MILLIS);
    } finally {
      loopGoesOn.complete(null);
    }
    return isGone;
  }

  @Test
  void connectionsThatWereResetMeanwhileAreNotWorthAWarning() throws Exception {
    List<LogRecord> warnings = new CopyOnWriteArrayList<>();
    Logger log = Logger.getLogger(DefaultChannelPipeline.class.getName());
    log.setFilter(record -> !warnings.add(record));
    CompletableFuture<Void> loopGoesOn = holdLoop();
    try {
      for (int i = 0; i < NEWCOMERS; i++) {
        try (Socket socket = node.connect(node.port)) {
          socket.setSoLinger(true, 0);
        }
      }
      loopGoesOn.complete(null);
      node.settle();
    } finally {
      loopGoesOn.complete(null);
      log.setFilter(null);
    }

    assertThat(warnings).isEmpty();
  }

  /** Tries new connections until the backlog has ended, or gives the last one's wait. */
  private long waitOfFirstNewRequest() throws IOException, InterruptedException {
    long waitMillis = PAUSE_MILLIS;
    for (int i = 0; i < NEWCOMERS && waitMillis > 0; i++) {
      readOnNewConnection();
      waitMillis = nextWait();
    }
    return waitMillis;
  }

  private long readClock() {
    long millis = nowMillis.get();
    readings.incrementAndGet();
    return millis;
  }

  /** Returns once the ports have acted on the new time. The first reading may be of the old. */
  private void pass(long millis) throws InterruptedException {
    nowMillis.addAndGet(millis);
    int before = readings.get();
    eventually(() -> readings.get() > before + 2);
  }

  private CompletableFuture<Void> holdLoop() {
    return runOnePass(new CompletableFuture<>());
  }

  /** Lets a loop that is held go over its sockets, and returns what lets it go on after that. */
  private CompletableFuture<Void> runOnePass(CompletableFuture<Void> held) {
    CompletableFuture<Void> isHeld = new CompletableFuture<>();
    CompletableFuture<Void> goesOn = new CompletableFuture<>();
    Runnable hold =
        () -> {
          isHeld.complete(null);
          goesOn.join();
        };
    // A timer that the loop sets for itself runs only after its next pass.
    node.loops.execute(
        () -> {
          var _ = node.loops.schedule(hold, 0, NANOSECONDS);
        });
    held.complete(null);
    isHeld.join();
    return goesOn;
  }

  private void readOnNewConnection() throws IOException {
    node.http().send(READ);
  }

  private long nextWait() throws InterruptedException {
    return node.backend.nextCall().caller().waitedMillis();
  }
}
