package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.state.Device;
import io.viewq.state.Upgrade;
import io.viewq.state.tasks.FormerLedger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A replica copies a snapshot from one that runs release 0.3.0. */
class FormerSnapshotTest {
  private static final long KEEP_MILLIS = 24 * 3_600_000L;

  private final FakeGroup group = new FakeGroup();
  private final List<Runnable> background = new ArrayList<>();

  @Test
  void itsLocksAreCheckedOnAnotherThreadBeforeItServes() {
    group.a.send(group.open("manager").enqueue("x"));
    group.b.dispatcher.writeBack();
    FormerLedger.cutBack(group.b.store, KEEP_MILLIS);
    group.c.store.background = background::add;

    CompletableFuture<Void> installed = group.c.rebuildFrom(group.b);
    int calls = group.c.store.calls;
    group.c.dispatcher.setCacheBytes(0);
    group.pass(1_000);

    assertThat(installed).isNotDone();
    assertThat(group.c.store.calls).isEqualTo(calls);
    assertThat(Upgrade.needsLockRepair(group.c.store, KEEP_MILLIS)).isTrue();
    background.forEach(Runnable::run);
    assertThat(Upgrade.needsLockRepair(group.c.store, KEEP_MILLIS)).isFalse();
    group.pass(100);
    assertThat(installed).isCompleted();
    assertThat(group.c.send(Device.getTask("x")).answer().hasTask()).isTrue();
  }
}
