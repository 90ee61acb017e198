package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.Backend;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Snapshot;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Caller;
import io.viewq.state.levels.Program;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BackupPagesTest {
  private static final class Endless implements Snapshot {
    @Override
    public Checkpoint checkpoint() {
      return Checkpoint.ORIGIN;
    }

    @Override
    public CompletableFuture<Optional<byte[]>> next() {
      return completedFuture(Optional.of(new byte[1]));
    }

    @Override
    public void close() {}
  }

  private final AtomicLong nowMillis = new AtomicLong();
  private final AtomicInteger splits = new AtomicInteger();
  private final Queue<Reply> groupsAnswers = new ConcurrentLinkedQueue<>();
  private Runnable whileFreezing = () -> {};
  private final Backend backend =
      (Backend)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Backend.class},
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "levelOf" -> 2;
                    case "splitsOf" -> splits.get();
                    case "submitToGroup" -> {
                      ((Caller) arguments[1]).reply(groupsAnswers.remove());
                      yield null;
                    }
                    default -> freeze();
                  });
  private final BackupPages pages =
      new BackupPages(backend, Duration.ofMinutes(1), Clock.following(nowMillis::get));

  @Test
  void anOldCursorWorksUntilItsPlaceIsNeeded() {
    String oldest = begin();
    nowMillis.addAndGet(1_000);
    String slow = begin();
    for (int i = 2; i < 16; i++) {
      begin();
    }
    assertThat(
            pages
                .begin("0", BackupPages.Source.REPLICA, Optional.empty(), false)
                .join()
                .status()
                .code())
        .isEqualTo(429);

    nowMillis.addAndGet(60_000);
    begin();

    assertThat(pages.read(oldest, Optional.empty()).join().status().code()).isEqualTo(404);
    assertThat(pages.read(slow, Optional.empty()).join().status().code()).isEqualTo(200);
  }

  @Test
  void aReaderThatNeverReadsIsToldWhichReleaseToUseAndKeepsThatOneOutOnlyBriefly() {
    String inUse =
        pages
            .read(begin(), Optional.empty())
            .join()
            .headers()
            .replaceFirst("(?s).*Viewq-Next: (\\w+).*", "$1");
    for (int i = 1; i < 16; i++) {
      begin();
    }
    assertThat(
            pages
                .begin("0", BackupPages.Source.REPLICA, Optional.empty(), true)
                .join()
                .status()
                .code())
        .isEqualTo(429);
    nowMillis.addAndGet(3_000);

    assertThat(
            new String(
                pages.begin("0", BackupPages.Source.REPLICA, Optional.empty(), false).join().body(),
                UTF_8))
        .contains("Use the release that the nodes run, viewq " + Program.CURRENT.version());
    assertThat(
            pages
                .begin("0", BackupPages.Source.REPLICA, Optional.empty(), true)
                .join()
                .status()
                .code())
        .isEqualTo(200);
    assertThat(pages.read(inUse, Optional.empty()).join().status().code()).isEqualTo(200);
  }

  @Test
  void aGroupThatSplitsAsItIsFrozenMustBeAskedAgain() {
    whileFreezing = () -> splits.set(1);

    assertThat(
            pages
                .begin("0", BackupPages.Source.REPLICA, Optional.empty(), false)
                .join()
                .status()
                .code())
        .isEqualTo(503);

    Response again = pages.begin("0", BackupPages.Source.REPLICA, Optional.empty(), false).join();
    assertThat(JsonMapper.shared().readTree(again.body()).required("splits").asInt()).isOne();
  }

  @Test
  void theGroupJudgesTheTokenForEachChunkAlsoThroughAFailover() {
    Optional<Bearer> admin = Optional.of(Bearer.newBuilder().setToken(7).build());
    groupsAnswers.add(Replies.failure(ErrorCode.NO_QUORUM, "failing over"));
    groupsAnswers.add(Reply.getDefaultInstance());
    groupsAnswers.add(Replies.failure(ErrorCode.UNAUTHENTICATED, "revoked"));

    assertThat(pages.read(begin(), admin).join().status().code()).isEqualTo(200);
    assertThat(pages.read(begin(), admin).join().status().code()).isEqualTo(401);
  }

  @Test
  void aReaderThatKnowsNoLevelsFindsTheChecksumWrongAboveTheFirst() {
    JsonNode begun =
        JsonMapper.shared()
            .readTree(
                pages
                    .begin("0", BackupPages.Source.REPLICA, Optional.empty(), false)
                    .join()
                    .body());

    assertThat(begun.required("checksum").asLong())
        .isEqualTo(BackupPoint.at(0, Checkpoint.ORIGIN, 0, 2).checksum())
        .isNotEqualTo(BackupPoint.at(0, Checkpoint.ORIGIN, 0, 1).checksum());
  }

  private CompletableFuture<Snapshot> freeze() {
    whileFreezing.run();
    return completedFuture(new Endless());
  }

  private String begin() {
    Response begun = pages.begin("0", BackupPages.Source.REPLICA, Optional.empty(), false).join();
    assertThat(begun.status().code()).isEqualTo(200);
    return JsonMapper.shared().readTree(begun.body()).required("next").asString();
  }
}
