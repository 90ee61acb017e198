package io.viewq.group.example;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import io.viewq.group.replica.Replica;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DismissalTest {
  private static final NodeId FIRST = new NodeId(1);
  private static final NodeId SECOND = new NodeId(2);
  private static final NodeId THIRD = new NodeId(3);

  private final CounterHost host = new CounterHost();
  private Assignment record = Assignment.founding(List.of(FIRST, SECOND, THIRD));

  @Test
  void aReplicaWhoseLogIsAheadOfItsLastAssignmentDepartsOnceDismissed() {
    List.of(1, 2, 3).forEach(host::start);
    host.run(1_000);
    Replica leaver = host.replica(3);

    wishFor(FIRST, SECOND);
    assertThat(record.names(THIRD)).isFalse();
    Assignment last = record;
    // A released replica is fed for a moment more, and so logs the group's next step.
    wishFor(SECOND, FIRST);
    leaver.assign(last);
    host.run(10_000);
    assertThat(leaver.rosterStatus().departed()).isFalse();

    leaver.dismiss();
    host.run(100);
    assertThat(leaver.rosterStatus().departed()).isTrue();
  }

  @Test
  void aReplicaThatIsStillNamedStays() {
    List.of(1, 2, 3).forEach(host::start);
    host.replica(3).dismiss();
    host.run(1_000);
    assertThat(host.replica(3).rosterStatus().departed()).isFalse();
  }

  private void wishFor(NodeId... replicas) {
    record = record.wishing(List.of(replicas));
    host.replica(1).assign(record);
    host.replica(2).assign(record);
    host.run(300);
    record = record.recording(host.replica(1).rosterStatus().lineup());
  }
}
