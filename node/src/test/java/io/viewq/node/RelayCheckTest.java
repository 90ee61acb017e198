package io.viewq.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.RoutingRefusals;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class RelayCheckTest {
  private static final int GROUPS = 64;

  private IntPredicate serves = _ -> true;
  private int reads;
  private final RelayCheck check =
      new RelayCheck(
          () -> false, new GroupProbe(() -> ZoneTable.of(GROUPS), _ -> false, this::answer));

  @Test
  void aNodeThatReachesOneGroupBehindARunOfDeadOnesIsNotCutOff() {
    assertReachesAGroupThroughout();

    serves = group -> group == GROUPS - 1;
    assertReachesAGroupThroughout();
  }

  @Test
  void oneThatReachesNoneIsCutOffUntilAnyAnswers() {
    serves = _ -> false;
    for (int i = 0; i < 5; i++) {
      check.check();
    }
    assertThat(check.isCutOff()).isTrue();

    serves = group -> group == GROUPS / 2;
    check.check();
    assertReachesAGroupThroughout();
  }

  @Test
  void whileAllServeACheckIsOneRead() {
    assertReachesAGroupThroughout();

    assertThat(reads).isEqualTo(GROUPS);
  }

  private void assertReachesAGroupThroughout() {
    for (int i = 0; i < GROUPS; i++) {
      check.check();
      assertThat(check.isCutOff()).as("cut off at check %s", i).isFalse();
    }
  }

  private void answer(ValidRequest read, Caller caller) {
    reads++;
    boolean isServed = serves.test(read.request().getSearch().getGroup());
    caller.reply(isServed ? Reply.getDefaultInstance() : RoutingRefusals.NO_QUORUM);
  }
}
