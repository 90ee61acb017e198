package io.viewq.service;

import java.util.OptionalLong;

/** A caller that stands in for another, and differs only in what it does with the reply. */
public interface ForwardingCaller extends Caller {
  Caller caller();

  @Override
  default boolean isGone() {
    return caller().isGone();
  }

  @Override
  default long waitedMillis() {
    return caller().waitedMillis();
  }

  @Override
  default OptionalLong arrivedMillis() {
    return caller().arrivedMillis();
  }

  @Override
  default boolean hasRoomFor(int replyBytes) {
    return caller().hasRoomFor(replyBytes);
  }
}
