package io.viewq.server.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RevocationsTest {
  private static final Revocations NONE = new Revocations(List.of(), List.of());
  private static final List<String> MANY = ids(0, Revocations.MAX_IDS - 1);
  private static final List<String> ONE = ids(30_000, 30_001);
  private static final List<String> ANOTHER = ids(30_001, 30_002);

  @Test
  void aNewKeyRetiresTheOldOnlyOnceTheListIsFull() {
    Revocations full = NONE.revoking(MANY, "old").revoking(ONE, "new");
    assertThat(full.retiredKeys()).isEmpty();

    Revocations roomy = full.revoking(ANOTHER, "new");

    assertThat(roomy.retiredKeys()).containsExactly("old");
    assertThat(roomy.ids()).containsExactly(ONE.getFirst(), ANOTHER.getFirst());
    assertThat(roomy.revoking(ANOTHER, "new")).isEqualTo(roomy);
  }

  @Test
  void whatAnOldKeysNodeRevokesBesideANewKeyOutlastsTheOld() {
    Revocations full = NONE.revoking(MANY, "old").revoking(List.of(), "new").revoking(ONE, "old");

    assertThat(full.revoking(ANOTHER, "new").ids()).contains(ONE.getFirst());
  }

  @Test
  @ExpectedToFail(
      value = "an id does not say which key signed its token",
      withExceptions = AssertionError.class)
  void aTokenThatIsRevokedBeforeAnyNodeHasItsKeyOutlastsTheOldKey() {
    List<String> ofNewKey = ONE;
    Revocations full = NONE.revoking(MANY, "old").revoking(ofNewKey, "old");

    assertThat(full.revoking(ANOTHER, "new").ids()).containsAll(ofNewKey);
  }

  @Test
  void aNodeWithTheOldKeyNeverRetiresTheNew() {
    Revocations full = NONE.revoking(ONE, "old").revoking(MANY, "new");

    assertThatThrownBy(() -> full.revoking(ANOTHER, "old")).hasMessageContaining("Replace the key");
  }

  @Test
  void theIdsOfAnEarlierReleaseGoWithTheFirstKeyThatIsSeen() {
    Revocations earlier = new Revocations(MANY, List.of());
    assertThat(earlier.lacksKey("old")).isTrue();

    Revocations roomy =
        earlier.revoking(List.of(), "old").revoking(ONE, "new").revoking(ANOTHER, "new");

    assertThat(roomy.ids()).hasSize(2);
    assertThat(roomy.lostFrom(earlier)).isEmpty();
  }

  @Test
  void droppedIdsAreNotTakenForLostOnesButLostOnesAreFound() {
    Revocations before = NONE.revoking(MANY, "old");
    Revocations withOne = before.revoking(ONE, "new");
    Revocations withoutOne = before.revoking(ids(40_000, 40_002), "new");

    assertThat(withoutOne.retiredKeys()).containsExactly("old");
    assertThat(withoutOne.lostFrom(before)).isEmpty();
    assertThat(withoutOne.lostFrom(withOne)).isEqualTo(ONE);
    assertThat(before.lostFrom(withOne)).isEqualTo(ONE);
  }

  private static List<String> ids(long from, long to) {
    return LongStream.range(from, to).mapToObj(HexFormat.of()::toHexDigits).toList();
  }
}
