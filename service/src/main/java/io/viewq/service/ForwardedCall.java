package io.viewq.service;

import io.viewq.protocol.wire.Reply;
import io.viewq.state.validation.ValidRequest;
import java.util.OptionalLong;

/** The call for a request that no port has just read, such as a feed's or a rerouted one. */
final class ForwardedCall extends Call {
  private final Caller caller;

  ForwardedCall(ValidRequest request, Caller caller) {
    super(request);
    this.caller = caller;
  }

  @Override
  protected void send(Reply reply) {
    unlist();
    caller.reply(reply);
  }

  @Override
  protected void sendStored(byte[] result) {
    unlist();
    caller.replyStored(result);
  }

  @Override
  protected boolean hasLeft() {
    return caller.isGone();
  }

  @Override
  public long waitedMillis() {
    return caller.waitedMillis();
  }

  @Override
  public OptionalLong arrivedMillis() {
    return caller.arrivedMillis();
  }

  @Override
  public boolean hasRoomFor(int replyBytes) {
    return caller.hasRoomFor(replyBytes);
  }

  /** A claim that is passed on time and again must not grow a chain of calls. */
  @Override
  Caller origin() {
    return hasDetour() ? this : caller;
  }
}
