package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.state.BackupRestore;
import io.viewq.state.GroupLevel;
import io.viewq.state.levels.Program;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.zones.ZoneSet;
import org.junit.jupiter.api.Test;

class BackupRestoreLevelTest extends GroupScenario {
  @Override
  int level() {
    return 2;
  }

  @Test
  void aRestoredGroupIsAtALevelThatOnlyProgramsWithTheQuarantineKnow() {
    b.send(manager.enqueue("x"));
    group.settle();
    b.dispatcher.writeBack();

    BackupRestore.revive(b.store, b.store.checkpoint(), ZoneSet.ALL, 0, 86_400_000);

    GroupLevel level = new GroupLevel(Program.CURRENT);
    level.load(b.store);
    assertThat(level.logVersion()).isEqualTo(LogVersion.V8);
  }
}
