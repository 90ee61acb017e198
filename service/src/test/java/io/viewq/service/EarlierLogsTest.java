package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.protocol.wire.Reply;
import io.viewq.state.LogReader;
import io.viewq.state.Outcome;
import io.viewq.state.levels.LevelException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads what earlier releases logged. Replicas compare their digests, so each message must either
 * give the very result that it gave, or not be applied at all.
 */
class EarlierLogsTest {
  private record Line(String time, ByteBuffer message, String outcome, long digest) {
    static Line parse(String line) {
      String[] fields = line.split(" ", -1);
      return new Line(
          fields[0],
          ByteBuffer.wrap(HexFormat.of().parseHex(fields[1])),
          fields[2],
          Long.parseLong(fields[3]));
    }

    Reply reply() throws IOException {
      return outcome.equals("-") || outcome.equals("deferred")
          ? null
          : LogPlayer.unworded(Reply.parseFrom(HexFormat.of().parseHex(outcome)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0"})
  void eachEntryFromLevel2OnGivesItsOriginalResultAndDigest(String release) throws IOException {
    LogPlayer player = new LogPlayer(LogPlayer.SMALL_LIMITS);
    List<Line> log = read(release);
    assertThat(log).hasSize(1_500);
    for (Line line : log) {
      Outcome outcome = player.deliver(new LogReader().read(line.message()), line.time());
      assertThat(outcome instanceof Outcome.Deferred)
          .as("%s", line)
          .isEqualTo(line.outcome().equals("deferred"));
      assertThat(LogPlayer.unworded(outcome.reply())).as("%s", line).isEqualTo(line.reply());
      assertThat(player.state.resultDigest().hash()).as("after %s", line).isEqualTo(line.digest());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "6ff92d9", "0.2.0", "0.3.0"})
  void noRequestOrTimerFromBeforeThatLevelIsOrderedOrApplied(String release) throws IOException {
    Dispatcher dispatcher = new FakeGroup().a.dispatcher;
    List<Line> log = read(release);
    assertThat(log).isNotEmpty();
    for (Line line : log) {
      assertThat(dispatcher.isOutdated(line.message())).as("%s", line).isTrue();
      assertThat(dispatcher.canTake(line.message())).as("%s", line).isFalse();
      assertThatThrownBy(() -> new LogReader().read(line.message()))
          .isInstanceOf(LevelException.class);
    }
  }

  private static List<Line> read(String release) throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/logs/" + release + ".txt")).stream()
        .filter(line -> !line.startsWith("#"))
        .map(Line::parse)
        .toList();
  }
}
