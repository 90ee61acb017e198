package io.viewq.node.standby;

import io.viewq.group.NodeId;
import io.viewq.loop.Scheduler;
import io.viewq.node.peer.BadFrameException;
import io.viewq.node.peer.RelayLinks;
import io.viewq.node.peer.RelayLinks.End;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests and their answers on the standby links. It works on its own thread, so that
 * compression and bulk delay no group, and is called and calls back on the ordering thread.
 *
 * <p>A frame is the call's number, a rate in bytes a second, and a message. A rate above 0 marks a
 * call across an uplink, whose answer is compressed and paced.
 */
final class StandbyCalls {
  /**
   * Groups are spread over this many connections to a node. A lost packet then holds up one group,
   * and a kernel without BBR, which takes each loss for congestion, still fills the uplink.
   */
  private static final int LANES = 16;

  private static final int HEAD_BYTES = 2 * Long.BYTES;
  private static final int CHECK_MILLIS = 250;

  /** An answer may take this long to begin. One that is arriving takes as long as it needs. */
  private static final int PATIENCE_MILLIS = 4_000;

  private static final int IDLE_MILLIS = 20_000;

  /**
   * BBR would take the rate of answers shorter than this for the uplink's, and spread each over
   * several round trips. On a crowded uplink the answers grow, and BBR then keeps what it measures.
   */
  private static final int SHORT_ANSWER_MILLIS = 125;

  /** An answer, with its size before compression and on the link. */
  record Answered(StandbyMessage answer, int plainBytes, int linkBytes) {
    static final Answered NEVER = new Answered(new StandbyMessage.Unanswered(), 0, 0);
  }

  /** Answers other nodes' requests. It may leave one unanswered. */
  interface Answerer {
    void answer(StandbyMessage request, Consumer<StandbyMessage> answer);
  }

  private record Way(NodeId peer, int lane) {}

  private static final class OpenCall {
    final long number;
    final long bytesPerSecond;
    final StandbyMessage request;
    final Consumer<Answered> done;
    int waitedMillis;

    OpenCall(long number, long bytesPerSecond, StandbyMessage request, Consumer<Answered> done) {
      this.number = number;
      this.bytesPerSecond = bytesPerSecond;
      this.request = request;
      this.done = done;
    }
  }

  private final RelayLinks links;
  private final Scheduler loop;
  private final Executor ordering;
  private final Map<Way, Dialled> dialled = new HashMap<>();
  private long lastNumber;

  StandbyCalls(StandbyMeans means, Executor ordering, Answerer answerer) {
    this.links = means.links();
    this.loop = means.loop();
    this.ordering = ordering;
    links.acceptWith(() -> new Accepted(answerer));
  }

  /** Asks a node of this site. It calls back once. */
  void call(NodeId peer, StandbyMessage request, Consumer<Answered> done) {
    callAcrossUplink(peer, /* group= */ 0, /* bytesPerSecond= */ 0, request, done);
  }

  /** Asks a node of another site, which is to send the answer at that rate. */
  void callAcrossUplink(
      NodeId peer,
      int group,
      long bytesPerSecond,
      StandbyMessage request,
      Consumer<Answered> done) {
    OpenCall call = new OpenCall(++lastNumber, bytesPerSecond, request, done);
    Way way = new Way(peer, group % LANES);
    loop.execute(() -> dialled.computeIfAbsent(way, Dialled::new).add(call));
  }

  private static ByteBuffer head(long number, long bytesPerSecond) {
    return ByteBuffer.allocate(HEAD_BYTES).putLong(number).putLong(bytesPerSecond).flip();
  }

  private record Frame(long number, long bytesPerSecond, ByteBuffer body) {
    static Frame of(ByteBuffer frame) {
      if (frame.remaining() < HEAD_BYTES) {
        throw new BadFrameException("a standby's frame is too short");
      }
      return new Frame(frame.getLong(), frame.getLong(), frame);
    }

    Answered read(boolean isPacked) {
      byte[] bytes = new byte[body.remaining()];
      body.get(bytes);
      try {
        byte[] plain = isPacked ? Deflated.unpack(bytes) : bytes;
        return new Answered(StandbyCodec.decode(plain), plain.length, bytes.length);
      } catch (IllegalArgumentException e) {
        throw new BadFrameException("a standby's frame is malformed: " + e.getMessage(), e);
      }
    }
  }

  private final class Dialled implements RelayLinks.Dialler {
    private final Way way;

    /** Each caller waits for its answer, which bounds them. */
    private final Map<Long, OpenCall> calls = new LinkedHashMap<>();

    private @Nullable End end;
    private int idleMillis;
    private boolean isOver;

    Dialled(Way way) {
      this.way = way;
      links.dial(way.peer(), this);
      loop.repeatWhile(CHECK_MILLIS, this::check);
    }

    void add(OpenCall call) {
      calls.put(call.number, call);
      idleMillis = 0;
      if (end != null) {
        send(end, call);
      }
    }

    private static void send(End end, OpenCall call) {
      end.send(head(call.number, call.bytesPerSecond), StandbyCodec.encode(call.request));
    }

    private boolean check() {
      if (end != null && !end.isAmidFrame()) {
        calls.values().forEach(call -> call.waitedMillis += CHECK_MILLIS);
        idleMillis += calls.isEmpty() ? CHECK_MILLIS : 0;
        // After a cut, a new connection is quicker than TCP's back-off.
        if (idleMillis > IDLE_MILLIS
            || calls.values().stream().anyMatch(call -> call.waitedMillis > PATIENCE_MILLIS)) {
          end.abort();
          failed();
        }
      }
      return !isOver;
    }

    private void finish(long number, Answered answered) {
      OpenCall call = calls.remove(number);
      if (call != null) {
        ordering.execute(() -> call.done.accept(answered));
      }
    }

    @Override
    public void connected(End opened) {
      end = opened;
      calls.values().forEach(call -> send(opened, call));
    }

    @Override
    public void received(End from, ByteBuffer bytes) {
      Frame frame = Frame.of(bytes);
      finish(frame.number(), frame.read(frame.bytesPerSecond() > 0));
    }

    @Override
    public boolean mayRest() {
      return calls.isEmpty();
    }

    @Override
    public void closed(End closed) {
      failed();
    }

    @Override
    public void failed() {
      isOver = true;
      end = null;
      dialled.remove(way, this);
      List.copyOf(calls.keySet()).forEach(number -> finish(number, Answered.NEVER));
    }
  }

  private final class Accepted implements RelayLinks.Listener {
    private final Answerer answerer;

    Accepted(Answerer answerer) {
      this.answerer = answerer;
    }

    @Override
    public void received(End from, ByteBuffer bytes) {
      Frame frame = Frame.of(bytes);
      StandbyMessage request = frame.read(/* isPacked= */ false).answer();
      long number = frame.number();
      long rate = frame.bytesPerSecond();
      ordering.execute(
          () -> answerer.answer(request, it -> loop.execute(() -> send(from, number, rate, it))));
    }

    private void send(End to, long number, long bytesPerSecond, StandbyMessage answer) {
      byte[] body = StandbyCodec.encode(answer);
      if (bytesPerSecond > 0) {
        body = Deflated.pack(body);
        to.pace(bytesPerSecond, body.length < bytesPerSecond * SHORT_ANSWER_MILLIS / 1_000);
      }
      to.send(head(number, bytesPerSecond), body);
    }

    /** The caller's patience is shorter than the silence that would close the link. */
    @Override
    public boolean mayRest() {
      return true;
    }

    @Override
    public void closed(End end) {}
  }
}
