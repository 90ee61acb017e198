package io.viewq.loop;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Makes and ends a node's own threads. */
public final class Threads {
  private Threads() {}

  /** Returns an unstarted thread that tells {@code failed} of anything that its body throws. */
  public static Thread create(String name, Runnable body, Consumer<Throwable> failed) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler((_, thrown) -> failed.accept(thrown))
        .unstarted(body);
  }

  /**
   * Returns running event loops. Netty would start each at its first use, which might then fail.
   */
  public static EventLoopGroup startLoops(String name, int count) {
    return startLoops(name, count, EpollIoHandler.newFactory());
  }

  private static EventLoopGroup startLoops(String name, int count, IoHandlerFactory sockets) {
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(
            count, new DefaultThreadFactory(name, /* daemon= */ true), sockets);
    loops.forEach(loop -> loop.execute(() -> {}));
    return loops;
  }

  /**
   * Like {@link #startLoops}, for loops that ask after each read how long to leave their sockets.
   */
  public static EventLoopGroup startPacedLoops(
      String name, int count, LongSupplier nanosToNextRead) {
    IoHandlerFactory epoll = EpollIoHandler.newFactory();
    return startLoops(
        name, count, loop -> new PacedSockets(epoll.newHandler(loop), nanosToNextRead));
  }

  /** Waits for a thread to end, through interrupts: what it uses is about to be freed. */
  public static void join(Thread thread) {
    boolean interrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
