package io.viewq.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.io.Frame;
import io.viewq.protocol.wire.Request;
import org.junit.jupiter.api.Test;

class TransfersTest {
  private final Transfers transfers = new Transfers();

  @Test
  void aSlowUploadIsGivenAsLongAgainForWhatTheBuffersHold() {
    transfers.onSent(frame(7, 100_000), 3, 0);
    transfers.onRoom(12_000);
    assertThat(transfers.underWayUntil()).isEqualTo(25_000);

    transfers.onReply(7, 0, 15_000);
    assertThat(transfers.underWayUntil()).isNegative();
    assertThat(transfers.movedAt()).isEqualTo(15_000);
  }

  @Test
  void onlyTheAnswerToALaterPingEndsAnUnansweredUpload() {
    transfers.onSent(frame(7, 100_000), 3, 0);
    transfers.onReply(0, 2, 100);
    assertThat(transfers.underWayUntil()).isEqualTo(1_100);
    transfers.onReply(0, 4, 200);
    assertThat(transfers.underWayUntil()).isNegative();
  }

  @Test
  void smallFramesDelayNoFailover() {
    transfers.onSent(frame(7, 1_000), 3, 0);
    transfers.onRoom(10);
    transfers.onPartOfFrame(1_000, 20);
    assertThat(transfers.underWayUntil()).isNegative();
  }

  private static Frame frame(long id, int bytes) {
    return new Frame(Request.newBuilder().setZone("z".repeat(bytes)).build()).withId(id);
  }
}
