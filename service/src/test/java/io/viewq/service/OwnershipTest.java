package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import org.junit.jupiter.api.Test;

class OwnershipTest extends GroupScenario {
  @Test
  void aForeignCopyDoesNotShareTheOwnersMulticast() {
    a.send(manager.enqueue("x", "y"));
    Request first = robot.claim();
    Request second = robot.claim();

    Client owner = b.submit(as("robot", first));
    Client follower = b.submit(as("rob", first));
    Client leader = b.submit(as("rob", second));
    Client overtaken = b.send(as("robot", second));

    assertThat(follower.error()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(leader.error()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(owner.taskIds()).containsExactly("x");
    assertThat(overtaken.taskIds()).containsExactly("y");
  }

  @Test
  void aForeignRequestDoesNotEndTheOwnersWait() {
    Request claim = robot.claim(60_000);
    Client owner = b.send(as("robot", claim));

    assertThat(b.send(as("rob", claim)).error()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(c.send(as("rob", Device.resolve(claim))).error()).isEqualTo(ErrorCode.FORBIDDEN);
    a.send(manager.enqueue("x"));

    assertThat(owner.taskIds()).containsExactly("x");
  }

  private static Request as(String owner, Request request) {
    return request.toBuilder().setActingAs(owner).build();
  }
}
