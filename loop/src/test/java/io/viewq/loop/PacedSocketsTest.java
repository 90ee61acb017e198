package io.viewq.loop;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class PacedSocketsTest {
  private final Semaphore bytesRead = new Semaphore(0);
  private EventLoopGroup loop;
  private Socket client;

  @AfterEach
  void close() throws IOException {
    client.close();
    loop.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
  }

  @Test
  void tasksDoNotWaitForTheNextReadNorBringItForward() throws Exception {
    connect(HOURS.toNanos(1));
    client.getOutputStream().write(1);

    for (int i = 0; i < 10_000; i++) {
      loop.submit(() -> {}).sync();
    }

    assertThat(bytesRead.availablePermits()).isZero();
  }

  @Test
  void theSocketsAreReadBeforeEachTimer() throws Exception {
    connect(HOURS.toNanos(1));
    for (int i = 1; i <= 100; i++) {
      client.getOutputStream().write(1);

      assertThat(bytesReadAtATimer()).isEqualTo(i);
    }
  }

  @Test
  void theyAreReadWhenTheIntervalEnds() throws Exception {
    connect(MILLISECONDS.toNanos(2));
    for (int i = 0; i < 100; i++) {
      client.getOutputStream().write(1);

      assertThat(bytesRead.tryAcquire(1, HOURS)).isTrue();
    }
  }

  private int bytesReadAtATimer() {
    CompletableFuture<Integer> bytes = new CompletableFuture<>();
    Runnable timer = () -> bytes.complete(bytesRead.availablePermits());
    loop.execute(
        () -> {
          var _ = loop.schedule(timer, 0, MILLISECONDS);
        });
    return bytes.join();
  }

  private void connect(long intervalNanos) throws Exception {
    AtomicLong interval = new AtomicLong(); // Connecting needs the sockets too.
    loop = Threads.startPacedLoops("test", 1, interval::get);
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new Bootstrap()
          .group(loop)
          .channel(EpollSocketChannel.class)
          .handler(
              new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                  bytesRead.release(bytes.readableBytes());
                }
              })
          .connect(port.getLocalSocketAddress())
          .sync();
      client = port.accept();
      client.setTcpNoDelay(true);
    }
    interval.set(intervalNanos);
    assertThat(bytesReadAtATimer()).isZero();
  }
}
