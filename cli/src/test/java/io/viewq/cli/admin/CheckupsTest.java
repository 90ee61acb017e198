package io.viewq.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CheckupsTest {
  private static final Health.Group FIVE =
      new Health.Group(0, "n1", List.of("n1", "n2", "n3", "n4", "n5"), List.of(), 2);

  @Test
  void aNodeThatIsCutOffFromSeveralCostsOneReplica() {
    Checkups checkups =
        new Checkups(
            Map.of("n2", sound("n5"), "n3", sound("n5"), "n4", sound(), "n5", sound("n2")));

    Health.Group left = checkups.after(FIVE, List.of("n1"));

    assertThat(left.ready()).containsExactly("n2", "n3", "n4");
    assertThat(left.serves()).isTrue();
    assertThat(left.canLose()).isZero();
  }

  @Test
  void linksToNodesThatDoNotCountAnywayCostNothing() {
    Checkups.Page sick = new Checkups.Page("its disk is low on space", List.of("n2", "n5"));
    Checkups checkups =
        new Checkups(Map.of("n2", sound("n1"), "n3", sound("n9"), "n4", sound("n5"), "n5", sick));

    assertThat(checkups.after(FIVE, List.of("n1")).ready()).containsExactly("n2", "n3", "n4");
  }

  private static Checkups.Page sound(String... suspected) {
    return new Checkups.Page("", List.of(suspected));
  }
}
