package io.viewq.state.sessions;

import com.google.protobuf.ByteString;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.RowWriter;
import io.viewq.rows.WatchedStore;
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
    return table.open(ZONE, request.build(), ++position, nowMillis);
  }

  String open(String worker) {
    return open(OpenSession.newBuilder().setWorker(worker)).session();
  }

  OperationVerdict check(String session, long seq) {
    return table.check(ZONE, session, seq, nowMillis);
  }

  /** Decides a free SEQ, with the SEQ as its fingerprint. */
  void decide(String session, long seq, Reply reply) {
    table.remember(
        ((OperationVerdict.Undecided) check(session, seq)).session(),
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
