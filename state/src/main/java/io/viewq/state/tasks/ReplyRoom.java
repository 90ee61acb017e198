package io.viewq.state.tasks;

import com.google.protobuf.ByteString;

/** Says when a claim or a page has enough tasks. There is always room for one. */
final class ReplyRoom {
  /** The task that reaches this is the last. */
  static final int PAYLOAD_BYTES = 4 << 20;

  private int tasksLeft;
  private int bytesLeft = PAYLOAD_BYTES;

  ReplyRoom(int maxTasks) {
    tasksLeft = maxTasks;
  }

  void add(ByteString payload) {
    tasksLeft--;
    bytesLeft -= payload.size();
  }

  int tasksLeft() {
    return tasksLeft;
  }

  boolean isFull() {
    return tasksLeft <= 0 || bytesLeft <= 0;
  }
}
