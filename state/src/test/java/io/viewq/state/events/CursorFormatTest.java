package io.viewq.state.events;

import static io.viewq.state.events.CursorFormat.FORMER;
import static io.viewq.state.events.CursorFormat.PROTOBUF;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.state.events.EventCursor.InGroup;
import io.viewq.state.events.EventCursor.InGroups;
import java.util.Base64;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Readers store cursors, so never change a text here. Release 0.4.0 wrote those with "e1". */
class CursorFormatTest {
  private static final Scope ZONE = new Scope("wh07-dock", /* isPrefix= */ false);
  private static final Scope PREFIX = new Scope("wh", /* isPrefix= */ true);

  private static final Place FIRST = new Place(EventRanges.markOf(7, 0), 256, 900);
  private static final Place RESTORED =
      new Place(EventRanges.markOf(9, 1_800_000_000), 900, 1_000, FIRST);

  private static final EventCursor OF_SITE = new InGroup("wh07", RESTORED);
  private static final EventCursor OF_MANY =
      new InGroups(
          -12_345,
          new TreeMap<>(
              Map.of(
                  0, begunAt(RESTORED),
                  1, begunAt(Place.OF_LOST_GROUP).withConfirmed(false),
                  3, GroupPlace.unbegunAt(Place.ORIGIN),
                  4, begunAt(Place.ORIGIN),
                  70, begunAt(FIRST).withFinished(true).withConfirmed(false))));

  @Test
  void theFormerFormatIsThatOfTheLastRelease() {
    assertText(FORMER, ZONE, new InGroup(FIRST), "e1AI6AgBAAhAUfbd37e1c");
    assertText(FORMER, ZONE, OF_SITE, "e1BI6AgBAAhAUAhICAgMD0pGuICmQ1a6495f2");
    assertText(
        FORMER,
        PREFIX,
        OF_MANY,
        "e1AY6AgBAAhAUAhICAgMD0pGuICmQBkYCAkMD0pGsA__3_______9_AgAAAAEEAABCioCAEACEBZvUA4uAgBAAAAHz"
            + "wAEAAAPywAEAAAGAAQAAee834914");
  }

  @Test
  void theProtobufFormatStaysAsItIs() {
    assertText(PROTOBUF, ZONE, OF_SITE, "e2CgR3aDA3GhcKAggHCggICRCApKfaBhIBABoEAIQFZA2a828a16");
    assertText(
        PROTOBUF,
        PREFIX,
        OF_MANY,
        "e2FcfP__8aGwoCCAcKCAgJEICkp9oGEgEAGgQAhAVkKAE4ARoQEgEBGgn__f_______38oARoIEgEDGgEAOAE"
            + "aChIBBBoBACgBOAEaEAoCCAcSAUYaAwCEBSgBMAEda7dfe9d");
  }

  @Test
  void aReaderThatAnEarlierReleaseOnlyDatedIsOwedAllEventsOfTheGroupsThatItLacks() {
    String dated =
        "e1AY6AgBAAhAUBjYCAEP8DAAIGAADd1AP6v-KF42gAAAH7v-KF42gAAAEGAAABBwAAAZAMAAA7a75dd9b";

    assertThat(CursorFormat.parse(PREFIX, dated))
        .isEqualTo(
            new InGroups(
                5,
                new TreeMap<>(
                    Map.of(
                        0, begunAt(FIRST).withConfirmed(false),
                        1, GroupPlace.unbegunAt(Place.ORIGIN).withConfirmed(false),
                        3, begunAt(Place.ORIGIN).withConfirmed(false)))));
  }

  @ParameterizedTest
  @EnumSource
  void aCursorThatIsCutOrOfAnotherFeedIsRefused(CursorFormat format) {
    String text = format.format(PREFIX, OF_MANY);

    assertThat(CursorFormat.parse(new Scope("wh", /* isPrefix= */ false), text)).isNull();
    assertThat(CursorFormat.parse(new Scope("w", /* isPrefix= */ true), text)).isNull();
    assertThat(CursorFormat.parseOne(PREFIX, text)).isNull();
    for (int length = 0; length < text.length(); length++) {
      assertThat(CursorFormat.parse(PREFIX, text.substring(0, length))).isNull();
    }
  }

  @ParameterizedTest
  @EnumSource
  void oddBytesWithARightChecksumAreRefusedOrCanBeWrittenAgain(CursorFormat format) {
    String text = format.format(PREFIX, OF_MANY);
    SplittableRandom random = new SplittableRandom(1);
    int accepted = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] bytes = Base64.getUrlDecoder().decode(text.substring(2, text.length() - 8));
      random.ints(3, 0, bytes.length).forEach(at -> bytes[at] = (byte) random.nextInt());
      String body = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
      String odd = text.substring(0, 2) + body + CursorFormat.checksum(PREFIX, body);

      if (CursorFormat.parse(PREFIX, odd) instanceof InGroups cursor) {
        accepted++;
        assertThat(FORMER.format(PREFIX, cursor)).hasSizeLessThan(10_000);
        assertThat(PROTOBUF.format(PREFIX, cursor)).hasSizeLessThan(10_000);
      }
    }
    assertThat(accepted).isBetween(100, 19_000);
  }

  private static void assertText(
      CursorFormat format, Scope scope, EventCursor cursor, String text) {
    assertThat(format.format(scope, cursor)).isEqualTo(text);
    assertThat(CursorFormat.parse(scope, text)).isEqualTo(cursor);
  }

  private static GroupPlace begunAt(Place place) {
    return GroupPlace.unbegunAt(place).withBegun(true);
  }
}
