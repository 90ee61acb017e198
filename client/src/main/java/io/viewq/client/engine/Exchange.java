package io.viewq.client.engine;

import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;

public final class Exchange {
  public interface Listener {
    void onReply(Reply reply);

    void onNoAnswer(String cause);
  }

  public Exchange(Request request, Listener listener) {}
}
