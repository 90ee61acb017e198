package io.viewq.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.viewq.api.connection.PortLimits;
import io.viewq.group.Clock;
import io.viewq.loop.SystemClock;
import io.viewq.protocol.Framing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** Real client ports on loopback, in front of a {@link FakeBackend}. */
final class TestPorts implements AutoCloseable {
  static final int PATIENCE_SECONDS = 20;
  private static final int BIND_ATTEMPTS = 20;

  final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final List<Socket> sockets = new ArrayList<>();
  private PrometheusRegistry registry;
  FakeBackend backend;
  ClientPorts ports;
  int port;

  TestPorts() {
    this(PortLimits.standard());
  }

  TestPorts(PortLimits limits) {
    this(limits, null);
  }

  TestPorts(PortLimits limits, ClientPorts.Secured secured) {
    this(limits, secured, new SystemClock());
  }

  TestPorts(PortLimits limits, ClientPorts.Secured secured, Clock clock) {
    for (int attempt = 1; ports == null; attempt++) {
      try {
        port = belowEphemeralPorts();
        backend = new FakeBackend(); // Ports that fail to open report a refusal as they close.
        registry = new PrometheusRegistry();
        ports =
            ClientPorts.open("127.0.0.1", port, backend, registry, loops, secured, limits, clock);
      } catch (IOException e) {
        if (attempt == BIND_ATTEMPTS) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  HttpSocket http() throws IOException {
    return new HttpSocket(connect(port));
  }

  NativeSocket greeted() throws IOException {
    NativeSocket socket = ungreeted();
    socket.out.writeInt(Framing.PREAMBLE);
    assertThat(socket.in.readInt()).isEqualTo(Framing.PREAMBLE);
    return socket;
  }

  NativeSocket ungreeted() throws IOException {
    return new NativeSocket(connect(port + Framing.PORT_OFFSET));
  }

  double gauge(String name) {
    return ((GaugeSnapshot) registry.scrape(name::equals).get(0))
        .getDataPoints()
        .getFirst()
        .getValue();
  }

  /** Returns once the one event loop has dealt with all that was sent to it before. */
  void settle() throws IOException {
    try (HttpSocket probe = http()) {
      assertThat(probe.get("/live").status()).isEqualTo(200);
    }
  }

  static void eventually(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + SECONDS.toNanos(PATIENCE_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left to wait").isPositive();
      Thread.sleep(2);
    }
  }

  /** Also checks that the connections gave back all that they held. */
  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    ports.close();
    loops.shutdownGracefully(0, PATIENCE_SECONDS, SECONDS).awaitUninterruptibly();
    assertThat(gauge("viewq_client_connections")).isZero();
    assertThat(gauge("viewq_client_buffered_bytes")).isZero();
  }

  Socket connect(int to) throws IOException {
    Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), to);
    socket.setSoTimeout(PATIENCE_SECONDS * 1_000);
    socket.setTcpNoDelay(true);
    sockets.add(socket);
    return socket;
  }

  /** Next to a port that the system chooses is one that it gives to outgoing connections. */
  private static int belowEphemeralPorts() {
    return ThreadLocalRandom.current().nextInt(10_000, 32_000);
  }
}
