package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.state.StateReplies;
import java.util.List;
import java.util.OptionalLong;

/** The sender of one copy of one request. */
final class Client implements Caller {
  private Reply reply;
  private boolean gone;

  int roomBytes = Integer.MAX_VALUE;
  long waitedMillis;
  OptionalLong arrivedMillis = OptionalLong.empty();

  @Override
  public void reply(Reply reply) {
    assertThat(this.reply).as("an earlier reply").isNull();
    this.reply = EncodedEvents.decoded(reply);
  }

  @Override
  public boolean isGone() {
    return gone;
  }

  @Override
  public boolean hasRoomFor(int replyBytes) {
    return replyBytes <= roomBytes;
  }

  @Override
  public OptionalLong arrivedMillis() {
    return arrivedMillis;
  }

  @Override
  public long waitedMillis() {
    return waitedMillis;
  }

  void leave() {
    gone = true;
  }

  boolean isWaiting() {
    return reply == null;
  }

  Reply answer() {
    assertThat(reply).as("the reply").isNotNull();
    return reply;
  }

  Reply result() {
    assertThat(answer().hasFailure()).as("%s", reply).isFalse();
    return reply;
  }

  ErrorCode error() {
    return answer().getFailure().getCode();
  }

  List<ClaimedTask> tasks() {
    return StateReplies.claimedIn(result());
  }

  List<String> taskIds() {
    return tasks().stream().map(ClaimedTask::getId).toList();
  }
}
