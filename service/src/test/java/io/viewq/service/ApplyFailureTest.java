package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Checkpoint;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.state.Device;
import io.viewq.state.Refusals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The replica has no cache, so it writes to its store as part of each entry. */
class ApplyFailureTest {
  private final FakeGroup group = new FakeGroup();
  private final FakeGroup.Node node = group.c;
  private final Device manager = group.open("manager");
  private final List<ApplyFailure> failures = new ArrayList<>();

  static Stream<Throwable> ofTheGroup() {
    return Stream.of(
        new Invariant.Violation("a task's id"),
        new NullPointerException("a task's id"),
        new StackOverflowError());
  }

  static Stream<Throwable> ofTheNode() {
    return Stream.of(
        new OutOfMemoryError(),
        new NoClassDefFoundError(),
        new UncheckedIOException(new IOException()),
        new IllegalStateException(new OutOfMemoryError()));
  }

  @ParameterizedTest
  @MethodSource("ofTheGroup")
  void aStoppedReplicaAnswersItsCallersAndLeavesTheStoreAlone(Throwable thrown) {
    Checkpoint saved = node.dispatcher.writeBack();
    failWith(thrown);

    node.sending = false;
    Client caller = node.send(manager.enqueue("unsent"));
    group.a.send(manager.enqueue("x"));
    int calls = node.store.calls;
    group.a.send(manager.enqueue("y"));
    List<Checkpoint> written = new ArrayList<>(List.of(node.dispatcher.writeBack()));
    node.dispatcher.writeBackInSlices(written::add);
    node.dispatcher.setCacheBytes(0);
    group.recover();
    group.pass(2_000);

    assertThat(caller.answer().getFailure().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(node.send(Device.getTask("x")).answer()).isEqualTo(Refusals.NO_QUORUM);
    assertThat(node.dispatcher.backup()).isCompletedExceptionally();
    assertThat(written).containsExactly(saved, saved);
    assertThat(node.store.calls).isEqualTo(calls);
    assertThat(failures).containsExactly(new ApplyFailure(saved.position() + 1, thrown));
    assertThat(failures.getFirst().cause())
        .contains("ApplyFailureTest.java")
        .doesNotContain("task");
  }

  @ParameterizedTest
  @MethodSource("ofTheNode")
  void aFailureOfMemoryOrDiskIsLeftToHaltTheNode(Throwable thrown) {
    failWith(thrown);

    assertThatThrownBy(() -> node.send(manager.enqueue("x"))).isSameAs(thrown);
    assertThat(failures).isEmpty();
  }

  @Test
  void theCallWhoseOwnLookUpFailsIsAnsweredAtOnce() {
    node.dispatcher.onFailure(failures::add);
    node.store.onGet =
        () -> {
          throw new Invariant.Violation("a row");
        };

    assertThat(node.send(manager.claim()).answer()).isEqualTo(Refusals.NO_QUORUM);
    assertThat(failures).hasSize(1);
  }

  private void failWith(Throwable thrown) {
    node.dispatcher.onFailure(failures::add);
    node.store.onWrite =
        () -> {
          if (thrown instanceof Error error) {
            throw error;
          }
          throw (RuntimeException) thrown;
        };
  }
}
