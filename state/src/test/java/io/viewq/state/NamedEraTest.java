package io.viewq.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.state.events.CursorFormat;
import io.viewq.state.events.EventCursor;
import io.viewq.state.events.Place;
import io.viewq.state.events.Scope;
import io.viewq.state.validation.ValidRequest;
import org.junit.jupiter.api.Test;

class NamedEraTest {
  private static final long ERA = 1_800_000_000;

  /** Far enough on to pass for several eras. */
  private static final long POSITION = 50_000_000;

  private static final long NUMBER = ERA * StateMachine.NUMBERS_PER_ERA + POSITION + 7;
  private static final String SESSION = "abc-5-" + NUMBER;

  @Test
  void aSessionAndAGenerationNameTheirEra() {
    assertThat(eraIn(request().setResolve(Resolve.newBuilder().setSession(SESSION).setSeq(1))))
        .isEqualTo(ERA);
    assertThat(
            eraIn(
                request().setGetOperation(GetOperation.newBuilder().setSession(SESSION).setSeq(1))))
        .isEqualTo(ERA);
    assertThat(
            eraIn(
                request()
                    .setOpenSession(OpenSession.newBuilder().setWorker("w").setReplaces(NUMBER))))
        .isEqualTo(ERA);
  }

  @Test
  void aCursorNamesThatOfItsLastEvent() {
    Place place =
        new Place(/* mark= */ (ERA + 1) << 24, Place.ORIGIN.next(), Place.ORIGIN.next() + 4);
    String cursor =
        CursorFormat.PROTOBUF.format(
            new Scope("dock", /* isPrefix= */ false), new EventCursor.InGroup(place));

    assertThat(eraIn(reading(cursor))).isEqualTo(ERA);
  }

  @Test
  void othersNameNone() {
    assertThat(
            eraIn(
                request()
                    .setResolve(Resolve.newBuilder().setSession("abc-5-" + POSITION).setSeq(1))))
        .isZero();
    assertThat(eraIn(request().setOpenSession(OpenSession.newBuilder().setWorker("w")))).isZero();
    assertThat(eraIn(reading("now"))).isZero();
  }

  private static Request.Builder reading(String cursor) {
    return request().setReadEvents(ReadEvents.newBuilder().setAfter(cursor));
  }

  private static Request.Builder request() {
    return Request.newBuilder().setZone("dock");
  }

  private static long eraIn(Request.Builder request) {
    return NamedEra.in(ValidRequest.ofNode(request.build()), POSITION);
  }
}
