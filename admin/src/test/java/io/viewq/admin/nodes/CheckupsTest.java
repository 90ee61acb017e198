package io.viewq.admin.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.topology.Links;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CheckupsTest {
  private static final Checkups.Page SOUND = new Checkups.Page("");
  private static final Health.Group FIVE =
      new Health.Group(0, "n1", List.of("n1", "n2", "n3", "n4", "n5"), List.of(), 2, false);

  @Test
  void aNodeThatIsCutOffFromSeveralCostsOneReplica() {
    Checkups checkups = new Checkups(Map.of("n2", SOUND, "n3", SOUND, "n4", SOUND, "n5", SOUND));
    Links links = new Links(Map.of("n2", List.of("n5"), "n3", List.of("n5"), "n5", List.of("n2")));

    Health.Group left = checkups.after(FIVE, List.of("n1"), links);

    assertThat(left.ready()).containsExactly("n2", "n3", "n4");
    assertThat(left.serves()).isTrue();
    assertThat(left.canLose()).isZero();
  }

  @Test
  void onlyTheCommonerReleaseCountsInADamagedGroup() {
    assertThat(withoutN1(0, "n1", "n2", "n3", "n4").ready()).containsExactly("n2", "n3", "n4");
    assertThat(withoutN1(0, "n1", "n2", "n3").serves()).isFalse();
    assertThat(withoutN1(0, "n1", "n2").ready()).containsExactly("n3", "n4", "n5");
    assertThat(withoutN1(7, "n1", "n2", "n3").canLose()).isOne();
  }

  private static Health.Group withoutN1(int damaged, String... older) {
    Checkups.Page upgraded =
        new Checkups.Page("", List.of(new Checkups.DamagedGroup(damaged, List.of(older))));
    return new Checkups(Map.of("n2", SOUND, "n3", SOUND, "n4", SOUND, "n5", upgraded))
        .after(FIVE, List.of("n1"), new Links(Map.of()));
  }

  @Test
  void linksToNodesThatDoNotCountAnywayCostNothing() {
    Checkups.Page sick = new Checkups.Page("its disk is low on space");
    Checkups checkups = new Checkups(Map.of("n2", SOUND, "n3", SOUND, "n4", SOUND, "n5", sick));
    Links links =
        new Links(
            Map.of(
                "n2",
                List.of("n1"),
                "n3",
                List.of("n9"),
                "n4",
                List.of("n5"),
                "n5",
                List.of("n2", "n5")));

    assertThat(checkups.after(FIVE, List.of("n1"), links).ready())
        .containsExactly("n2", "n3", "n4");
  }
}
