package io.viewq.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.Epoch;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class EraGrantTest {
  private static final Placement GROUP = Placement.at(List.of(new NodeId(1))).asFounded();

  @Test
  void anEraGoesToOneRequestWhichMayBeRepeated() {
    Placement granted = grant(GROUP, 0, new EraGrant(100, 1));

    assertThat(grant(granted, 0, new EraGrant(100, 1))).isEqualTo(granted);
    for (EraGrant other : List.of(new EraGrant(100, 2), new EraGrant(99, 2))) {
      assertThatThrownBy(() -> grant(granted, 0, other)).isInstanceOf(ConfigException.class);
    }
    assertThat(grant(granted, 0, new EraGrant(101, 2)).era()).isEqualTo(101);
  }

  @Test
  void aLaterDateDoesNotReplaceAnEraThatTheAskerHasNotHeardOf() {
    Placement recovered =
        GROUP.recording(GROUP.assignment().lineup().recoveredIn(Epoch.firstOf(100, 0)));

    assertThatThrownBy(() -> grant(recovered, 0, new EraGrant(200, 1)))
        .isInstanceOf(ConfigException.class);
    assertThat(grant(recovered, 100, new EraGrant(200, 1)).era()).isEqualTo(200);
  }

  @Test
  void onlyARecoveryThatAnOrdinaryFlushHasOvertakenOwesAnotherEra() {
    Lineup recovered = GROUP.assignment().lineup().recoveredIn(Epoch.firstOf(100, 0));
    Placement granted = grant(GROUP, 0, new EraGrant(100, 1));
    Placement overtaken = grant(granted, 0, new EraGrant(101, 2, /* ordinaryEra= */ 101));
    EraGrant unused = new EraGrant(102, 3);

    assertThat(grant(granted, 0, unused).recording(recovered).owesEra()).isFalse();
    assertThat(overtaken.recording(GROUP.assignment().lineup()).owesEra()).isFalse();
    assertThat(overtaken.recording(recovered).leastEra()).isEqualTo(102);
    Placement later = grant(overtaken, 0, unused);
    assertThat(grant(later, 0, unused)).isEqualTo(later);
    assertThat(later.recording(recovered).leastEra()).isEqualTo(103);
  }

  @Test
  void aGrantOutlastsMovesAndNoMapOfLevelTwoHasOne() throws IOException {
    Placement granted = grant(GROUP, 0, new EraGrant(100, 1));
    List<NodeId> elsewhere = List.of(new NodeId(2));
    Placement moving = granted.towards(elsewhere).wishing(elsewhere);

    assertThat(TopologyJson.unpack(TopologyJson.pack(moving), Placement.class).era())
        .isEqualTo(100);
    assertThat(TopologyJson.MAPPER.writeValueAsString(GROUP)).doesNotContain("grant");
    assertThatThrownBy(() -> EraGrant.record(GROUP, 2, new MapChange.Grant(0, 0, granted.grant())))
        .isInstanceOf(ConfigException.class);
  }

  private static Placement grant(Placement group, long replaces, EraGrant grant) {
    return EraGrant.record(group, EraGrant.LEVEL, new MapChange.Grant(0, replaces, grant));
  }
}
