package io.viewq.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class SocketRelayLinksTest {
  private static final int SMALL_BYTES = 8 << 10;

  private final ClusterConfig cluster = TestClusters.cluster(2, 1, 1);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  /** They are more than a socket that is not read takes in, and less than the kernel holds. */
  @Test
  void whatCouldNotBeDeliveredInTimeNeverArrivesThoughItsSenderIsPaused() throws Exception {
    assertThat(arrivalsAfterAStall(Stall.FROM_THE_START, 50, SMALL_BYTES)).isLessThan(50);
  }

  @Test
  void bulkIsGivenTheTimeThatASlowTunnelTakes() throws Exception {
    assertThat(arrivalsAfterAStall(Stall.AFTER_SOME_BULK, 2, 8 << 20)).isEqualTo(2);
  }

  @Test
  void bulkNeverArrivesLateAtAnEndThatWasResting() throws Exception {
    assertThat(arrivalsAfterAStall(Stall.FROM_THE_START, 1, 8 << 20)).isZero();
  }

  @Test
  void anEndThatHasSeenBulkNoticesASilenceItself() throws Exception {
    assertThat(arrivalsAfterAStall(Stall.OF_THE_SENDER_AFTER_SOME_BULK, 2, 1 << 20)).isOne();
  }

  private enum Stall {
    FROM_THE_START,
    AFTER_SOME_BULK,
    OF_THE_SENDER_AFTER_SOME_BULK
  }

  /** The receiver's closed window stands in for a cut, and a blocked thread for a pause. */
  private int arrivalsAfterAStall(Stall stall, int frames, int frameBytes) throws Exception {
    CompletableFuture<Void> guestResumes = new CompletableFuture<>();
    CompletableFuture<Void> askerResumes = new CompletableFuture<>();
    End server = new End(frames);
    End asker = new End(0);
    try (IoLoop guestLoop = new IoLoop("guest", failures::add);
        IoLoop askerLoop = new IoLoop("asker", failures::add)) {
      SocketRelayLinks accepting = new SocketRelayLinks(identityOf(1), guestLoop);
      accepting.acceptWith(() -> server);
      SocketRelayLinks dialling = new SocketRelayLinks(identityOf(2), askerLoop);
      try (var _ = PeerPort.open(identityOf(1), _ -> accepting.acceptor(), failures::add)) {
        guestLoop.start();
        askerLoop.start();
        askerLoop.execute(() -> dialling.dial(new NodeId(1), asker));
        RelayLinks.End link = asker.opened.join();
        Runnable send = () -> link.send(ByteBuffer.allocate(0), new byte[frameBytes]);
        int early = stall == Stall.FROM_THE_START ? 0 : 1;
        if (early > 0) {
          askerLoop.execute(send);
          asker.answered.join();
        }
        Runnable sendTheRest =
            () -> {
              for (int i = early; i < frames; i++) {
                send.run();
              }
              askerLoop.output().run();
            };
        if (stall == Stall.OF_THE_SENDER_AFTER_SOME_BULK) {
          pause(askerLoop, askerResumes);
          askerLoop.execute(sendTheRest);
        } else {
          pause(guestLoop, guestResumes);
          askerLoop.execute(sendTheRest);
          pause(askerLoop, askerResumes);
        }

        Thread.sleep(4_000);
        guestResumes.complete(null);

        askerResumes.complete(null);
        int arrivals = server.arrivals.join();
        assertThat(failures).isEmpty();
        return arrivals;
      } finally {
        guestResumes.complete(null);
        askerResumes.complete(null);
      }
    }
  }

  private static void pause(IoLoop loop, CompletableFuture<Void> until) {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    loop.execute(
        () -> {
          paused.complete(null);
          until.join();
        });
    paused.join();
  }

  private PeerIdentity identityOf(int node) {
    Topology map = Topology.of(cluster);
    return new PeerIdentity(new NodeConfig(new NodeId(node), cluster), node, null, () -> map);
  }

  private static final class End implements RelayLinks.Dialler {
    final CompletableFuture<RelayLinks.End> opened = new CompletableFuture<>();
    final CompletableFuture<Void> answered = new CompletableFuture<>();

    /** Complete once all that is expected has come, or the link has closed. */
    final CompletableFuture<Integer> arrivals = new CompletableFuture<>();

    private final int expected;
    private int frames;

    End(int expected) {
      this.expected = expected;
    }

    @Override
    public void connected(RelayLinks.End end) {
      opened.complete(end);
    }

    @Override
    public void failed() {
      opened.completeExceptionally(new AssertionError("the dial failed"));
    }

    @Override
    public void received(RelayLinks.End end, ByteBuffer frame) {
      answered.complete(null);
      if (expected > 0) {
        end.send(ByteBuffer.allocate(0), new byte[1]);
      }
      if (++frames == expected) {
        arrivals.complete(frames);
      }
    }

    @Override
    public boolean mayRest() {
      return expected > 0;
    }

    @Override
    public void closed(RelayLinks.End end) {
      arrivals.complete(frames);
    }
  }
}
