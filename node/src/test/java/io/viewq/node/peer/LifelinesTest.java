package io.viewq.node.peer;

import static io.viewq.cluster.TestClusters.next;
import static io.viewq.node.peer.TestPeers.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBufUtil;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Node 1 is real, and the test plays its peers. */
@Timeout(60)
class LifelinesTest {
  private static final NodeId ONE = new NodeId(1);
  private static final NodeId TWO = new NodeId(2);
  private static final NodeId THREE = new NodeId(3);

  private final ClusterConfig cluster = TestClusters.cluster(3, 1, 3);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final BlockingQueue<NodeId> deaths = new LinkedBlockingQueue<>();
  private final IoLoop loop = new IoLoop("test", failures::add);
  private final Lifelines lifelines =
      new Lifelines(identity(cluster, 1), loop, deaths::add, this::hold);
  private final Semaphore hellos = new Semaphore(0);
  private volatile boolean isOutOfThreads;
  private PeerPort port;

  @BeforeEach
  void start() throws IOException {
    port =
        PeerPort.open(
            identity(cluster, 1),
            _ -> {
              hellos.release();
              return lifelines.acceptor();
            },
            failures::add);
    loop.start();
  }

  @AfterEach
  void stop() {
    port.close();
    loop.close();
    lifelines.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void aLifelineIsHeldUntilItIsReplacedOrTheNodeEnds() throws Exception {
    assumeTrue(PrivateSocket.isSupported());
    Address at = cluster.addressOf(TWO);
    try (ServerSocket two = new ServerSocket(at.peerPort(), 1, InetAddress.getByName(at.host()));
        Socket first = accept(two)) {
      first.setSoTimeout(200);
      assertThatThrownBy(first.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
      first.setSoTimeout(0);
      try (Socket second = accept(two)) {
        assertThat(first.getInputStream().read()).isEqualTo(-1);
        loop.close();
        lifelines.close();
        assertThat(second.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void onlyTheOrderlyCloseOfThePresentLifelineShowsADeath() throws Exception {
    try (Socket replaced = dial(TWO);
        Socket reset = dial(TWO)) {
      assertThat(replaced.getInputStream().read()).isEqualTo(-1);
      reset.setSoLinger(true, 0);
    }
    dial(THREE).close();
    assertThat(next(deaths)).isEqualTo(THREE);
    assertThat(deaths).isEmpty();
  }

  @Test
  void aResetBetweenTheHelloAndItsAnswerDoesNoHarm() throws Exception {
    dial(THREE).close();
    assertThat(next(deaths)).isEqualTo(THREE);
    Address one = cluster.addressOf(ONE);
    Hello hello = identity(cluster, 2).hello(ONE, Purpose.LIFELINE);

    for (int i = 0; i < 20; i++) {
      Semaphore reset = new Semaphore(0);
      hellos.drainPermits();
      loop.execute(reset::acquireUninterruptibly);
      try (Socket socket = new Socket(one.host(), one.peerPort())) {
        socket.getOutputStream().write(ByteBufUtil.getBytes(hello.encode()));
        hellos.acquire();
        socket.setSoLinger(true, 0);
      } finally {
        reset.release();
      }
    }

    dial(THREE).close();
    assertThat(next(deaths)).isEqualTo(THREE);
    assertThat(failures).isEmpty();
  }

  @Test
  void aLifelineThatGetsNoThreadIsResetSoThatItShowsNoDeath() throws Exception {
    assumeTrue(PrivateSocket.isSupported());
    isOutOfThreads = true;
    Address at = cluster.addressOf(TWO);
    try (ServerSocket two = new ServerSocket(at.peerPort(), 1, InetAddress.getByName(at.host()))) {
      loop.execute(() -> lifelines.offerTo(TWO));
      try (Socket lifeline = two.accept()) {
        assertThat(lifeline.getInputStream().readNBytes(TestPeers.HELLO_BYTES))
            .hasSize(TestPeers.HELLO_BYTES);
        Hello answer = identity(cluster, 2).hello(ONE, Purpose.LIFELINE);
        lifeline.getOutputStream().write(ByteBufUtil.getBytes(answer.encode()));
        assertThatThrownBy(lifeline.getInputStream()::read).isInstanceOf(SocketException.class);
      }
    }
  }

  private PrivateSocket hold(int descriptor) throws IOException {
    if (isOutOfThreads) {
      throw new IOException("a thread could not be started");
    }
    return new PrivateSocket(descriptor);
  }

  private Socket accept(ServerSocket two) throws IOException {
    loop.execute(() -> lifelines.offerTo(TWO));
    return greet(two.accept(), TWO);
  }

  private Socket dial(NodeId from) throws IOException {
    Address one = cluster.addressOf(ONE);
    return greet(new Socket(one.host(), one.peerPort()), from);
  }

  private Socket greet(Socket socket, NodeId from) throws IOException {
    Hello hello = identity(cluster, from.number()).hello(ONE, Purpose.LIFELINE);
    socket.getOutputStream().write(ByteBufUtil.getBytes(hello.encode()));
    assertThat(socket.getInputStream().readNBytes(TestPeers.HELLO_BYTES))
        .hasSize(TestPeers.HELLO_BYTES);
    return socket;
  }
}
