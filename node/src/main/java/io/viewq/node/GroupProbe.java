package io.viewq.node;

import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Looks for any data group that would answer this node's clients. It is for one thread. */
final class GroupProbe {
  private final Supplier<ZoneTable> zones;
  private final IntPredicate servesHere;
  private final BiConsumer<ValidRequest, Caller> router;
  private volatile OptionalInt found = OptionalInt.empty();
  private final AtomicBoolean hasAnswer = new AtomicBoolean();
  private int next;

  GroupProbe(
      Supplier<ZoneTable> zones, IntPredicate servesHere, BiConsumer<ValidRequest, Caller> router) {
    this.zones = zones;
    this.servesHere = servesHere;
    this.router = router;
  }

  /** Returns a group that has answered a read, if any has. */
  OptionalInt found() {
    return found;
  }

  /** Reads from one more group: one that seems to serve here, or else each in turn. */
  void lookFurther() {
    read(
        zones.get().groups().stream()
            .filter(servesHere::test)
            .findFirst()
            .orElseGet(this::takeNext));
  }

  /** Reads from that many more groups, each in turn. */
  void lookFurther(int count) {
    for (int i = 0; i < Math.min(count, zones.get().groups().size()); i++) {
      read(takeNext());
    }
  }

  /** Whether any read has been answered since the last call. */
  boolean takeAnswer() {
    return hasAnswer.getAndSet(false);
  }

  void read(int group) {
    Search read =
        Search.newBuilder().setSought(Sought.ALL_QUEUES).setLimit(1).setGroup(group).build();
    router.accept(
        ValidRequest.ofNode(Request.newBuilder().setSearch(read).build()), new Read(group));
  }

  private int takeNext() {
    List<Integer> groups = zones.get().groups();
    int place = next % groups.size();
    next = place + 1;
    return groups.get(place);
  }

  private final class Read implements Caller {
    private final int group;

    Read(int group) {
      this.group = group;
    }

    @Override
    public void reply(Reply reply) {
      if (!reply.hasFailure()) {
        found = OptionalInt.of(group);
        hasAnswer.set(true);
      }
    }

    @Override
    public boolean isGone() {
      return false;
    }
  }
}
