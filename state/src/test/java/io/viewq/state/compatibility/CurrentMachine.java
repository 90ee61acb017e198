package io.viewq.state.compatibility;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Changes;
import io.viewq.rows.Cursor;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.state.BackupRestore;
import io.viewq.state.DispatchConfig;
import io.viewq.state.LogMessage;
import io.viewq.state.LogReader;
import io.viewq.state.Ordered;
import io.viewq.state.Outcome;
import io.viewq.state.RequestTiming;
import io.viewq.state.StateMachine;
import io.viewq.state.sessions.Session;
import io.viewq.state.tasks.EntryLimits;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import io.viewq.state.zones.SurrenderedCapacity;
import io.viewq.state.zones.SurrenderedTask;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Today's state machine. Only this class and {@link ControlLog} know how to drive it. */
final class CurrentMachine implements Machine, StateMachine.Listener, ZoneSource {
  /** No key begins with so many of the highest byte. */
  private static final byte[] ABOVE_ALL_KEYS = {-1, -1, -1, -1, -1};

  private final LogVersion version;

  private Settings settings;
  private int group;
  private MemoryStore store;
  private StateMachine state;
  private Effects effects;

  /** Takes the version in which to send. */
  CurrentMachine(LogVersion version) {
    this.version = version;
  }

  @Override
  public void open(Settings settings, Tuning tuning, Image image) {
    this.settings = settings;
    group = image.group();
    store = new MemoryStore();
    store.write(
        Checkpoint.decode(image.checkpoint()),
        changes ->
            image
                .tables()
                .forEach(
                    (table, rows) ->
                        rows.forEach(
                            it -> changes.put(Table.valueOf(table), it.key(), it.value()))));
    DispatchConfig config =
        new DispatchConfig(
            CLUSTER_ID,
            group,
            settings.retryWindowMillis(),
            settings.keepFinishedMillis(),
            new EntryLimits(
                settings.lanesPerLock(), settings.lanesPerEntry(), settings.workPerZone()),
            tuning.cacheBytes(),
            tuning.overrunBytes(),
            tuning.hashSalt());
    state = new StateMachine(config, store, this);
    state.beginZones(this);
  }

  @Override
  public byte[] messageFor(byte[] request, boolean isProbe, Timing timing) {
    ValidRequest valid = check(request);
    return new LogMessage(
            isProbe ? LogMessage.Kind.PROBE : LogMessage.Kind.REQUEST,
            /* tag= */ 1,
            new RequestTiming(
                timing.askedMillis(),
                timing.expiresMillis(),
                timing.follows(),
                timing.wallOffsetMillis()),
            valid.fingerprint(),
            valid)
        .encode(version, state.checkNovelty(valid), new RowWriter());
  }

  @Override
  public Effects deliver(List<byte[]> messages, byte[] checkpointAfter) {
    effects =
        new Effects(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    state.advanceTo(Checkpoint.decode(checkpointAfter));
    long position = state.checkpoint().position() - messages.size();
    for (byte[] bytes : messages) {
      position++;
      Ordered message = new LogReader().read(ByteBuffer.wrap(bytes));
      effects
          .answers()
          .add(
              message == null
                  ? new Answer(Verdict.MALFORMED, new byte[0])
                  : answerOf(state.apply(message, position)));
    }
    if (state.forkIfDue(this) || state.needsWriteBack()) {
      state.writeBack();
    }
    return effects;
  }

  @Override
  public void deliverView(byte[] checkpointAfter) {
    state.advanceTo(Checkpoint.decode(checkpointAfter));
    state.apply(state.checkpoint().view().orElseThrow());
  }

  @Override
  public byte[] read(byte[] request, long nowMillis) {
    return EncodedEvents.toWire(state.replies().read(check(request).request(), nowMillis));
  }

  @Override
  public long digest() {
    return state.resultDigest().hash();
  }

  @Override
  public Image image() {
    state.writeBack();
    return imageOf(group, store);
  }

  /** See {@link Release#restore}. */
  Image restore(Checkpoint seed) {
    state.writeBack();
    MemoryStore copy = store.copy();
    BackupRestore.revive(copy, seed, ZoneSet.ALL, 0, settings.keepFinishedMillis());
    return imageOf(group, copy);
  }

  @Override
  public void ended(String session, long seq, Reply result) {
    effects.ended().add(new Ended(session, seq, result.toByteArray()));
  }

  @Override
  public void fork(int child, Checkpoint at, Consumer<Changes> childRows) {
    store.forkAt(at, childRows, made -> effects.children().add(imageOf(child, made)));
  }

  @Override
  public void forkBackup(int child, Checkpoint at, Consumer<Changes> childRows) {
    fork(child, at, childRows);
  }

  @Override
  public void saveCapacities(long position, Consumer<Consumer<SurrenderedCapacity>> capacities) {}

  @Override
  public void saveTasks(long position, TaskState state, Consumer<Consumer<SurrenderedTask>> tasks) {
    saveReplies(position, tasks);
  }

  @SuppressWarnings("MissingOverride") // It is also compiled against 0.5.0, which lacks it.
  public void saveReplies(long position, Consumer<Consumer<SurrenderedTask>> tasks) {
    tasks.accept(
        task ->
            effects
                .surrendered()
                .add(task.info().toBuilder().setZone(task.zone()).build().toByteArray()));
  }

  @Override
  public ZoneSet first() {
    return ZoneSet.ALL;
  }

  @Override
  public ZoneSet wanted() {
    return ZoneSet.ALL;
  }

  @Override
  public long ask() {
    return 0;
  }

  @Override
  public boolean isAnswered(long ticket) {
    return true;
  }

  @Override
  public void report(String site, ZoneHandover cession, long lastNumber) {}

  @Override
  public void owned(long position, ZoneSet share) {}

  @Override
  public void decided(Session session, long seq) {}

  @Override
  public void superseded(String session) {}

  @Override
  public void mayHaveWork(String zone, String queue) {}

  private static Answer answerOf(Outcome outcome) {
    Verdict verdict =
        switch (outcome) {
          case Outcome.Deferred _ -> Verdict.DEFERRED;
          case Outcome.Expired _ -> Verdict.EXPIRED;
          case Outcome.Running running -> running.isFirst() ? Verdict.BEGUN : Verdict.RUNNING;
          case Outcome.RequeuesUsedUp _ -> Verdict.REQUEUES_USED_UP;
          default -> Verdict.DONE;
        };
    Reply reply = outcome.reply();
    return new Answer(verdict, reply == null ? new byte[0] : reply.toByteArray());
  }

  private static ValidRequest check(byte[] request) {
    try {
      return ValidRequest.of(Request.parseFrom(request));
    } catch (InvalidProtocolBufferException | InvalidRequestException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static Image imageOf(int group, Store store) {
    Map<String, List<Row>> tables = new TreeMap<>();
    for (Table table : Table.values()) {
      try (Cursor cursor = store.scan(table, new byte[0], ABOVE_ALL_KEYS)) {
        while (cursor.next()) {
          tables
              .computeIfAbsent(table.name(), _ -> new ArrayList<>())
              .add(new Row(cursor.key(), cursor.value()));
        }
      }
    }
    return new Image(group, store.checkpoint().encode(), tables);
  }
}
