package io.viewq.simulator.directory;

import static io.viewq.simulator.directory.PromotionStory.HOST;
import static io.viewq.simulator.directory.PromotionStory.REPLICAS;
import static io.viewq.simulator.directory.PromotionStory.SITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewq.cluster.topology.Fence;
import io.viewq.group.Status;
import io.viewq.node.host.HostedGroup;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site with a standby is lost at a bad moment. */
final class UnluckyPromotionScenariosTest {
  private static final String ZONE = SITE + "-dock";

  private final World world = new World(1, Trace.Printing.NONE);
  private final PromotionStory story = new PromotionStory(world, "");
  private final Operator operator = story.operator;
  private final Machines machines = story.machines;
  private final List<Node> old = story.machinesAt(SITE);
  private final int group = operator.map().zones().groupOf(ZONE);

  @BeforeEach
  void copyTheSite() {
    story.addStandby(REPLICAS);
    assertThat(story.awaitCopied()).isNotEmpty();
  }

  @Test
  void keepersWithoutRoomForASplitInTheGapSaySoAndWaitForIt() {
    List<Node> keepers = story.machinesAt(HOST);
    keepers.forEach(keeper -> keeper.allowCopies(false));
    machines.cutOff(keepers);
    assertThat(operator.move(ZONE, "") && operator.awaitSettled(60_000)).isTrue();
    int child = operator.map().zones().groupOf(ZONE);
    old.forEach(Node::crash);
    machines.reunite();
    machines.await(
        "the keepers know of the split",
        60_000,
        () ->
            machines.running().stream()
                .allMatch(it -> it.map().hasGroup(child) && it.map().showsFounded(child)));
    assertThat(world.trace().reached()).doesNotContainKey("fork without a copy");

    Fence fence = story.promote(HOST).orElseThrow();
    var _ = operator.recoverGroup(group);
    machines.await(
        "the keepers wait for room",
        60_000,
        () ->
            keepers.stream().allMatch(it -> waitingFor(it).startsWith("room on its node's disk")));
    keepers.forEach(keeper -> keeper.allowCopies(true));
    story.recover(fence);

    assertThat(world.trace().reached()).doesNotContainKey("fork without a copy");
  }

  @Test
  @KnownIssue("an undoing keeps all of an old node's log, also what its own site has aborted")
  void anUndoingFromACutOffSequencersDiskAppliesAnAbortedEnqueue() {
    Node sequencer = old.stream().filter(this::isSequencer).findAny().orElseThrow();
    List<Node> followers = old.stream().filter(it -> !it.equals(sequencer)).toList();
    OpenSession.Builder open = OpenSession.newBuilder().setWorker("office").setKey("office");
    String session =
        ask(sequencer, Request.newBuilder().setOpenSession(open)).getSessionOpened().getSession();
    NewTask.Builder task =
        NewTask.newBuilder().setId("aborted").setPayload(ByteString.copyFromUtf8("1"));
    Write.Builder write =
        Write.newBuilder()
            .setSession(session)
            .setSeq(1)
            .setEnqueue(Enqueue.newBuilder().setQueue("orders").addTasks(task));
    var _ = story.story.owners.suspend();
    machines.cutOff(List.of(sequencer));
    var _ = send(sequencer, Request.newBuilder().setWrite(write));
    machines.runFor(3_000);
    sequencer.crash();
    machines.reunite();
    Resolve.Builder resolve = Resolve.newBuilder().setSession(session).setSeq(1);
    Reply resolved = ask(followers.getFirst(), Request.newBuilder().setResolve(resolve));
    assertThat(resolved.hasResolved() && !resolved.getResolved().hasOriginal()).isTrue();

    followers.forEach(Node::wipe);
    Fence fence = story.promote(HOST).orElseThrow();
    story.recover(fence);
    old.forEach(Node::start);
    story.awaitConfirmed(fence);
    story.recover(story.promote(SITE).orElseThrow());
    machines.runFor(5_000);

    GetTask.Builder lookUp = GetTask.newBuilder().setTask("aborted");
    assertThat(ask(sequencer, Request.newBuilder().setGetTask(lookUp)).hasTask()).isTrue();
  }

  @Test
  void keepersThatMissAllMapsOfASplitStillHaveItsZoneWhenTheSiteIsLost() {
    var copied = story.awaitCopied();
    List<Node> keepers = story.machinesAt(HOST);
    keepers.forEach(it -> it.setCutFromRegistry(true));
    assertThat(operator.move(ZONE, "")).isTrue();
    int child = operator.map().splits().getLast().child();
    machines.await("the child serves", 60_000, () -> operator.map().showsFounded(child));
    machines.runFor(2_000);
    assertThat(keepers).noneMatch(it -> it.running().orElseThrow().map().hasGroup(child));
    machines.cutOff(old);
    keepers.forEach(it -> it.setCutFromRegistry(false));

    story.recover(story.promote(HOST).orElseThrow());

    story.requireKept(copied);
  }

  @Test
  @KnownIssue("a keeper without room for a fork goes on with the parent, which purges the zone")
  void keepersWithoutRoomForASplitLackItsZoneWhenTheSiteIsLost() {
    var copied = story.awaitCopied();
    old.forEach(it -> it.setRoom(1L << 40, /* groupBytes= */ 2L << 30));
    for (Node keeper : story.machinesAt(HOST)) {
      keeper.allowCopies(false);
      keeper.setRoom(1L << 30, /* groupBytes= */ 0);
    }
    assertThat(operator.move(ZONE, "") && operator.awaitSettled(60_000)).isTrue();
    machines.runFor(2_000);
    machines.cutOff(old);

    story.recover(story.promote(HOST).orElseThrow());

    assertThatThrownBy(() -> story.requireKept(copied))
        .hasMessageContaining("a task that the standby had is missing");
  }

  @Test
  @KnownIssue("a view that needs a replica which answers and takes no entries is never replaced")
  void aKeeperThatWaitsForRoomKeepsAnotherFromReturning() {
    List<Node> keepers = story.machinesAt(HOST);
    Node full = keepers.getLast();
    full.allowCopies(false);
    machines.cutOff(keepers);
    assertThat(operator.move(ZONE, "") && operator.awaitSettled(60_000)).isTrue();
    old.forEach(Node::crash);
    machines.reunite();
    machines.runFor(5_000);
    var _ = story.promote(HOST).orElseThrow();
    machines.await(
        "the parent is recovered",
        60_000,
        () -> operator.recoverGroup(group) && waitingFor(full).startsWith("room on"));
    machines.await("the other two serve", 60_000, () -> readyReplicas() == 2);

    Node absent = keepers.getFirst();
    absent.crash();
    machines.runFor(12_000);
    absent.start();
    machines.runFor(15_000);

    assertThat(readyReplicas()).isZero();
    assertThat(waitingFor(absent)).isEqualTo("a view that includes it");
  }

  private long readyReplicas() {
    return operator.replicasOf(group).stream().filter(it -> it.status().ready()).count();
  }

  private String waitingFor(Node node) {
    HostedGroup replica = node.running().orElseThrow().host().group(group);
    return replica == null ? "" : replica.status().waitingFor();
  }

  private boolean isSequencer(Node node) {
    return node.running().orElseThrow().host().group(group).status().role()
        == Status.Role.SEQUENCER;
  }

  private Reply ask(Node node, Request.Builder request) {
    return machines.answer(send(node, request)).orElseThrow();
  }

  private CompletableFuture<Reply> send(Node node, Request.Builder request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    ZoneProbes.send(node.running().orElseThrow(), group, request.setZone(ZONE), reply::complete);
    return reply;
  }
}
