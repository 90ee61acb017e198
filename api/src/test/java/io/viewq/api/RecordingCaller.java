package io.viewq.api;

import io.viewq.cluster.TestClusters;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Caller;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** A caller that a test can wait on, and make leave. */
public final class RecordingCaller implements Caller {
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
  private volatile boolean isGone;

  @Override
  public void reply(Reply reply) {
    replies.add(reply);
  }

  @Override
  public boolean isGone() {
    return isGone;
  }

  public void leave() {
    isGone = true;
  }

  public Reply await() throws InterruptedException {
    return TestClusters.next(replies);
  }
}
