package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.List;

/** One row of one of the {@link StepSurveys}: some ids to look up, or what is known of some. */
record SurveyPart(List<String> ids, List<Note> notes) {
  /**
   * What a task was when it was looked up, or as it finished.
   *
   * @param state {@code BLOCKED} stands for any unfinished one
   * @param dependants the {@link Task#dependants} that it had while unfinished, if it was seen so
   * @param deadlineMillis when a finished one may be forgotten
   * @param dueMillis see {@link EarlierSteps#dueMillisOf}
   */
  record Note(String id, TaskState state, long dependants, long deadlineMillis, long dueMillis) {
    static Note ofUnfinished(String id, long dependants) {
      return new Note(id, TaskState.BLOCKED, dependants, AwaitedIds.NEVER, AwaitedIds.NEVER);
    }

    boolean isFinished() {
      return state != TaskState.BLOCKED;
    }

    private void write(RowWriter out) {
      out.text(id).unsigned(state.getNumber()).unsigned(dependants);
      if (isFinished()) {
        out.unsigned(deadlineMillis).unsigned(dueMillis);
      }
    }

    private static Note read(RowReader in) {
      String id = in.text();
      TaskState state = RowReader.present(TaskState.forNumber(in.unsignedInt()));
      return state == TaskState.BLOCKED
          ? ofUnfinished(id, in.unsigned())
          : new Note(id, state, in.unsigned(), in.unsigned(), in.unsigned());
    }
  }

  static final class Codec implements RowCodec<SurveyPart> {
    @Override
    public void write(SurveyPart part, RowWriter out) {
      out.unsigned(part.ids.size());
      part.ids.forEach(out::text);
      out.unsigned(part.notes.size());
      part.notes.forEach(note -> note.write(out));
    }

    @Override
    public SurveyPart read(Key key, RowReader in) {
      return new SurveyPart(in.list(RowReader::text), in.list(Note::read));
    }

    @Override
    public int heapBytes(SurveyPart part) {
      return 64
          + part.ids.stream().mapToInt(id -> 48 + id.length()).sum()
          + part.notes.stream().mapToInt(note -> 96 + note.id.length()).sum();
    }
  }
}
