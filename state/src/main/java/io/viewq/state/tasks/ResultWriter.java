package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.RowWriter;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Writes a write's result in the form of a {@link StoredResult}, while the write is applied. Every
 * replica stores the result and only one answers with it, so no reply is built here.
 */
public final class ResultWriter implements Grants {
  // The replies of the verbs that change one task, by the number of its state.
  private static final ByteString[] CHANGED = changedReplies(it -> it);
  private static final ByteString[] CHANGED_TO_GO_ON =
      changedReplies(it -> it.setCancelRequested(false));
  private static final ByteString[] CHANGED_TO_CANCEL =
      changedReplies(it -> it.setCancelRequested(true));

  private static final int FIRST_GRANTS = 4;

  private final RowWriter out = new RowWriter();

  /** Where the kind is, which follows the position. */
  private int kindAt;

  private long runningNumber;
  private boolean isEmptyClaim;

  // These are about the grants so far.
  private int countAt;
  private int grants;
  private boolean needsExtendedForm;

  /** Where each grant's byte of bits is, for as long as none needs the extended form. */
  private int[] bitsAt = new int[FIRST_GRANTS];

  /** Begins the result of the write at that position. */
  public ResultWriter begin(long position) {
    out.clear();
    kindAt = out.unsigned(position).size();
    runningNumber = 0;
    isEmptyClaim = false;
    return this;
  }

  /** Returns the writer that has the result. */
  public RowWriter bytes() {
    return out;
  }

  /** Whether it is that of a claim that found no task. */
  public boolean isEmptyClaim() {
    return isEmptyClaim;
  }

  /** Returns the number of the {@link BulkOperation} that goes on in later entries, or 0. */
  public long runningNumber() {
    return runningNumber;
  }

  void running(long number) {
    runningNumber = number;
  }

  /** Makes this reply the result, in place of any that has been begun. */
  public ResultWriter other(Reply reply) {
    other(reply.toByteString());
    return this;
  }

  private void other(ByteString reply) {
    out.truncate(kindAt).unsigned(StoredResult.OTHER).bytes(reply);
  }

  void changed(TaskState state) {
    other(CHANGED[state.getNumber()]);
  }

  void changed(TaskState state, boolean isCancelRequested) {
    other((isCancelRequested ? CHANGED_TO_CANCEL : CHANGED_TO_GO_ON)[state.getNumber()]);
  }

  /** Begins that of an enqueue. Each task then is {@link #created} or {@link #existing}. */
  void beginEnqueued(int tasks) {
    out.unsigned(StoredResult.ADDED).unsigned(tasks);
  }

  void created(Key task) {
    task.copySecondText(out).unsigned(StoredResult.CREATED);
  }

  void existing(Key task, TaskState state, boolean isConflict) {
    int bits = state.getNumber() << StoredResult.STATE_SHIFT;
    task.copySecondText(out).unsigned(isConflict ? bits | StoredResult.CONFLICT : bits);
  }

  /** Writes that of a completion that asked for no further task. */
  void completed() {
    out.unsigned(StoredResult.FINISHED).flag(false);
  }

  /** Begins that of a claim. Its grants follow, and then {@link #endGrants}. */
  void beginClaimed() {
    out.unsigned(StoredResult.CLAIMED);
    isEmptyClaim = true;
    beginGrants();
  }

  /** The same for a completion that asked for further tasks. */
  void beginCompletedWithNext() {
    out.unsigned(StoredResult.FINISHED).flag(true);
    beginGrants();
  }

  private void beginGrants() {
    countAt = out.size();
    out.unsigned(0);
    grants = 0;
    needsExtendedForm = false;
  }

  @Override
  public void add(Task task, ByteString payload, long token, long leaseMillis) {
    task.key
        .copySecondText(out)
        .name(task.queue)
        .bytes(payload)
        .signed(task.priority)
        .unsigned(task.attempt)
        .unsigned(token)
        .unsigned(leaseMillis)
        .optionalName(task.lock);
    int bits =
        (task.enqueuedAtMillis != 0 ? StoredResult.HAS_ENQUEUED_AT : 0)
            | (task.tag != null ? StoredResult.HAS_TAG : 0)
            | (task.locks != null ? StoredResult.HAS_LOCKS : 0);
    needsExtendedForm |= bits != 0;
    if (!needsExtendedForm) {
      bitsAt = grants < bitsAt.length ? bitsAt : Arrays.copyOf(bitsAt, 2 * grants);
      bitsAt[grants] = out.size();
    }
    out.unsigned(bits);
    if (task.enqueuedAtMillis != 0) {
      out.unsigned(task.enqueuedAtMillis);
    }
    if (task.tag != null) {
      out.name(task.tag);
    }
    if (task.locks != null) {
      out.unsigned(task.locks.names.size());
      task.locks.names.forEach(out::name);
    }
    grants++;
    isEmptyClaim = false;
  }

  /** Tasks from before release 0.3.0 keep the plain form, since results are hashed. */
  void endGrants() {
    if (needsExtendedForm) {
      out.array()[kindAt] |= StoredResult.EXTENDED;
    } else if (grants > 0) {
      dropBits();
    }
    out.fillIn(countAt, grants);
  }

  private void dropBits() {
    byte[] bytes = out.array();
    for (int i = 0; i < grants; i++) {
      int from = bitsAt[i] + 1;
      int to = i + 1 < grants ? bitsAt[i + 1] : out.size();
      System.arraycopy(bytes, from, bytes, from - i - 1, to - from);
    }
    out.truncate(out.size() - grants);
  }

  private static ByteString[] changedReplies(UnaryOperator<Changed.Builder> details) {
    int states = TaskState.values().length - 1; // Less the one that stands for unknown numbers.
    return IntStream.range(0, states)
        .mapToObj(state -> details.apply(Changed.newBuilder().setStateValue(state)))
        .map(changed -> Reply.newBuilder().setChanged(changed).build().toByteString())
        .toArray(ByteString[]::new);
  }
}
