package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.Name;
import org.junit.jupiter.api.Test;

class ZoneLoadsTest {
  private final ZoneLoads loads = new ZoneLoads();

  @Test
  void aLoadIsRightFromTheFirstSecondsAndEndsWithItsWrites() {
    write(107_000, 109_000);
    assertThat(loadOf("busy", 109_000)).isEqualTo(500);

    write(109_000, 135_000);
    assertThat(loadOf("busy", 135_000)).isEqualTo(500);
    assertThat(loadOf("idle", 135_000)).isZero();

    assertThat(loadOf("busy", 150_000)).isZero();
  }

  @Test
  void aBusyZoneIsCountedAmongCountlessOthers() {
    for (long millis = 0; millis < 20_000; millis++) {
      loads.count(Name.of(millis % 10 == 9 ? "busy" : "zone" + millis), millis);
    }

    assertThat(loadOf("busy", 20_000)).isEqualTo(100);
  }

  private void write(long fromMillis, long toMillis) {
    for (long millis = fromMillis; millis < toMillis; millis += 2) {
      loads.count(Name.of("busy"), millis);
    }
  }

  private long loadOf(String zone, long millis) {
    Found.Builder found = Found.newBuilder().addQueues(QueueInfo.newBuilder().setZone(zone));
    return loads
        .addedTo(Reply.newBuilder().setFound(found).build(), millis)
        .getFound()
        .getQueues(0)
        .getZoneWritesPerSecond();
  }
}
