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
    transfers.onPartOfRecord(1_000, 30);
    assertThat(transfers.underWayUntil()).isNegative();
  }

  @Test
  void aFullRecordBeginsADownloadAndAnyRecordContinuesIt() {
    transfers.onPartOfRecord(16_384, 0);
    assertThat(transfers.underWayUntil()).isEqualTo(1_000);
    transfers.onPartOfRecord(3_000, 500);
    assertThat(transfers.underWayUntil()).isEqualTo(2_000);
  }

  @Test
  void aStallIsNoPartOfTheTimeThatAReplyNeeded() {
    for (long now : new long[] {0, 500, 60_500, 61_000}) {
      transfers.onPartOfFrame(100_000, now);
    }
    transfers.onReply(7, 0, 61_100);
    assertThat(transfers.lastArrivalMillis()).isEqualTo(2_000);

    transfers.onReply(8, 0, 61_200);
    assertThat(transfers.lastArrivalMillis()).isZero();
  }

  private static Frame frame(long id, int bytes) {
    return new Frame(Request.newBuilder().setZone("z".repeat(bytes)).build()).withId(id);
  }
}
