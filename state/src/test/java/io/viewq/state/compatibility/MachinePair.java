package io.viewq.state.compatibility;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.state.DispatchConfig;
import io.viewq.state.compatibility.Machine.Effects;
import io.viewq.state.compatibility.Machine.Image;
import io.viewq.state.compatibility.Machine.Verdict;
import io.viewq.state.tasks.Dice;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.TaskIds;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Two replicas of one group, one on the release and one on today's code. Each call goes to both,
 * and fails unless they agree. They need not agree on how they arrange their rows, so long as each
 * can go on from the other's.
 */
final class MachinePair {
  /** The reply is the default instance if there is none. */
  record Answer(Verdict verdict, Reply reply) {}

  record Ended(String session, long seq, Reply reply) {}

  record Entry(
      List<Answer> answers,
      List<Ended> ended,
      List<TaskInfo> surrendered,
      List<Integer> children) {}

  private final Dice dice;
  private final Machine.Settings settings;
  private final Machine released;
  private final CurrentMachine current;
  private final SupersededOpenings openings = new SupersededOpenings();

  /** While it is not 0, the release is alone, and takes messages to have this version. */
  private int earlierVersion;

  MachinePair(Dice dice, Machine.Settings settings, Machine released, LogVersion version) {
    this.dice = dice;
    this.settings = settings;
    this.released = released;
    current = new CurrentMachine(version);
    Image empty = new Image(/* group= */ 7, Checkpoint.ORIGIN.encode(), Map.of());
    open(released, empty);
    open(current, empty);
  }

  /** Has the release make the history that a group may have from before level 2. */
  void leaveToRelease(int version) {
    earlierVersion = version;
  }

  /** Has today's code take over, once the release has raised the level. */
  void join() {
    earlierVersion = 0;
    Image image = released.image();
    open(released, image);
    open(current, image);
    expectSameDigests();
  }

  /** Has either replica be the sender. */
  byte[] messageFor(Request request, boolean isProbe, Machine.Timing timing) {
    byte[] former = released.messageFor(request.toByteArray(), isProbe, timing);
    if (earlierVersion != 0) {
      return former;
    }
    byte[] present = current.messageFor(request.toByteArray(), isProbe, timing);
    // What an enqueue's sender can say of its ids and locks depends on its cache.
    if (!request.getWrite().hasEnqueue()) {
      expectSame(request, ByteString.copyFrom(former), ByteString.copyFrom(present));
    }
    return dice.chance(50) ? former : present;
  }

  /** Both replicas go on as a child of this entry, if the predicate takes its number. */
  Entry deliver(List<byte[]> messages, Checkpoint after, IntPredicate followsChild) {
    if (earlierVersion != 0) {
      return entryOf(
          ((Machine.Release) released).deliverAs(earlierVersion, messages, after.encode()),
          messages,
          openings::corrected);
    }
    Effects former = released.deliver(messages, after.encode());
    Effects present = current.deliver(messages, after.encode());
    Entry entry = entryOf(former, messages, openings::corrected);
    Entry todays = entryOf(present, messages, (_, reply) -> reply);
    for (int i = 0; i < messages.size(); i++) {
      expectSame("message " + i, entry.answers().get(i), todays.answers().get(i));
    }
    expectSame("the entry's other effects", entry, todays);
    expectSameDigests();
    for (int i = 0; i < entry.children().size(); i++) {
      if (followsChild.test(entry.children().get(i))) {
        boolean isCrossed = dice.chance(50);
        open(released, (isCrossed ? present : former).children().get(i));
        open(current, (isCrossed ? former : present).children().get(i));
      }
    }
    return entry;
  }

  void deliverView(Checkpoint after) {
    released.deliverView(after.encode());
    current.deliverView(after.encode());
    expectSameDigests();
  }

  /** Returns the release's reply, so today's code is also given the release's cursors. */
  Reply read(Request request, long nowMillis) {
    Reply former = parse(Reply.parser(), released.read(request.toByteArray(), nowMillis));
    if (earlierVersion == 0) {
      Reply present = replyIn(current.read(request.toByteArray(), nowMillis));
      List<Event> kept = eventsOfOwnZones(former);
      if (kept.size() == former.getEvents().getEventsCount()) {
        expectSame(request, ComparedReply.of(former), present);
      } else {
        // Today's code leaves a second owner's events out, so a full page of it can go further.
        long compared = former.getEvents().getMore() ? kept.size() : Long.MAX_VALUE;
        expectSame(request, kept, eventsOfOwnZones(present).stream().limit(compared).toList());
      }
    }
    return former;
  }

  private static List<Event> eventsOfOwnZones(Reply reply) {
    return reply.getEvents().getEventsList().stream()
        .filter(
            event ->
                reply.getGivenAway().getSitesList().stream()
                    .noneMatch(site -> ZonePrefix.ofSite(site).covers(event.getZone())))
        .toList();
  }

  /**
   * Has each replica go on from its own disk or from the other's snapshot. Both start anew, since a
   * process that has seen a restart of the whole group counts leases down in another way.
   */
  void restart() {
    List<Image> images = List.of(released.image(), current.image());
    if (released instanceof Machine.Release counting) {
      long tasks = counting.unfinishedTasks();
      open(released, images.getLast());
      expectSame("the number of stored tasks", tasks, counting.unfinishedTasks());
    } else {
      open(released, images.getLast());
    }
    dice.sometimes(50, () -> open(released, images.getFirst()));
    open(current, dice.oneOf(images));
    expectSameDigests();
  }

  /** Has both go on from a backup that one of them has restored. */
  void restore(Checkpoint seed) {
    Image restored =
        released instanceof Machine.Release it ? it.restore(seed.encode()) : current.restore(seed);
    open(released, restored);
    open(current, restored);
  }

  private void open(Machine machine, Image image) {
    long cacheBytes = dice.oneOf(0, dice.below(60_000), 64 << 20, 64 << 20, 64 << 20);
    long overrunBytes = dice.chance(10) ? 0 : DispatchConfig.OVERRUN_BYTES;
    machine.open(settings, new Machine.Tuning(cacheBytes, overrunBytes, dice.below(1_000)), image);
  }

  private static Entry entryOf(
      Effects effects, List<byte[]> messages, BiFunction<byte[], Reply, Reply> correction) {
    return new Entry(
        IntStream.range(0, messages.size())
            .mapToObj(
                i -> {
                  Machine.Answer it = effects.answers().get(i);
                  return new Answer(
                      it.verdict(), correction.apply(messages.get(i), replyIn(it.reply())));
                })
            .toList(),
        effects.ended().stream()
            .map(it -> new Ended(it.session(), it.seq(), replyIn(it.reply())))
            .toList(),
        effects.surrendered().stream()
            .map(it -> parse(TaskInfo.parser(), it))
            // Earlier releases save replies among the other tasks, and this one after them.
            .sorted(Comparator.comparing(it -> TaskIds.isOfReply(it.getId())))
            .toList(),
        effects.children().stream().map(Image::group).toList());
  }

  private static Reply replyIn(byte[] bytes) {
    return ComparedReply.of(parse(Reply.parser(), bytes));
  }

  private void expectSameDigests() {
    expectSame("the digest", released.digest(), current.digest());
  }

  private static void expectSame(Object subject, Object former, Object present) {
    if (!former.equals(present)) {
      throw new AssertionError(
          "the releases differ in %s%nrelease: %.4000s%ntoday: %.4000s"
              .formatted(subject, former, present));
    }
  }

  private static <T> T parse(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
