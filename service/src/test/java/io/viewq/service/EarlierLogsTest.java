package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import io.viewq.state.DispatchConfig;
import io.viewq.state.LogMessage;
import io.viewq.state.Ordered;
import io.viewq.state.Outcome;
import io.viewq.state.RequestTiming;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Replays what earlier releases logged, among it all that later versions treat differently.
 * Replicas compare the digests, so each message must still give the very result that it gave.
 */
class EarlierLogsTest {
  private static final DispatchConfig OF_FIRST_RELEASE =
      new DispatchConfig(42, 7, FakeGroup.RETRY_WINDOW_MILLIS, 86_400_000, 1 << 20);

  private record Line(String time, Ordered message, String outcome, long digest) {
    static Line parse(String line) {
      String[] fields = line.split(" ", -1);
      return new Line(
          fields[0],
          LogMessage.decode(ByteBuffer.wrap(HexFormat.of().parseHex(fields[1]))),
          fields[2],
          Long.parseLong(fields[3]));
    }

    Reply reply() throws IOException {
      return outcome.equals("-") || outcome.equals("deferred")
          ? null
          : LogPlayer.unworded(Reply.parseFrom(HexFormat.of().parseHex(outcome)));
    }
  }

  private LogPlayer player;

  @Test
  void eachEntryOfTheFirstReleaseGivesItsOriginalResultAndDigest() throws IOException {
    assertThat(replay("0.1.0", OF_FIRST_RELEASE)).hasSize(23);
  }

  @Test
  void soDoesEachOfTheSecondWhichDefersTheSameOperations() throws IOException {
    assertThat(replay("6ff92d9", LogPlayer.SMALL_LIMITS))
        .hasSize(73)
        .filteredOn(line -> line.outcome().equals("deferred"))
        .hasSize(4);
  }

  @Test
  void andEachOfTheThirdThoughItsTasksWouldNowHaveTimesAndEvents() throws IOException {
    assertThat(replay("0.2.0", OF_FIRST_RELEASE)).hasSize(19);
  }

  @Test
  void andEachOfTheFourthWithItsStepsAndOverlappingWaves() throws IOException {
    assertThat(replay("0.3.0", LogPlayer.SMALL_LIMITS)).hasSize(1_500);
  }

  @Test
  void andEachOfTheFifthAtLevel2() throws IOException {
    assertThat(replay("0.4.0", LogPlayer.SMALL_LIMITS)).hasSize(1_500);
  }

  @Test
  void anEnqueueThatIsRetriedAfterTheUpgradeGetsItsOriginalResult() throws Exception {
    List<Line> log = replay("0.1.0", OF_FIRST_RELEASE);
    Request retry =
        Device.edit(new Device("16-7-1").enqueue("x", "y", "z", "x"), write -> write.setSeq(2));

    assertThat(sendAfterUpgrade(retry, log))
        .isEqualTo(log.get(3).reply().toBuilder().setReplayed(true).build());
  }

  @Test
  void soDoesOneWhosePayloadRepeatsANameThoughItsFingerprintHasChanged() throws Exception {
    List<Line> log = replay("6ff92d9", LogPlayer.SMALL_LIMITS);
    NewTask.Builder task =
        Device.task("twice").setPayload(ByteString.copyFromUtf8("{\"a\":1,\"a\":2}"));
    Request retry = new Device("16-7-1").enqueue("q", task).toBuilder().setZone("z").build();

    assertThat(ValidRequest.of(retry).fingerprint())
        .isNotEqualTo(((Ordered.Operation) log.get(1).message()).fingerprint());
    assertThat(sendAfterUpgrade(retry, log))
        .isEqualTo(log.get(1).reply().toBuilder().setReplayed(true).build());
  }

  private List<Line> replay(String release, DispatchConfig config) throws IOException {
    player = new LogPlayer(config);
    List<Line> log =
        Files.readAllLines(Path.of("src/test/resources/logs/" + release + ".txt")).stream()
            .filter(line -> !line.startsWith("#"))
            .map(Line::parse)
            .toList();
    for (Line line : log) {
      Outcome outcome = player.deliver(line.message(), line.time());
      assertThat(outcome instanceof Outcome.Deferred)
          .as("%s", line)
          .isEqualTo(line.outcome().equals("deferred"));
      assertThat(LogPlayer.unworded(outcome.reply())).as("%s", line).isEqualTo(line.reply());
      assertThat(player.state.resultDigest().hash()).as("after %s", line).isEqualTo(line.digest());
    }
    return log;
  }

  private Reply sendAfterUpgrade(Request request, List<Line> log) throws InvalidRequestException {
    player.state.writeBack();
    player.state.reload();
    long fingerprint = player.state.forecasts().fingerprintOf(ValidRequest.of(request));
    byte[] message =
        new LogMessage(LogMessage.Kind.REQUEST, 1, RequestTiming.NONE, fingerprint, request)
            .encode();
    return player
        .deliver(LogMessage.decode(ByteBuffer.wrap(message)), log.getLast().time())
        .reply();
  }
}
