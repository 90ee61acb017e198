package io.viewq.client.io;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.AddressBook;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections to a host name, with a name server that the test controls. */
@Timeout(60)
class NamedHostTest implements Connection.Listener {
  private static final InetAddress LIVE = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress OTHER = InetAddress.ofLiteral("127.0.0.2");

  private final EventLoop loop = EventLoop.start("test");
  private final ServerSocket node = new ServerSocket(0, 50, LIVE);
  private final List<AutoCloseable> opened = new ArrayList<>(List.of(node));
  private final BlockingQueue<String> losses = new LinkedBlockingQueue<>();
  private final Map<String, InetAddress[]> records = new ConcurrentHashMap<>();
  private final AtomicLong nanos = new AtomicLong();
  private volatile boolean hangs;
  private final AddressBook book = new AddressBook(this::resolve, this::run, nanos::get);

  NamedHostTest() throws IOException {
    node.setSoTimeout(30_000);
  }

  @AfterEach
  void closeAll() throws Exception {
    loop.stop();
    for (AutoCloseable part : opened) {
      part.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNameKeepsItsAddressWhileTheServerFails(boolean byHanging) throws Exception {
    publish(LIVE);
    connect();
    assertNodeIsCalled();

    records.clear();
    hangs = byHanging;
    nanos.addAndGet(SECONDS.toNanos(3_600));
    connect();

    assertNodeIsCalled();
  }

  @Test
  void anAddressThatRefusesIsPassedOver() throws Exception {
    publish(OTHER, LIVE);
    connect();

    assertNodeIsCalled();
    assertThat(book.best("node.test")).contains(LIVE);
  }

  @Test
  void aSilentAddressIsLeftOnceTheNameHasAnother() throws Exception {
    opened.add(new DeafPort(OTHER, node.getLocalPort()));
    publish(OTHER);
    connect();
    while (book.best("node.test").isEmpty()) {
      Thread.onSpinWait();
    }

    publish(LIVE);

    assertNodeIsCalled();
  }

  @Test
  void aConnectionFailsOnceNoAddressIsLeft() throws Exception {
    connect();
    assertThat(losses.take()).isEqualTo("unknown host");

    publish(OTHER, InetAddress.ofLiteral("127.0.0.3"));
    connect();
    assertThat(losses.take()).contains("refused");
  }

  private void publish(InetAddress... addresses) {
    records.put("node.test", addresses);
    nanos.addAndGet(SECONDS.toNanos(1));
  }

  private void connect() {
    loop.execute(
        () ->
            Connection.open(
                loop, new Destination(loop, book, "node.test", node.getLocalPort()), null, this));
  }

  private void assertNodeIsCalled() throws IOException {
    opened.add(node.accept());
    assertThat(losses).isEmpty();
  }

  private InetAddress[] resolve(String host) throws UnknownHostException {
    InetAddress[] addresses = records.get(host);
    if (addresses == null) {
      throw new UnknownHostException(host);
    }
    return addresses;
  }

  private void run(Runnable lookUp) {
    if (!hangs) {
      lookUp.run();
    }
  }

  @Override
  public void onSignOfLife() {}

  @Override
  public void onFrame(byte[] bytes, int offset, int length) {}

  @Override
  public void onLost(String cause) {
    losses.add(cause);
  }

  @Override
  public void onTlsRefused(String cause) {
    losses.add(cause);
  }
}
