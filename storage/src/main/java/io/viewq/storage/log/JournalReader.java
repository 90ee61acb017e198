package io.viewq.storage.log;

import io.viewq.group.Invariant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Reads one group's synced entries, while they may be discarded, moved or trimmed. */
final class JournalReader {
  private static final int REPLAY_STEP_BYTES = 1 << 20;

  /** A read under way, whose end falls as entries are discarded. */
  private static final class Request {
    final long fromIndex;
    final long maxBytes;
    final Consumer<List<byte[]>> done;
    long toIndex;

    Request(long fromIndex, long toIndex, long maxBytes, Consumer<List<byte[]>> done) {
      this.fromIndex = fromIndex;
      this.toIndex = toIndex;
      this.maxBytes = maxBytes;
      this.done = done;
    }
  }

  private final GroupIndex index;
  private final LogHost host;
  private final List<Request> requests = new ArrayList<>();

  JournalReader(GroupIndex index, LogHost host) {
    this.index = index;
    this.host = host;
  }

  /** Calls back later, on the ordering thread, with nothing if the first entry is gone by then. */
  void read(long fromIndex, long toIndex, long maxBytes, Consumer<List<byte[]>> done) {
    Request request = new Request(fromIndex, toIndex, maxBytes, done);
    requests.add(request);
    start(request);
  }

  /** Keeps the entries from that index on out of the reads that are under way. */
  void discarded(long fromIndex) {
    requests.forEach(request -> request.toIndex = Math.min(request.toIndex, fromIndex - 1));
  }

  /** Ends the reads that are under way, without calling back. */
  void cancelAll() {
    discarded(1);
    requests.clear();
  }

  private void start(Request request) {
    if (request.fromIndex < index.firstIndex() || request.fromIndex > request.toIndex) {
      host.ordering().execute(() -> finish(request, List.of()));
      return;
    }
    EntryRead read = EntryRead.plan(index, request.fromIndex, request.toIndex, request.maxBytes);
    host.reader().execute(() -> carryOut(request, read));
  }

  private void carryOut(Request request, EntryRead read) {
    try {
      List<byte[]> entries = read.run();
      host.ordering().execute(() -> finish(request, entries));
    } catch (IOException e) {
      host.ordering().execute(() -> failed(request, read, e));
    }
  }

  private void finish(Request request, List<byte[]> entries) {
    if (!requests.remove(request)) {
      return;
    }
    int current = Math.clamp(request.toIndex - request.fromIndex + 1, 0, entries.size());
    request.done.accept(entries.subList(0, current));
  }

  /** A segment that was trimmed under the read has been closed or recycled, which is no damage. */
  private void failed(Request request, EntryRead read, IOException failure) {
    if (read.spans().getFirst().segment().isTrimmed()) {
      start(request);
    } else {
      host.failed().accept(failure);
    }
  }

  /** Reads on the caller's thread, a step at a time. */
  Iterator<byte[]> replay(long fromIndex) {
    return new Iterator<>() {
      private long nextIndex = fromIndex;
      private Iterator<byte[]> step = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        return nextIndex <= index.lastIndex();
      }

      @Override
      public byte[] next() {
        if (!step.hasNext() && hasNext()) {
          step = readNow(nextIndex).iterator();
        }
        nextIndex++;
        return step.next();
      }
    };
  }

  private List<byte[]> readNow(long fromIndex) {
    Invariant.check(fromIndex >= index.firstIndex(), "entry %s has been trimmed", fromIndex);
    try {
      return EntryRead.plan(index, fromIndex, index.lastIndex(), REPLAY_STEP_BYTES).run();
    } catch (IOException e) {
      host.failed().accept(e);
      throw new UncheckedIOException(e);
    }
  }
}
