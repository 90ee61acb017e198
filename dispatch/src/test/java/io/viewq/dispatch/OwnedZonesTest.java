package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The group is number 7, which these tables give to one site or the other. */
class OwnedZonesTest extends GroupScenario {
  private static final String OTHER = "yard";

  @Test
  void aRequestForAnotherGroupsZoneIsNeitherAppliedNorCalledExpired() {
    a.dispatcher.setFirstZones(owning(Device.ZONE, OTHER));

    for (Request request :
        List.of(
            robot.claim(),
            Device.open("robot"),
            Device.resolve(robot.claim()),
            Device.getTask("x"))) {
      assertThat(a.send(elsewhere(request)).error()).isEqualTo(ErrorCode.NO_QUORUM);
    }
    a.send(manager.enqueue("x"));
    assertThat(a.send(robot.claim()).taskIds()).containsExactly("x");
  }

  @Test
  void whatWasOrderedAllTheSameIsRefusedAtItsDelivery() {
    a.sending = false;
    Client late = a.send(manager.enqueue("x"));
    List.of(a, b, c).forEach(node -> node.dispatcher.setFirstZones(owning(OTHER, Device.ZONE)));

    a.sendOutbox();

    assertThat(a.send(elsewhere(Device.getTask("x"))).error()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    assertThat(late.error()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void theStateOutranksWhatItsNodeSaysAfterARestartOrASnapshot() {
    b.dispatcher.setFirstZones(owning(Device.ZONE, OTHER));
    a.send(manager.enqueue("x"));
    b.dispatcher.writeBack();

    b.restart();
    b.dispatcher.setFirstZones(owning(OTHER, Device.ZONE));
    var _ = c.rebuildFrom(b);

    for (FakeGroup.Node node : List.of(b, c)) {
      assertThat(node.send(elsewhere(Device.getTask("x"))).error()).isEqualTo(ErrorCode.NO_QUORUM);
    }
  }

  private static ZoneTable owning(String own, String foreign) {
    return new ZoneTable(
        6, Map.of(own, new ZoneTable.Range(7, 1), foreign, new ZoneTable.Range(8, 1)), Map.of());
  }

  private static Request elsewhere(Request request) {
    return request.toBuilder().setZone(OTHER).build();
  }
}
