package io.viewq.state.tasks;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.hashing.JsonMeaning;
import io.viewq.state.tasks.SurveyPart.Note;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rule, from level 3, for an enqueue that repeats an id: is the task that has the id the work
 * that was asked for? Every field of a new task is judged here, in one of three ways.
 *
 * <ul>
 *   <li>One that rows keep even after the task has finished is compared in {@link #differs}.
 *   <li>One that they drop goes into the <em>digest</em>. That is stored, so a field that is
 *       introduced later must add nothing to it while it is absent.
 *   <li>A wait may have been partly served, so a repeat may ask for less of it, but not for more.
 * </ul>
 *
 * <p>The priority is left out. It orders the work, and supervisors and holders change it.
 */
public record RepeatCheck(Tables tables, long nowMillis) {
  /** Is in the row of a task that was created below level 3, and of a reply. */
  static final int NO_DIGEST = 0;

  /** An id that is taken costs about a read of this size, since it is in a run or a block. */
  private static final int LOOK_UP_BYTES = 4 << 10;

  /**
   * The sender of an enqueue puts this in the log, so that no other replica parses the payload.
   * With 32 bits it misses one difference from a finished task in four billion, and costs that 5
   * bytes.
   */
  public static int digestOf(long payloadMeaning, @Nullable String replyTo) {
    int digest =
        Long.hashCode(
            replyTo == null
                ? payloadMeaning
                : Hashing.komihash5_0(payloadMeaning).hashCharsToLong(replyTo));
    return digest == NO_DIGEST ? 1 : digest;
  }

  /** Gives a new task what a repeat will be compared with. */
  static void record(LoggedTask given, Task task) {
    task.digest = given.digest();
    task.waits = EnqueuedWaits.of(given);
  }

  /** Must come before a task's queue changes. */
  static void noteMove(Task task, String queue) {
    String first = task.firstQueue != null ? task.firstQueue : task.queue.text();
    task.firstQueue = first.equals(queue) ? null : first;
  }

  /** Must come before a task is completed, which drops the payload of one without a digest. */
  void noteCompletion(Task task) {
    if (task.digest == NO_DIGEST && !TaskIds.isOfReply(task.id())) {
      task.digest = digestOfContents(task);
      task.waits = task.waits != null ? task.waits : EnqueuedWaits.UNKNOWN;
    }
  }

  /**
   * Takes the task that has the id, finished or not. Any row may leave the cache.
   *
   * @param surveyed the steps that need no look-up
   */
  boolean differs(Task stored, String queue, LoggedTask given, Map<String, Note> surveyed) {
    tables.budget().spendOnBytes(LOOK_UP_BYTES);
    return !(queue.equals(stored.queue.text()) || queue.equals(stored.firstQueue))
        || !given.hasLocks(stored.allLocks())
        || !Objects.equals(stored.tag, given.tag())
        || (given.hasAfter() && given.survivesCancelled() != stored.survivesCancelled)
        || hasOtherContents(stored, given)
        || leavesOutAwaited(stored, given.after())
        || waitsForMore(stored, given, surveyed)
        || goesAheadOfStep(stored, given.after(), surveyed);
  }

  private boolean hasOtherContents(Task stored, LoggedTask given) {
    if (stored.digest != NO_DIGEST) {
      return stored.digest != given.digest() || sharesOnlyTheDigest(stored, given);
    }
    return !stored.isFinished() && digestOfContents(stored) != given.digest();
  }

  /** An unfinished task still has all that went into its digest. Level 3 does not look. */
  private boolean sharesOnlyTheDigest(Task stored, LoggedTask given) {
    return tables.budget().version().isAtLeast(LogVersion.V9)
        && !stored.isFinished()
        && !(Objects.equals(stored.replyTo, given.replyTo())
            && new PayloadComparison(tables).isLike(stored, given.payload()));
  }

  private int digestOfContents(Task unfinished) {
    long meaning = unfinished.payloadHash;
    if (meaning == 0) {
      ByteString payload = tables.live().payload(unfinished);
      tables.budget().spendOnBytes(payload.size());
      meaning = JsonMeaning.of(payload);
    }
    return digestOf(meaning, unfinished.replyTo);
  }

  private static boolean leavesOutAwaited(Task stored, List<String> after) {
    if (stored.prerequisites == null) {
      return false;
    }
    // The producer that repeats its order need not know what an update has added since.
    Set<String> named = new HashSet<>(after);
    named.addAll(stored.waits == null ? List.of() : stored.waits.added());
    return !named.containsAll(stored.prerequisites.ids());
  }

  private boolean waitsForMore(Task stored, LoggedTask given, Map<String, Note> surveyed) {
    EnqueuedWaits waits = stored.waits != null ? stored.waits : EnqueuedWaits.NONE;
    if (stored.digest == NO_DIGEST || !waits.areAllKnown()) {
      return stored.state != TaskState.CANCELLED && hasPassedOver(stored, given.after(), surveyed);
    }
    return given.delayMillis() > waits.delayMillis()
        || !new HashSet<>(waits.allIds()).containsAll(given.after());
  }

  /**
   * Whether an id that the task has waited for now belongs to another, unfinished one: a step that
   * was reopened, or forgotten and made anew. Level 3 compares only the ids.
   */
  private boolean goesAheadOfStep(Task stored, List<String> after, Map<String, Note> surveyed) {
    if (after.isEmpty()
        || !tables.budget().version().isAtLeast(LogVersion.V9)
        || stored.state == TaskState.CANCELLED
        || (!stored.isFinished() && tables.states().isCancelledByRecall(stored))) {
      return false;
    }
    Map<String, Long> links = new HashMap<>();
    if (stored.prerequisites != null) {
      stored.prerequisites.tasks().forEach(link -> links.put(link.id(), link.dependants()));
    }
    for (String id : after) {
      // This very request may have reopened one that was surveyed as cancelled.
      Note note = surveyed.get(id);
      if (note != null && note.state() != TaskState.CANCELLED) {
        if (!note.isFinished() && !Objects.equals(links.get(id), note.dependants())) {
          return true;
        }
        continue;
      }
      tables.room().make();
      tables.budget().spendOnTask();
      Task step = tables.peek(Keys.task(stored.zone, id));
      if (step != null
          && !Objects.equals(links.get(id), step.dependants)
          && !tables.states().isCancelledByRecall(step)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Level 2 dropped each id from a task's row once that step was completed. So all that can be told
   * is whether the task goes ahead of a step that is not.
   */
  private boolean hasPassedOver(Task stored, List<String> after, Map<String, Note> surveyed) {
    Set<String> awaited =
        stored.prerequisites == null ? Set.of() : Set.copyOf(stored.prerequisites.ids());
    for (String id : after) {
      Note note = surveyed.get(id);
      boolean isCompleted = note != null && note.state() == TaskState.COMPLETED;
      if (!awaited.contains(id) && !isCompleted) {
        tables.room().make();
        tables.budget().spendOnTask();
        TaskState state = IdUse.of(Keys.task(stored.zone, id), tables, nowMillis).state();
        if (state != null && state != TaskState.COMPLETED) {
          return true;
        }
      }
    }
    return false;
  }
}
