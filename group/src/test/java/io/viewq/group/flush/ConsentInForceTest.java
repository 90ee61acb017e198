package io.viewq.group.flush;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.AwakeClock;
import io.viewq.group.Clock;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.Seed;
import io.viewq.group.View;
import io.viewq.group.log.LogOutline;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConsentInForceTest {
  private static final NodeId PEER = new NodeId(2);
  private static final List<NodeId> NODES = List.of(new NodeId(1), PEER, new NodeId(3));
  private static final LogOutline BACKUP =
      LogOutline.of(new Seed(7, 2, 0, 9, 0).checkpointFor(NODES));
  private static final LogOutline HISTORY =
      new LogOutline(
          0,
          5,
          5,
          List.of(
              new View(
                  2,
                  2,
                  Epoch.NONE.next(1),
                  PEER,
                  NODES,
                  Roster.vacant(NODES),
                  View.Cause.FAILOVER,
                  "",
                  /* founded= */ true,
                  0,
                  0)));

  private long nowMillis;
  private final AwakeClock awake = new AwakeClock(Clock.following(() -> nowMillis));
  private final ConsentInForce word = new ConsentInForce(awake);

  @Test
  void aGroupsOwnHistoryIsRememberedWhileItsReplicaIsSilentForTenSeconds() {
    word.sawLog(PEER, HISTORY);

    run(9_000);
    assertThat(word.sawOwnHistory()).isTrue();
    run(2_000);
    assertThat(word.sawOwnHistory()).isFalse();
  }

  @Test
  void butNotOnceThatReplicaHasOnlyABackup() {
    word.sawLog(PEER, HISTORY);
    word.sawLog(PEER, BACKUP);

    assertThat(word.sawOwnHistory()).isFalse();
  }

  private void run(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += 10) {
      awake.tick();
    }
  }
}
