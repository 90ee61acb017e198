package io.viewq.node.standby;

import io.viewq.group.Checkpoint;
import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import io.viewq.group.copy.CopySource.Goal;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Message.Attestation;
import io.viewq.node.standby.StandbyMessage.Chunks;
import io.viewq.node.standby.StandbyMessage.Entries;
import io.viewq.node.standby.StandbyMessage.Gone;
import io.viewq.node.standby.StandbyMessage.Held;
import io.viewq.node.standby.StandbyMessage.Needs;
import io.viewq.node.standby.StandbyMessage.Nothing;
import io.viewq.node.standby.StandbyMessage.Pull;
import io.viewq.node.standby.StandbyMessage.PullChunks;
import io.viewq.node.standby.StandbyMessage.Standing;
import io.viewq.node.standby.StandbyMessage.Survey;
import io.viewq.node.standby.StandbyMessage.Unanswered;
import io.viewq.node.standby.StandbyMessage.Withheld;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The format of {@link StandbyMessage}s. Bad input gives an {@link IllegalArgumentException}. */
final class StandbyCodec {
  /** The most that a request may ask for. An answer can exceed it by one entry or chunk. */
  static final int MAX_ASKED_BYTES = 4 << 20;

  /** The order is part of the format. */
  private enum Tag {
    PULL,
    ENTRIES,
    GONE,
    PULL_CHUNKS,
    CHUNKS,
    NEEDS,
    SURVEY,
    STANDING,
    NOTHING,
    GONE_WITH_SIZE,
    WITHHELD
  }

  private StandbyCodec() {}

  static byte[] encode(StandbyMessage message) {
    Encoder out = new Encoder(128);
    switch (message) {
      case Pull(int group, Mark after, int maxBytes) ->
          write(out.choice(Tag.PULL).number(group), after).number(maxBytes);
      case Entries(var entries, var goal, var digests, boolean isSequencer) -> {
        out.choice(Tag.ENTRIES).list(entries, Encoder::bytes);
        writeDigests(writeGoal(out, goal), digests).flag(isSequencer);
      }
      case Gone(long bytes) when bytes == 0 -> out.choice(Tag.GONE);
      case Gone(long bytes) -> out.choice(Tag.GONE_WITH_SIZE).number(bytes);
      case Withheld() -> out.choice(Tag.WITHHELD);
      case PullChunks(int group, long transfer, long firstChunk, int maxBytes) ->
          out.choice(Tag.PULL_CHUNKS)
              .number(group)
              .number(transfer)
              .number(firstChunk)
              .number(maxBytes);
      case Chunks(var snapshot, var goal, var chunks, boolean isLast) -> {
        optional(out.choice(Tag.CHUNKS), snapshot, it -> out.bytes(it.encode()));
        writeGoal(out, goal).list(chunks, Encoder::bytes).flag(isLast);
      }
      case Needs(String site, var indexes) ->
          byGroup(out.choice(Tag.NEEDS).text(site), indexes, out::number);
      case Survey(String site) -> out.choice(Tag.SURVEY).text(site);
      case Standing(boolean isPulling, int hindered, var copies) ->
          byGroup(
              out.choice(Tag.STANDING).flag(isPulling).number(hindered),
              copies,
              held -> writeDigests(writeGoal(write(out, held.end()), held.goal()), held.digests()));
      case Nothing(), Unanswered() -> out.choice(Tag.NOTHING);
    }
    return out.toArray();
  }

  static StandbyMessage decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    return in.end(
        switch (in.choice(Tag.values())) {
          case PULL -> new Pull(group(in), mark(in), in.upTo(MAX_ASKED_BYTES));
          case ENTRIES -> new Entries(in.list(Decoder::bytes), goal(in), digests(in), in.flag());
          case GONE -> new Gone(0);
          case GONE_WITH_SIZE -> new Gone(in.natural());
          case WITHHELD -> new Withheld();
          case PULL_CHUNKS ->
              new PullChunks(group(in), in.number(), in.natural(), in.upTo(MAX_ASKED_BYTES));
          case CHUNKS ->
              new Chunks(
                  optional(in, () -> Checkpoint.decode(in.bytes())),
                  goal(in),
                  in.list(Decoder::bytes),
                  in.flag());
          case NEEDS -> new Needs(in.text(), byGroup(in, in::natural));
          case SURVEY -> new Survey(in.text());
          case STANDING ->
              new Standing(
                  in.flag(),
                  in.upTo(Standing.UNFIT),
                  byGroup(in, () -> new Held(mark(in), goal(in), digests(in))));
          case NOTHING -> new Nothing();
        });
  }

  static Encoder write(Encoder out, Mark mark) {
    return out.epoch(mark.epoch()).number(mark.index());
  }

  static Mark mark(Decoder in) {
    return new Mark(in.epoch(), in.natural());
  }

  private static int group(Decoder in) {
    return in.upTo(Integer.MAX_VALUE);
  }

  private static Encoder writeGoal(Encoder out, Optional<Goal> goal) {
    return optional(out, goal, it -> out.number(it.index()).number(it.ageMillis()));
  }

  private static Optional<Goal> goal(Decoder in) {
    return optional(in, () -> new Goal(in.natural(), in.natural()));
  }

  private static Encoder writeDigests(Encoder out, Optional<Attestation> digests) {
    return optional(
        out, digests, it -> write(out, it.mark()).number(it.delivered()).number(it.results()));
  }

  private static Optional<Attestation> digests(Decoder in) {
    return optional(in, () -> new Attestation(mark(in), in.number(), in.number()));
  }

  private static <T> Encoder optional(Encoder out, Optional<T> value, Consumer<T> write) {
    out.flag(value.isPresent());
    value.ifPresent(write);
    return out;
  }

  private static <T> Optional<T> optional(Decoder in, Supplier<T> read) {
    return in.flag() ? Optional.of(read.get()) : Optional.empty();
  }

  private static <T> void byGroup(Encoder out, Map<Integer, T> values, Consumer<T> write) {
    out.number(values.size());
    values.forEach(
        (group, value) -> {
          out.number(group);
          write.accept(value);
        });
  }

  private static <T> Map<Integer, T> byGroup(Decoder in, Supplier<T> read) {
    Map<Integer, T> values = new TreeMap<>();
    in.list(_ -> Map.entry(group(in), read.get()))
        .forEach(it -> values.put(it.getKey(), it.getValue()));
    return values;
  }
}
