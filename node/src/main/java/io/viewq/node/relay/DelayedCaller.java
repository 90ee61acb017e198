package io.viewq.node.relay;

import io.viewq.protocol.wire.Reply;
import io.viewq.service.Caller;
import java.util.OptionalLong;

/** A caller whose request may have waited for so long before this node read it. */
record DelayedCaller(Caller caller, long waitedMillis) implements Caller {
  static Caller of(Caller caller, long waitedMillis) {
    return waitedMillis > caller.waitedMillis() ? new DelayedCaller(caller, waitedMillis) : caller;
  }

  @Override
  public void reply(Reply reply) {
    caller.reply(reply);
  }

  @Override
  public void replyStored(byte[] result) {
    caller.replyStored(result);
  }

  @Override
  public boolean isGone() {
    return caller.isGone();
  }

  @Override
  public OptionalLong arrivedMillis() {
    return caller.arrivedMillis();
  }

  @Override
  public boolean hasRoomFor(int replyBytes) {
    return caller.hasRoomFor(replyBytes);
  }
}
