package io.viewq.node.directory;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Checkpoint;
import io.viewq.group.Group;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RegisterTest implements Register.Seat {
  private final List<Runnable> tasks = new ArrayList<>();

  @Test
  void aSaveThatFailsIsThrownOnTheReplicasThread() {
    IOException failure = new IOException("the disk has failed");
    Register register =
        new Register(
            this,
            (_, _) -> CompletableFuture.failedFuture(failure),
            deaf(Register.Listener.class),
            Checkpoint.ORIGIN,
            Register.Content.NONE);
    register.viewChanged(null, new Checkpoint(1, 1, 1, 1, List.of()));

    register.save();

    assertThatThrownBy(() -> tasks.forEach(Runnable::run)).hasCause(failure);
  }

  @Override
  public Group group() {
    return deaf(Group.class);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  private static <T> T deaf(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> null));
  }
}
