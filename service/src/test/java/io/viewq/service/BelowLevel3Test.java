package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.state.Device;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica of release 0.4.0 could not apply these, or would apply them differently. */
class BelowLevel3Test extends GroupScenario {
  @Override
  int level() {
    return 2;
  }

  @Test
  void whatOnlyLevel3HasIsNotLogged() {
    Update.Builder update = Update.newBuilder().setTask("x").addAddAfter("y");
    Configure.Builder grace = Configure.newBuilder().setQueue("q").setRequeueGraceMs(0);
    ListTasks.Builder wave = ListTasks.newBuilder().setTag("w").setState(TaskState.READY);
    List<Request> requests =
        List.of(
            SessionlessEnqueueTest.sessionless(manager.enqueue("x")),
            Device.edit(
                manager.enqueue("x"),
                it ->
                    it.setEnqueue(
                        it.getEnqueue().toBuilder()
                            .setTasks(
                                0,
                                it.getEnqueue().getTasks(0).toBuilder()
                                    .setOnCancelled(OnCancelled.CONTINUE)))),
            Device.edit(manager.claim(), it -> it.setUpdate(update)),
            Device.edit(manager.claim(), it -> it.setConfigure(grace)),
            Device.getTask("x").toBuilder().setListTasks(wave).build());

    assertThat(requests).map(it -> a.send(it).error()).containsOnly(ErrorCode.NO_QUORUM);
  }
}
