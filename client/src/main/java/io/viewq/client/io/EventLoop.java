package io.viewq.client.io;

public final class EventLoop {
  public static EventLoop start(String name) {
    throw new UnsupportedOperationException(name);
  }

  public static boolean isAnyLoopThread() {
    return false;
  }

  public void stop() {}
}
