package io.viewq.group.message;

import static java.util.Objects.requireNonNullElse;

import io.viewq.group.Checkpoint;
import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import io.viewq.group.log.Bundle;
import io.viewq.group.log.Entry;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Message.Abridged;
import io.viewq.group.message.Message.Ack;
import io.viewq.group.message.Message.Append;
import io.viewq.group.message.Message.Attestation;
import io.viewq.group.message.Message.BarrierReply;
import io.viewq.group.message.Message.BarrierRequest;
import io.viewq.group.message.Message.Chunk;
import io.viewq.group.message.Message.ChunkRequest;
import io.viewq.group.message.Message.Fetch;
import io.viewq.group.message.Message.Fetched;
import io.viewq.group.message.Message.Handover;
import io.viewq.group.message.Message.Mismatch;
import io.viewq.group.message.Message.NeedsSnapshot;
import io.viewq.group.message.Message.Preloaded;
import io.viewq.group.message.Message.Probe;
import io.viewq.group.message.Message.Promise;
import io.viewq.group.message.Message.Slice;
import io.viewq.group.message.Message.SliceAck;
import io.viewq.group.message.Message.Submit;
import io.viewq.group.message.Message.Superseded;
import io.viewq.group.message.Message.Wedge;
import io.viewq.group.message.ReplicaReport.Reading;
import java.nio.ByteBuffer;
import java.util.List;

/** The wire format of {@link Message}: a version, a kind, then the record's fields in order. */
final class MessageCodec {
  private static final int VERSION = 4;

  /** The order is part of the wire format. */
  private enum Kind {
    SUBMIT,
    APPEND,
    ACK,
    MISMATCH,
    BARRIER_REQUEST,
    BARRIER_REPLY,
    PROBE,
    HANDOVER,
    WEDGE,
    PROMISE,
    SUPERSEDED,
    FETCH,
    FETCHED,
    NEEDS_SNAPSHOT,
    CHUNK_REQUEST,
    CHUNK,
    ATTESTATION,
    SLICE,
    SLICE_ACK,
    PRELOADED,
    ABRIDGED
  }

  private static final Kind[] KINDS = Kind.values();
  private static final ReplicaTrust[] STANDINGS = ReplicaTrust.values();

  private MessageCodec() {}

  static Encoder encode(Message message, Encoder out) {
    out.number(VERSION);
    switch (message) {
      case Submit m -> {
        out.choice(Kind.SUBMIT).epoch(m.epoch()).number(m.viewId()).number(m.inherited());
        m.bundle().writeTo(out);
      }
      case Append m -> {
        write(out.choice(Kind.APPEND).epoch(m.epoch()).number(m.round()), m.previous());
        write(out, m.entries()).number(m.stableIndex()).number(m.wantedIndex());
        write(out.number(m.sparedIndex()), m.times());
      }
      case Ack m -> write(out.choice(Kind.ACK), m);
      case Mismatch m ->
          write(write(out.choice(Kind.MISMATCH), m.ack()), m.log()).number(m.snapshotIndex());
      case BarrierRequest m -> out.choice(Kind.BARRIER_REQUEST).number(m.id());
      case BarrierReply m -> out.choice(Kind.BARRIER_REPLY).number(m.id()).number(m.index());
      case Attestation m ->
          write(out.choice(Kind.ATTESTATION), m.mark()).number(m.delivered()).number(m.results());
      case Probe m ->
          write(out.choice(Kind.PROBE), m.report()).flag(m.lacksSequencer()).flag(m.asks());
      case Handover m ->
          out.choice(Kind.HANDOVER).epoch(m.epoch()).text(m.reason()).flag(m.mayDecline());
      case Wedge m -> out.choice(Kind.WEDGE).epoch(m.epoch()).number(m.asking());
      case Promise m -> write(out.choice(Kind.PROMISE).number(m.asking()), m.report());
      case Superseded m -> out.choice(Kind.SUPERSEDED).epoch(m.promised());
      case Fetch m -> write(write(out.choice(Kind.FETCH).epoch(m.epoch()), m.end()), m.log());
      case Fetched m ->
          write(write(out.choice(Kind.FETCHED).epoch(m.epoch()), m.previous()), m.entries());
      case NeedsSnapshot m ->
          out.choice(Kind.NEEDS_SNAPSHOT)
              .epoch(m.epoch())
              .number(m.lastIndex())
              .list(m.donors(), Encoder::node);
      case ChunkRequest m -> out.choice(Kind.CHUNK_REQUEST).number(m.transfer()).number(m.chunk());
      case Slice m -> {
        out.choice(Kind.SLICE).number(m.serial()).number(m.id()).number(m.totalBytes());
        out.number(m.offset()).bytes(m.bytes());
      }
      case SliceAck m ->
          out.choice(Kind.SLICE_ACK)
              .number(m.serial())
              .number(m.id())
              .number(m.heldBytes())
              .number(m.readMillis())
              .number(m.lateMillis());
      case Preloaded m -> out.choice(Kind.PRELOADED).number(m.id()).list(m.others(), Encoder::node);
      case Abridged m ->
          out.choice(Kind.ABRIDGED).list(m.pieces(), Encoder::bytes).list(m.ids(), Encoder::number);
      case Chunk(long transfer, long snapshot, long chunk, byte[] bytes) -> {
        out.choice(Kind.CHUNK).number(transfer).number(snapshot).number(chunk).flag(bytes != null);
        if (bytes != null) {
          out.bytes(bytes);
        }
      }
    }
    return out;
  }

