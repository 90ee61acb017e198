package io.viewq.dispatch.sessions;

import com.google.protobuf.ByteString;
import io.viewq.dispatch.WatchedStore;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.dispatch.tasks.LogVersion;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import java.util.List;

/** A session table with its store and its clock. */
final class StoredTable {
  static final String ZONE = "freezer";

  final WatchedStore store = new WatchedStore();
  SessionTable table;
  long nowMillis;

  private final long windowMillis;
  private long position;

  StoredTable(long windowMillis, long cacheBytes) {
    this.windowMillis = windowMillis;
    this.table = new SessionTable(store, "s", windowMillis, cacheBytes);
  }

  Opened open(OpenSession.Builder request) {
    return table.open(ZONE, request.build(), LogVersion.CURRENT, ++position, nowMillis);
  }

  String open(String worker) {
    return open(OpenSession.newBuilder().setWorker(worker)).session();
  }

  Verdict check(String session, long seq) {
    return table.check(ZONE, session, seq, nowMillis);
  }

  /** Decides a free SEQ, with the SEQ as its fingerprint. */
  void decide(String session, long seq, Reply reply) {
    table.remember(
        ((Verdict.Undecided) check(session, seq)).session(),
        seq,
        seq,
        writerWith(reply.toByteString()),
        nowMillis);
  }

  static RowWriter writerWith(ByteString result) {
    return new RowWriter().raw(result.toByteArray(), 0, result.size());
  }

  void writeBack() {
    table.sweep(nowMillis);
    Checkpoint checkpoint = new Checkpoint(position, position, nowMillis, 0, List.of());
    store.write(checkpoint, changes -> table.writeBack(changes, nowMillis));
  }

  void reload(long cacheBytes) {
    writeBack();
    table = new SessionTable(store, "s", windowMillis, cacheBytes);
  }
}
