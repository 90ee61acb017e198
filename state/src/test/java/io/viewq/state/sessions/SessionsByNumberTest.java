package io.viewq.state.sessions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Reply;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionsByNumberTest {
  private final StoredTable stored = new StoredTable(600_000, 64 << 10);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "s",
        "1",
        "01",
        "s01",
        "t1",
        "ss1",
        "s1 ",
        "s-1",
        "s1000000000000000000000001"
      })
  void noOtherNameFindsASession(String other) {
    assertThat(stored.open("robot")).isEqualTo("s1");

    assertThat(find(StoredTable.ZONE, "s1").worker().text()).isEqualTo("robot");
    assertThat(find(StoredTable.ZONE, other)).isNull();
  }

  @Test
  void noOtherZoneFindsIt() {
    assertThat(find("frozen", stored.open("robot"))).isNull();
  }

  @Test
  void aSessionThatHasLeftTheCacheIsNeverFoundAsItWas() {
    List<String> names = IntStream.range(0, 500).mapToObj(i -> stored.open("robot-" + i)).toList();
    long[] seqs = new long[names.size()];
    Random random = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      int i = random.nextInt(names.size());
      Session session = find(StoredTable.ZONE, names.get(i));
      assertThat(session.isCached()).isTrue();
      assertThat(session.highestSeq()).isEqualTo(seqs[i]);

      stored.decide(names.get(i), ++seqs[i], Reply.getDefaultInstance());
      if (stored.table.needsWriteBack()) {
        stored.writeBack();
      }
    }
  }

  private Session find(String zone, String name) {
    byte[] bytes = (zone + "7" + name + "7").getBytes(UTF_8);
    return stored.table.find(
        bytes, 0, zone.length(), zone.length() + 1, name.length(), stored.nowMillis);
  }
}
