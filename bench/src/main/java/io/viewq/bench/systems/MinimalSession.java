package io.viewq.bench.systems;

import io.viewq.bench.load.Payloads;
import io.viewq.bench.load.Queues.Session;
import java.nio.ByteBuffer;

/** A client of the minimal queues that this module builds on JGroups and on Aeron. */
final class MinimalSession implements Session {
  static final byte ENQUEUE = 0;
  static final byte CLAIM = 1;
  static final byte COMPLETE = 2;

  interface Transport {
    /** Returns the reply's body. An id has the session's number above a sequence number. */
    byte[] call(long id, byte verb, byte[] body) throws Exception;
  }

  private final Transport transport;
  private long nextId;
  private long claimed;

  MinimalSession(int number, Transport transport) {
    this.transport = transport;
    nextId = (long) number << Integer.SIZE;
  }

  @Override
  public void enqueue(long task) throws Exception {
    transport.call(nextId++, ENQUEUE, Payloads.of(task));
  }

  @Override
  public long claim() throws Exception {
    byte[] task = transport.call(nextId++, CLAIM, new byte[0]);
    claimed = task.length == 0 ? NO_TASK : Payloads.taskOf(task);
    return claimed;
  }

  @Override
  public void complete() throws Exception {
    transport.call(nextId++, COMPLETE, ByteBuffer.allocate(Long.BYTES).putLong(claimed).array());
  }
}
