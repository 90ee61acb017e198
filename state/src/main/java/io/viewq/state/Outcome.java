package io.viewq.state;

import io.viewq.protocol.wire.Reply;
import io.viewq.rows.RowWriter;
import io.viewq.state.tasks.StoredResult;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a delivered message came to. Only its sender asks, so only its sender pays for the reply.
 */
public interface Outcome {
  /** That of a timer, of a lease notice, and of a probe that found no task. */
  Outcome NONE = () -> null;

  /** That of a write that has just been applied. The next message overwrites its bytes. */
  final class Applied implements Outcome {
    private final byte[] bytes;
    private final int size;

    Applied(RowWriter result) {
      bytes = result.array();
      size = result.size();
    }

    @Override
    public byte[] stored() {
      return Arrays.copyOf(bytes, size);
    }

    public int storedBytes() {
      return size;
    }

    @Override
    public Reply reply() {
      return StoredResult.decode(stored());
    }
  }

  /** That of a timer that has requeued as many tasks as it was allowed to. */
  record RequeuesUsedUp() implements Outcome {
    @Override
    public @Nullable Reply reply() {
      return null;
    }
  }

  /**
   * That of an operation for which its entry had no room, or whose turn has not come. It is
   * undecided, and is sent again.
   */
  record Deferred() implements Outcome {
    @Override
    public @Nullable Reply reply() {
      return null;
    }
  }

  /**
   * That of any copy of an operation that has begun and not ended, and of its {@code resolve}.
   *
   * @param isFirst whether this copy began it
   */
  record Running(String session, long seq, boolean isFirst) implements Outcome {
    @Override
    public @Nullable Reply reply() {
      return null;
    }
  }

  /**
   * That of a copy that was ordered after it had {@linkplain RequestTiming expired}, and did
   * nothing.
   */
  record Expired() implements Outcome {
    @Override
    public @Nullable Reply reply() {
      return null;
    }
  }

  /**
   * One whose reply only reads the state, and so may be built later as well. A small message can
   * call for megabytes of such a reply, and one entry for thousands of them.
   */
  record Lookup(Supplier<Reply> answer) implements Outcome {
    @Override
    public Reply reply() {
      return answer.get();
    }
  }

  /** Builds the reply from the state as it is, so call it before the next message is applied. */
  @Nullable Reply reply();

  /**
   * Returns a copy of the {@link StoredResult} of a write that has just been applied, and otherwise
   * null. Call it before the next message is applied.
   */
  default byte @Nullable [] stored() {
    return null;
  }
}