  static Message decode(ByteBuffer bytes) {
    Decoder in = new Decoder(bytes).version(VERSION, "a group message");
    return in.end(
        switch (in.choice(KINDS)) {
          case SUBMIT -> new Submit(in.epoch(), in.number(), in.number(), submittedBundle(in));
          case APPEND ->
              new Append(
                  in.epoch(),
                  in.number(),
                  mark(in),
                  entries(in),
                  in.number(),
                  in.number(),
                  in.number(),
                  times(in));
          case ACK -> ack(in);
          case MISMATCH -> new Mismatch(ack(in), outline(in), in.natural());
          case BARRIER_REQUEST -> new BarrierRequest(in.number());
          case BARRIER_REPLY -> new BarrierReply(in.number(), in.natural());
          case ATTESTATION -> new Attestation(mark(in), in.number(), in.number());
          case PROBE -> new Probe(report(in), in.flag(), in.flag());
          case HANDOVER -> new Handover(in.epoch(), in.text(), in.flag());
          case WEDGE -> new Wedge(in.epoch(), in.upTo(2));
          case PROMISE -> new Promise(in.upTo(2), report(in));
          case SUPERSEDED -> new Superseded(in.epoch());
          case FETCH -> new Fetch(in.epoch(), mark(in), outline(in));
          case FETCHED -> new Fetched(in.epoch(), mark(in), entries(in));
          case NEEDS_SNAPSHOT ->
              new NeedsSnapshot(in.epoch(), in.natural(), in.list(Decoder::node));
          case CHUNK_REQUEST -> new ChunkRequest(in.number(), in.natural());
          case CHUNK -> chunk(in);
          case SLICE -> slice(in);
          case SLICE_ACK ->
              new SliceAck(
                  in.natural(), in.number(), in.upTo(Message.MAX_BYTES), in.number(), in.natural());
          case PRELOADED -> new Preloaded(in.number(), in.list(Decoder::node));
          case ABRIDGED -> abridged(in);
        });
  }

  private static Slice slice(Decoder in) {
    Slice slice =
        new Slice(
            in.natural(),
            in.number(),
            in.upTo(Message.MAX_BYTES),
            in.upTo(Message.MAX_BYTES),
            ownBytes(in));
    int bytes = slice.bytes().remaining();
    Decoder.require(
        bytes > 0 && bytes <= slice.totalBytes() - slice.offset(), "a slice does not fit");
    return slice;
  }

