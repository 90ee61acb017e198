package io.viewq.api.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.testing.KnownIssue;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConnectionSlotsTest {
  private static final int FREE = 10;
  private static final String FLOODING_HOST = "127.0.0.2";

  private final SharedBudget seats = new SharedBudget(FREE);
  private final AtomicInteger refusals = new AtomicInteger();
  private final AtomicInteger crowdedOut = new AtomicInteger();
  private final EmbeddedChannel port =
      new EmbeddedChannel(
          new ConnectionSlots(
              seats,
              new PortMetrics(new PrometheusRegistry(), seats, new SharedBudget(0)),
              () -> {},
              refusals::incrementAndGet,
              crowdedOut::incrementAndGet));

  private boolean hasMoreSeats;

  @BeforeEach
  void fillWithStrangers() {
    port.freezeTime();
    arrive(FREE);
  }

  @Test
  void someOfAHerdStayLongEnoughToShowTheirTokens() {
    List<EmbeddedChannel> first = arrive(FREE);

    List<EmbeddedChannel> rest = arrive(100 * FREE);

    assertThat(first).filteredOn(EmbeddedChannel::isOpen).hasSize(FREE / 2);
    assertThat(rest.reversed().subList(0, FREE / 2)).allMatch(EmbeddedChannel::isOpen);
  }

  @Test
  void onlyAStrangerThatHadNoTimeToShowItsTokenCountsAsRefused() {
    port.advanceTimeBy(2, SECONDS);
    arrive(FREE);
    assertThat(refusals).hasValue(0);

    arrive();
    assertThat(refusals).hasValue(1);
  }

  @Test
  void connectionsThatSendNothingNeverCountAsRefused() {
    port.advanceTimeBy(2, SECONDS);
    for (int i = 0; i < 100 * FREE; i++) {
      ConnectionSlots.of(arrive()).setSilent(true);
    }

    assertThat(refusals).hasValue(0);
  }

  @Test
  void norDoStrangersThatSpeakWhileAnyHolderWouldGetIn() {
    port.advanceTimeBy(2, SECONDS);
    for (int i = 0; i < 100 * FREE; i++) {
      port.advanceTimeBy(150, MILLISECONDS);
      arrive();
    }

    assertThat(refusals).hasValue(0);
  }

  @Test
  void thoseOnlyDelayRequeuesUnlessAClientWithATokenHasLatelyNeededAsLong() {
    port.advanceTimeBy(2, SECONDS);
    ConnectionSlots.Seat slow = ConnectionSlots.of(arrive());
    ConnectionSlots.Seat other = ConnectionSlots.of(arrive());
    port.advanceTimeBy(1, SECONDS);

    other.noteSentAway();
    assertThat(crowdedOut).hasValue(1);
    assertThat(refusals).hasValue(0);

    slow.setStranger(false);
    other.noteSentAway();
    assertThat(refusals).hasValue(1);
  }

  @Test
  void oneSlowClientThatGetsInDoesNotLetStrangersStopRequeues() {
    port.advanceTimeBy(2, SECONDS);
    ConnectionSlots.Seat slow = ConnectionSlots.of(arrive());
    ConnectionSlots.Seat stranger = ConnectionSlots.of(arrive());
    slow.noteHandshake();
    port.advanceTimeBy(800, MILLISECONDS);
    slow.setStranger(false);
    port.advanceTimeBy(700, MILLISECONDS);

    stranger.noteSentAway();

    assertThat(refusals).hasValue(0);
  }

  @Test
  void norDoesOneWithASlowHandshakeWhichKeepsItsSeatInAFloodFromAnotherHost() {
    flood(3_000);
    refusals.set(0);

    for (int tries = 0; tries < 5; tries++) {
      EmbeddedChannel robot = arriveFrom("127.0.0.3");
      flood(1_500);
      assertThat(robot.isOpen()).isTrue();
      ConnectionSlots.of(robot).noteHandshake();
      ConnectionSlots.of(robot).setStranger(false);
    }

    assertThat(crowdedOut).hasPositiveValue();
    assertThat(refusals).hasValue(0);
  }

  @Test
  void butThoseThatAreSentAwayMayBeHoldersIfItIsOneOfTheirCrowd() {
    flood(3_000);
    refusals.set(0);
    EmbeddedChannel robot = arriveFrom(FLOODING_HOST);
    flood(650);
    ConnectionSlots.of(robot).noteHandshake();
    ConnectionSlots.of(robot).setStranger(false);

    flood(500);

    assertThat(refusals).hasPositiveValue();
  }

  @Test
  @KnownIssue("where no address has a crowd, the slowest handshake sets every stranger's time")
  void oneSlowHandshakeLetsStrangersOfManyHostsStopRequeues() {
    port.advanceTimeBy(2, SECONDS);
    ConnectionSlots.Seat slow = ConnectionSlots.of(arrive());
    ConnectionSlots.Seat stranger = ConnectionSlots.of(arrive());
    port.advanceTimeBy(800, MILLISECONDS);
    slow.setStranger(false);
    port.advanceTimeBy(700, MILLISECONDS);

    stranger.noteSentAway();

    assertThat(refusals).hasValue(1);
  }

  /** With 200 seats, one that has no shelter is lost after about a second. */
  private void flood(int millis) {
    if (!hasMoreSeats) {
      hasMoreSeats = true;
      seats.giveBack(200 - FREE);
    }
    for (int left = millis; left > 0; left -= 7) {
      port.advanceTimeBy(7, MILLISECONDS);
      arriveFrom(FLOODING_HOST);
    }
  }

  @Test
  void aShelterEnds() {
    List<EmbeddedChannel> first = arrive(FREE);

    port.advanceTimeBy(2, SECONDS);
    arrive(2 * FREE);

    assertThat(first).noneMatch(EmbeddedChannel::isOpen);
  }

  @Test
  void olderStrangersGoBeforeOneWhoseShelterHasEnded() {
    port.advanceTimeBy(1, SECONDS);
    EmbeddedChannel slow = arrive();
    port.advanceTimeBy(2, SECONDS);

    arrive(FREE - 1);
    assertThat(slow.isOpen()).isTrue();

    arrive();
    assertThat(slow.isOpen()).isFalse();
  }

  @Test
  void anIdleConnectionGoesBeforeADeviceIsTurnedAway() {
    List<EmbeddedChannel> devices = fillWithDevices();
    port.advanceTimeBy(5, SECONDS);
    ConnectionSlots.of(devices.get(0)).noteActivity(/* isBusy= */ true);
    ConnectionSlots.of(devices.get(1)).noteActivity(/* isBusy= */ false);

    assertThat(arrive(3)).allMatch(EmbeddedChannel::isOpen);

    assertThat(devices).filteredOn(device -> !device.isOpen()).isEqualTo(devices.subList(2, 5));
  }

  @Test
  void aFloodClosesAtMostAQuarterOfTheIdleOnes() {
    List<EmbeddedChannel> devices = fillWithDevices();
    port.advanceTimeBy(5, SECONDS);

    flood(10_000);

    assertThat(devices).filteredOn(EmbeddedChannel::isOpen).hasSize(150);
  }

  private List<EmbeddedChannel> fillWithDevices() {
    flood(0);
    List<EmbeddedChannel> devices = new ArrayList<>(arrive(200 - FREE));
    port.advanceTimeBy(2, SECONDS);
    devices.forEach(ConnectionSlotsTest::admit);
    // These replace the first strangers.
    arrive(FREE).stream().peek(devices::add).forEach(ConnectionSlotsTest::admit);
    return devices;
  }

  private static void admit(EmbeddedChannel device) {
    ConnectionSlots.of(device).setStranger(false);
    ConnectionSlots.of(device).noteActivity(/* isBusy= */ false);
  }

  private EmbeddedChannel arriveFrom(String host) {
    return arrive(
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral(host), 1);
          }
        });
  }

  private List<EmbeddedChannel> arrive(int count) {
    return Stream.generate(this::arrive).limit(count).toList();
  }

  private EmbeddedChannel arrive() {
    return arrive(new EmbeddedChannel());
  }

  private EmbeddedChannel arrive(EmbeddedChannel channel) {
    port.writeInbound(channel);
    ConnectionSlots.Seat seat = ConnectionSlots.of(channel);
    seat.closeWith(() -> channel.close().syncUninterruptibly());
    seat.setStranger(true);
    return channel;
  }
}
