package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.dispatch.levels.Program;
import io.viewq.dispatch.zones.ZoneSet;
import org.junit.jupiter.api.Test;

class RevivalLevelTest extends GroupScenario {
  @Test
  void aRestoredGroupHasItsLevelFromItsFirstEntryOn() {
    b.dispatcher.setLevelSource(() -> 2);
    b.send(manager.enqueue("x"));
    group.settle();
    b.dispatcher.writeBack();

    Revival.revive(b.store, b.store.checkpoint(), ZoneSet.ALL, 0, 86_400_000);

    GroupLevel level = new GroupLevel(Program.CURRENT);
    level.load(b.store);
    assertThat(level.isFirst()).isFalse();
  }
}
