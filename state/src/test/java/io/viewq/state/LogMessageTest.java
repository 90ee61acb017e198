package io.viewq.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.viewq.protocol.wire.Request;
import io.viewq.rows.RowWriter;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.former.OldFormats;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.LoggedClaim;
import io.viewq.state.tasks.RequeuesDue;
import io.viewq.state.tasks.UnusedIdsHint;
import io.viewq.state.zones.ZoneSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LogMessageTest {
  @Test
  void keepsItsFormat() {
    Request claim = new Device("s").claim();
    RequestTiming terms = new RequestTiming(4, 5, 6, -7);
    String hex =
        "070203"
            + "040506010d"
            + "feffffffffffffff"
            + "08667265657a6572"
            + "01"
            + "0273"
            + "01000000"
            + "0201057069636b010000";

    assertThat(
            HexFormat.of()
                .formatHex(
                    new LogMessage(LogMessage.Kind.PROBE, 3, terms, -2, claim)
                        .encode(LogVersion.V7, UnusedIdsHint.UNKNOWN, new RowWriter())))
        .isEqualTo(hex);
    ByteBuffer logged = ByteBuffer.wrap(HexFormat.of().parseHex("ff" + hex)).position(1);
    LoggedWrite write = (LoggedWrite) new LogReader().read(logged);
    assertThat(List.of(write.version(), write.tag(), write.isProbe(), write.fingerprint()))
        .containsExactly(LogVersion.V7, 3L, true, -2L);
    assertThat(List.of(write.expiresMillis(), write.follows(), write.wallOffsetMillis()))
        .containsExactly(5L, 6L, -7L);
    assertThat(List.of(write.zone().text(), write.session(), write.seq(), write.after()))
        .containsExactly("freezer", "s", 1L, 0L);
    assertThat(List.of(write.afterApplied(), write.hasOwner(), write.hasBearer()))
        .containsOnly(false);
    assertThat(write.askedMillis()).isEqualTo(4);
    LoggedClaim take = (LoggedClaim) write.command();
    assertThat(take.queues()).containsExactly("pick");
    assertThat(take).extracting("max", "leaseMillis", "isByPriority").containsExactly(1, 0L, false);
  }

  static List<Request> requests() {
    return List.of(
        Device.open("w"), new Device("s").enqueue("x", "y"), new Device("s").release("x"));
  }

  @ParameterizedTest
  @MethodSource("requests")
  void aMangledMessageIsReadOrSkippedButNeverStopsAReplica(Request request) {
    byte[] valid =
        new LogMessage(LogMessage.Kind.REQUEST, 3, RequestTiming.NONE, -2, request).encode();
    Random random = new Random(1);
    int attempts = 20_000;
    int skipped = 0;
    for (int i = 0; i < attempts; i++) {
      byte[] bytes = Arrays.copyOf(valid, i % 2 == 0 ? valid.length : random.nextInt(2, 40));
      bytes[random.nextInt(1, bytes.length)] = (byte) random.nextInt();
      skipped += new LogReader().read(ByteBuffer.wrap(bytes)) == null ? 1 : 0;
    }
    assertThat(skipped).isStrictlyBetween(attempts / 10, attempts);
  }

  @ParameterizedTest
  @MethodSource("requests")
  void backdatingChangesOnlyItsTimes(Request request) {
    for (LogVersion version : LogVersion.values()) {
      for (LogMessage.Kind kind : LogMessage.Kind.values()) {
        Function<RequestTiming, byte[]> encode =
            terms ->
                new LogMessage(kind, 300, terms, -2, request)
                    .encode(version, UnusedIdsHint.UNKNOWN, new RowWriter());
        ByteBuffer sent = ByteBuffer.wrap(encode.apply(new RequestTiming(16_000, 20_000, 6, -7)));

        assertThat(LogMessage.backdate(sent, 7_000))
            .isEqualTo(encode.apply(new RequestTiming(9_000, 13_000, 6, -7)));
      }
    }
  }

  @Test
  void backdatingLeavesAMessageWithoutTermsAsItIs() {
    byte[] rise = LogMessage.encode(new Ordered.Level(LogVersion.V7, 1, 2));

    assertThat(LogMessage.backdate(ByteBuffer.wrap(rise), 7_000)).isEqualTo(rise);
  }

  @Test
  void backdatingStopsAtZero() {
    assertThat(new RequestTiming(100, 4_000, 0, 0).backdated(7_000))
        .isEqualTo(new RequestTiming(0, 0, 0, 0));
  }

  static List<byte[]> foundingMessages() {
    return List.of(
        LogMessage.encode(new Ordered.Level(LogVersion.V7, 1, 2)),
        LogMessage.encode(new Ordered.Zones(LogVersion.V7, 1, 0, ZoneSet.ALL)),
        LogMessage.encode(new Ordered.Revocations(LogVersion.V7, 1, 0, RevokedTokens.NONE)));
  }

  @ParameterizedTest
  @MethodSource("foundingMessages")
  void whatTheLastReleaseLogsAsItFoundsAGroupIsStillRead(byte[] message) {
    ByteBuffer atLevel1 = ByteBuffer.wrap(message.clone()).put(0, (byte) 6);

    assertThat(OldFormats.isOutdated(atLevel1)).isFalse();
    assertThat(LogReader.isInKnownFormat(atLevel1)).isTrue();
    assertThat(new LogReader().read(atLevel1))
        .usingRecursiveComparison()
        .isEqualTo(new LogReader().read(ByteBuffer.wrap(message)));
  }

  @Test
  void refusesAnotherVersion() {
    byte[] bytes =
        LogMessage.encode(
            new Ordered.Timer(LogVersion.CURRENT, 1, 0, 0, 1, RequeuesDue.by(0), 0, 8, true));
    bytes[0] = 99;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new LogReader().read(ByteBuffer.wrap(bytes)))
        .withMessageContaining("version 99");
  }
}
