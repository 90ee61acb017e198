package io.viewq.api.survey;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.ZonePrefix;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class StandbysOfATokenTest {
  @Test
  void aTokenSeesTheSitesInWhichItHasZones() {
    assertThat(seenWith(ZonePrefix.of(""))).containsExactly("hq", "wh07", "wh070");
    assertThat(seenWith(ZonePrefix.of("wh"))).containsExactly("wh07", "wh070");
    assertThat(seenWith(ZonePrefix.ofSite("wh07"))).containsExactly("wh07");
    assertThat(seenWith(ZonePrefix.of("wh07-"))).containsExactly("wh07");
    assertThat(seenWith(ZonePrefix.of("wh07-freezer"))).containsExactly("wh07");
    assertThat(seenWith(ZonePrefix.of("office"))).isEmpty();
  }

  private static List<String> seenWith(ZonePrefix zones) {
    return Stream.of("hq", "wh07", "wh070").filter(zones::overlapsSite).toList();
  }
}
