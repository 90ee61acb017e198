package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.dispatch.store.MemoryStore;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Replays what release 0.1.0 logged, among it releases of running leases without {@code expect} and
 * repeated ids, which later versions treat differently.
 */
class EarlierLogsTest {
  private record Entry(long millis, Ordered message, Reply reply, long digest) {
    static Entry parse(String line) throws IOException {
      String[] fields = line.split(" ", -1);
      HexFormat hex = HexFormat.of();
      return new Entry(
          Long.parseLong(fields[0]),
          LogMessage.decode(ByteBuffer.wrap(hex.parseHex(fields[1]))),
          fields[2].equals("-") ? null : unworded(Reply.parseFrom(hex.parseHex(fields[2]))),
          Long.parseLong(fields[3]));
    }
  }

  private final StateMachine state =
      new StateMachine(
          new DispatchConfig(42, 7, FakeGroup.RETRY_WINDOW_MILLIS, 86_400_000, 1 << 20),
          new MemoryStore(),
          new StateMachine.Listener() {
            @Override
            public void decided(String session, long seq) {}

            @Override
            public void superseded(String session) {}

            @Override
            public void mayHaveWork(String zone, String queue) {}
          });

  @Test
  void eachEntryGivesItsOriginalResultAndDigest() throws IOException {
    List<Entry> log = log();
    assertThat(log).hasSize(23);
    for (Entry entry : log) {
      assertThat(deliver(entry.message(), entry.millis())).isEqualTo(entry.reply());
      assertThat(state.resultDigest().hash()).as("after %s", entry).isEqualTo(entry.digest());
    }
  }

  @Test
  void anEnqueueThatIsRetriedAfterTheUpgradeGetsItsOriginalResult() throws Exception {
    List<Entry> log = log();
    log.forEach(entry -> deliver(entry.message(), entry.millis()));
    state.writeBack();
    state.reload();
    Entry original = log.get(3);
    Request retry =
        Device.edit(new Device("16-7-1").enqueue("x", "y", "z", "x"), write -> write.setSeq(2));
    byte[] message =
        new LogMessage(LogMessage.Kind.REQUEST, 1, ValidRequest.of(retry).fingerprint(), retry)
            .encode();

    assertThat(deliver(LogMessage.decode(ByteBuffer.wrap(message)), log.getLast().millis()))
        .isEqualTo(original.reply().toBuilder().setReplayed(true).build());
  }

  private Reply deliver(Ordered message, long millis) {
    long position = state.checkpoint().position() + 1;
    state.advanceTo(new Checkpoint(position, position, millis, 0, List.of()));
    Reply reply = state.apply(message, position).reply();
    return reply == null ? null : unworded(reply);
  }

  private static Reply unworded(Reply reply) {
    return reply.hasFailure()
        ? reply.toBuilder().setFailure(reply.getFailure().toBuilder().clearMessage()).build()
        : reply;
  }

  private static List<Entry> log() throws IOException {
    List<Entry> log = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("src/test/resources/logs/0.1.0.txt"))) {
      if (!line.startsWith("#")) {
        log.add(Entry.parse(line));
      }
    }
    return log;
  }
}
