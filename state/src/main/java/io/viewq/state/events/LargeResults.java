package io.viewq.state.events;

import com.google.protobuf.ByteString;

/** Has the results that are stored once, with their finished tasks, while their events are kept. */
public interface LargeResults {
  ByteString read(String zone, String task, long place);
}
