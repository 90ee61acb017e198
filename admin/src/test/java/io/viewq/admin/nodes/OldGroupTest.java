package io.viewq.admin.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.topology.Fence;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OldGroupTest {
  @Test
  void expiredEventsAreNamedByTheirTimes() {
    Fence.Group dated = new Fence.Group(2, 7, 0, List.of(), /* completeAtMillis= */ 60_000, 41);
    Fence.Group undated = new Fence.Group(2, 7, 0, List.of(), Fence.UNKNOWN, 41);

    assertThat(
            OldGroup.describeExpiry(
                dated, Optional.of(Instant.ofEpochSecond(3_600)), /* hasReadTasks= */ false))
        .contains("from 1970-01-01T00:01:00Z until 1970-01-01T01:00:00Z", "nor exported");
    assertThat(OldGroup.describeExpiry(undated, Optional.empty(), /* hasReadTasks= */ true))
        .contains("from position 41 until the old side stopped", "have been compared");
  }
}
