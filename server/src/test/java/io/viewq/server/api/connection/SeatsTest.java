package io.viewq.server.api.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.server.loop.Budget;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SeatsTest {
  private static final int FREE = 10;

  private final Budget seats = new Budget(FREE);
  private final AtomicInteger refusals = new AtomicInteger();
  private final AtomicInteger crowdedOut = new AtomicInteger();
  private final EmbeddedChannel port =
      new EmbeddedChannel(
          new Seats(
              seats,
              new PortMetrics(new PrometheusRegistry(), seats, new Budget(0)),
              () -> {},
              refusals::incrementAndGet,
              crowdedOut::incrementAndGet));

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
      Seats.of(arrive()).setSilent(true);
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
    Seats.Seat slow = Seats.of(arrive());
    Seats.Seat other = Seats.of(arrive());
    port.advanceTimeBy(1, SECONDS);

    other.noteSentAway();
    assertThat(crowdedOut).hasValue(1);
    assertThat(refusals).hasValue(0);

    slow.setStranger(false);
    other.noteSentAway();
    assertThat(refusals).hasValue(1);
  }

  @Test
  @ExpectedToFail(
      value = "the slowest client with a token sets the time that all strangers must get",
      withExceptions = AssertionError.class)
  void oneSlowClientThatGetsInDoesNotLetStrangersStopRequeues() {
    port.advanceTimeBy(2, SECONDS);
    Seats.Seat slow = Seats.of(arrive());
    Seats.Seat stranger = Seats.of(arrive());
    port.advanceTimeBy(800, MILLISECONDS);
    slow.setStranger(false);
    port.advanceTimeBy(700, MILLISECONDS);

    stranger.noteSentAway();

    assertThat(refusals).hasValue(0);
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

  private List<EmbeddedChannel> arrive(int count) {
    return Stream.generate(this::arrive).limit(count).toList();
  }

  private EmbeddedChannel arrive() {
    EmbeddedChannel channel = new EmbeddedChannel();
    port.writeInbound(channel);
    Seats.Seat seat = Seats.of(channel);
    seat.closeWith(() -> channel.close().syncUninterruptibly());
    seat.setStranger(true);
    return channel;
  }
}
