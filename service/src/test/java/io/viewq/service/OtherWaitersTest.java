package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a node's replicas remember of claims at other nodes comes from one share of its heap. */
class OtherWaitersTest {
  private static final int ROOM_BYTES = 1 << 20;
  private static final int CLAIMS = 1_000;
  private static final int QUEUES = 32;
  private static final int NAME_LETTERS = 190;

  private final WaitingClaimLimit room = new WaitingClaimLimit(Integer.MAX_VALUE, ROOM_BYTES);

  @Test
  void allGroupsTogetherStayWithinTheRoom() {
    long remembered =
        IntStream.range(0, 8).mapToLong(group -> flood(newGroup(), "z" + group)).sum();

    assertThat(remembered * QUEUES * NAME_LETTERS).isBetween(1L, (long) ROOM_BYTES);
  }

  @Test
  void oneZonesFloodLeavesRoomForAnother() {
    flood(newGroup(), "greedy");

    assertThat(flood(newGroup(), "modest")).isPositive();
  }

  @Test
  void theRoomComesBackWhenClaimsExpireAndWhenTheReplicaLeaves() {
    OtherWaiters first = newGroup();
    long alone = flood(first, "z");
    assertThat(flood(newGroup(), "z")).isZero();

    first.expire(10 * Limits.WAIT_MILLIS);
    OtherWaiters second = newGroup();
    assertThat(flood(second, "z")).isEqualTo(alone);

    second.close();
    assertThat(flood(newGroup(), "z")).isEqualTo(alone);
  }

  private OtherWaiters newGroup() {
    return new OtherWaiters(room, _ -> {});
  }

  /** Returns how many of the claims it remembers. */
  private static long flood(OtherWaiters others, String zone) {
    long remembered = 0;
    for (int seq = 1; seq <= CLAIMS; seq++) {
      String stem = "q".repeat(NAME_LETTERS) + seq + "-";
      List<QueueName> queues =
          IntStream.range(0, QUEUES).mapToObj(it -> new QueueName(zone, stem + it)).toList();
      queues.forEach(queue -> others.noteProbe(queue, 0));
      var place = new OtherWaiters.Place(0, new OperationKey(1, seq));
      others.add(new OtherWaiters.Claim(place, queues, 1, 0));
      remembered += others.waitingFor(queues.getFirst()).hasNext() ? 1 : 0;
    }
    return remembered;
  }
}
