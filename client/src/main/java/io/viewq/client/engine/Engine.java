package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

public final class Engine {
  public Engine(EventLoop loop, Settings settings) {}

  public void submit(Exchange exchange, @Nullable Duration deadline) {}

  public void cancel(Exchange exchange) {}

  public void close() {}
}