  private static Abridged abridged(Decoder in) {
    Abridged abridged = new Abridged(in.list(MessageCodec::ownBytes), in.list(Decoder::number));
    Decoder.require(abridged.pieces().size() == abridged.ids().size() + 1, "a piece is missing");
    return abridged;
  }

  private static ByteBuffer ownBytes(Decoder in) {
    return ByteBuffer.wrap(in.bytes());
  }

  /** A bundle is checked here, once, so that no replica can fail on it at delivery. */
  private static Bundle submittedBundle(Decoder in) {
    Bundle bundle = new Bundle(in.node(), in.number(), in.number(), ownBytes(in));
    Decoder.require(!bundle.messages().isEmpty(), "a bundle is empty");
    return bundle;
  }

  private static Chunk chunk(Decoder in) {
    Chunk chunk = new Chunk(in.number(), in.number(), in.natural(), in.flag() ? in.bytes() : null);
    if (chunk.chunk() == 0) {
      var _ = Checkpoint.decode(requireNonNullElse(chunk.bytes(), new byte[0]));
    }
    return chunk;
  }

  private static Encoder write(Encoder out, Mark mark) {
    return out.epoch(mark.epoch()).number(mark.index());
  }

  private static Mark mark(Decoder in) {
    return new Mark(in.epoch(), in.natural());
  }

  private static Encoder write(Encoder out, List<Entry> entries) {
    return out.list(entries, (list, entry) -> list.bytes(entry.bytes()));
  }

  private static List<Entry> entries(Decoder in) {
    return in.list(list -> Entry.decode(list.bytes()));
  }

  private static Encoder write(Encoder out, Ack ack) {
    out.epoch(ack.epoch()).number(ack.round()).incarnation(ack.incarnation());
    return out.choice(ack.standing()).number(ack.match()).number(ack.reach());
  }

  private static Ack ack(Decoder in) {
    return new Ack(
        in.epoch(),
        in.number(),
        in.incarnation(),
        in.choice(STANDINGS),
        in.natural(),
        in.upTo(Integer.MAX_VALUE));
  }

  private static Encoder write(Encoder out, LogOutline log) {
    out.number(log.floor()).number(log.stable()).number(log.last());
    return out.list(log.views(), Encoder::view);
  }

  private static LogOutline outline(Decoder in) {
    LogOutline log =
        new LogOutline(in.natural(), in.natural(), in.natural(), in.list(Decoder::view));
    Decoder.require(
        Math.max(log.floor(), log.stable()) <= log.last(), "a log ends before its stable part");
    return log;
  }

  private static Encoder write(Encoder out, SequencerTimes times) {
    out.number(times.timeMillis()).number(times.downtimeMillis());
    return out.number(times.servedAtMillis());
  }

  private static SequencerTimes times(Decoder in) {
    return new SequencerTimes(in.number(), in.number(), in.number());
  }

  private static Encoder write(Encoder out, ReplicaReport report) {
    out.incarnation(report.incarnation()).choice(report.standing()).epoch(report.promised());
    write(out.flag(report.willing()), report.log()).number(report.deliveredMillis());
    out.lineup(report.recorded());
    out.flag(report.knownFounded()).epoch(report.time().epoch()).number(report.time().timeMillis());
    out.epoch(report.elapsed().epoch()).number(report.elapsed().timeMillis());
    return out.number(report.servedAtMillis());
  }

  private static ReplicaReport report(Decoder in) {
    return new ReplicaReport(
        in.incarnation(),
        in.choice(STANDINGS),
        in.epoch(),
        in.flag(),
        outline(in),
        in.number(),
        in.lineup(),
        in.flag(),
        new Reading(in.epoch(), in.number()),
        new Reading(in.epoch(), in.number()),
        in.number());
  }
}
