package io.viewq.state.tasks;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the ids that a <em>wide</em> enqueue awaits, over many entries, from level 4. It can
 * name 100,000, and each may take a read of a whole run, or of a block of finished tasks.
 *
 * <p>The enqueue is deferred while timers go through its <em>survey</em>. That takes the unfinished
 * tasks out of their runs, and notes what has become of the finished ones. No client can see
 * either. So the enqueue is still applied in one entry, or refused whole, but finds all that it
 * needs at hand. A survey belongs to its zone and ids, so it serves any copy of the request, from
 * any node.
 */
final class StepSurveys {
  /** A survey whose enqueue does not come again is dropped after this time. */
  static final long KEPT_MILLIS = 30_000;

  private static final int MOST_SURVEYS = 16;

  /** So one zone cannot keep the others out. */
  private static final int MOST_PER_ZONE = 2;

  /** Each timer message looks up one part. */
  private static final int MOST_IDS_PER_PART = 512;

  /** What was true of a finished task, and stays so until that deadline unless it is reopened. */
  record Finished(String id, boolean isCancelled, long deadlineMillis, long dueMillis) {
    TaskState state() {
      return isCancelled ? TaskState.CANCELLED : TaskState.COMPLETED;
    }
  }

  /** Some ids that are yet to be looked up, or else those of them that had finished. */
  private record Part(List<String> ids, List<Finished> finished) {}

  private static final class Survey {
    int slot;
    Name zone = Name.EMPTY;
    long hash;
    int parts;
    int partsDone;

    /** When its last part was looked up. The one for which that is longest ago goes next. */
    long advancedMillis;

    /** Whether the zone has reopened any id since it began. */
    boolean hasReopened;

    boolean isDone() {
      return partsDone == parts;
    }
  }

  private final Rows<Survey> surveys;
  private final Rows<Part> parts;

  StepSurveys(RowCache cache) {
    surveys = cache.countedRows(Table.ROWS, new SurveyCodec(), Keys.SURVEY_CENSUS);
    parts = cache.rows(Table.ROWS, new PartCodec());
  }

  /**
   * Ends the survey of those ids, and returns the finished tasks of which it still knows. If it is
   * not done, it begins or advances it instead, and returns null. Any row may leave the cache.
   */
  @Nullable Map<String, Finished> take(Tables tables, Name zone, List<String> ids, long nowMillis) {
    long hash = hashOf(ids);
    List<Survey> inZone = all().stream().filter(it -> it.zone.equals(zone)).toList();
    Survey survey = inZone.stream().filter(it -> it.hash == hash).findAny().orElse(null);
    if (survey == null) {
      if (inZone.size() < MOST_PER_ZONE && surveys.count() < MOST_SURVEYS) {
        begin(tables, zone, hash, ids, nowMillis);
      }
      return null;
    } else if (!survey.isDone()) {
      advance(tables, survey, nowMillis);
      return null;
    }
    long forgettingMillis = tables.finished().forgettingMillisAt(nowMillis);
    Map<String, Finished> known = new HashMap<>();
    end(
        tables,
        survey,
        task -> {
          if (forgettingMillis < task.deadlineMillis()
              && !(task.isCancelled() && survey.hasReopened)) {
            known.put(task.id(), task);
          }
        });
    return known;
  }

  /** Must hear of each cancelled id that is given to a new task. */
  void noteReopened(Name zone) {
    for (Survey survey : all()) {
      if (survey.zone.equals(zone) && !survey.hasReopened) {
        survey.hasReopened = true;
        save(survey);
      }
    }
  }

  boolean isRunningIn(String zone) {
    return all().stream().anyMatch(it -> !it.isDone() && it.zone.text().equals(zone));
  }

  /** Returns when {@link #advanceOne} will have work. */
  long nextMillis() {
    long millis = Long.MAX_VALUE;
    for (Survey survey : all()) {
      millis = Math.min(millis, dueMillisOf(survey));
    }
    return millis;
  }

  /** Looks up one part, or drops one survey that was left behind. */
  void advanceOne(Tables tables, long nowMillis) {
    Survey next = null;
    for (Survey survey : all()) {
      if (dueMillisOf(survey) <= nowMillis
          && (next == null || survey.advancedMillis < next.advancedMillis)) {
        next = survey;
      }
    }
    if (next != null && next.isDone()) {
      end(tables, next, _ -> {});
    } else if (next != null) {
      advance(tables, next, nowMillis);
    }
  }

  private static long dueMillisOf(Survey survey) {
    return survey.isDone() ? survey.advancedMillis + KEPT_MILLIS : 0;
  }

  private void begin(Tables tables, Name zone, long hash, List<String> ids, long nowMillis) {
    Survey survey = new Survey();
    while (surveys.get(Keys.survey(survey.slot)) != null) {
      survey.slot++;
    }
    survey.zone = zone;
    survey.hash = hash;
    survey.advancedMillis = nowMillis;
    int size = Math.min(MOST_IDS_PER_PART, tables.budget().workPerSearch());
    for (int from = 0; from < ids.size(); from += size) {
      tables.room().make();
      List<String> some = List.copyOf(ids.subList(from, Math.min(ids.size(), from + size)));
      parts.create(Keys.surveyPart(survey.slot, survey.parts++), new Part(some, List.of()));
    }
    surveys.create(Keys.survey(survey.slot), survey);
  }

  private void advance(Tables tables, Survey survey, long nowMillis) {
    Key key = Keys.surveyPart(survey.slot, survey.partsDone);
    List<Finished> finished = new ArrayList<>();
    for (String id : Linked.row(parts.get(key), key).ids()) {
      tables.room().make();
      tables.budget().spendOnTask();
      Key task = Keys.task(survey.zone, id);
      FinishedTask found =
          tables.find(task) != null ? null : tables.finished().lookUp(task, 0, nowMillis);
      if (found != null) {
        boolean isCancelled = found.task().state == TaskState.CANCELLED;
        finished.add(
            new Finished(id, isCancelled, found.deadlineMillis(), EarlierSteps.dueMillisOf(found)));
      }
    }
    parts.put(key, new Part(List.of(), finished));
    survey.partsDone++;
    survey.advancedMillis = nowMillis;
    save(survey);
  }

  private void end(Tables tables, Survey survey, Consumer<Finished> visitor) {
    for (int part = 0; part < survey.parts; part++) {
      tables.room().make();
      Key key = Keys.surveyPart(survey.slot, part);
      Linked.row(parts.get(key), key).finished().forEach(visitor);
      parts.delete(key);
    }
    surveys.delete(keyOfCached(survey));
  }

  private void save(Survey survey) {
    surveys.put(keyOfCached(survey), survey);
  }

  /** The census must hear that its row is cached again. */
  private Key keyOfCached(Survey survey) {
    Key key = Keys.survey(survey.slot);
    Linked.row(surveys.get(key), key);
    return key;
  }

  /** There is nearly always none, and then it looks nothing up. */
  private List<Survey> all() {
    if (surveys.count() == 0) {
      return List.of();
    }
    List<Survey> all = new ArrayList<>();
    for (int slot = 0; slot < MOST_SURVEYS && all.size() < surveys.count(); slot++) {
      Survey survey = surveys.get(Keys.survey(slot));
      if (survey != null) {
        all.add(survey);
      }
    }
    return all;
  }

  /** If two lists share it, one gets true notes of other ids, and looks its own up as usual. */
  private static long hashOf(List<String> ids) {
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    ids.forEach(hash::putString);
    return hash.getAsLong();
  }

  private static final class SurveyCodec implements RowCodec<Survey> {
    @Override
    public void write(Survey survey, RowWriter out) {
      out.unsigned(survey.slot)
          .name(survey.zone)
          .fixed(survey.hash)
          .unsigned(survey.parts)
          .unsigned(survey.partsDone)
          .unsigned(survey.advancedMillis)
          .flag(survey.hasReopened);
    }

    @Override
    public Survey read(Key key, RowReader in) {
      Survey survey = new Survey();
      survey.slot = in.upTo(MOST_SURVEYS - 1);
      survey.zone = in.name();
      survey.hash = in.fixed();
      survey.parts = in.unsignedInt();
      survey.partsDone = in.upTo(survey.parts);
      survey.advancedMillis = in.unsigned();
      survey.hasReopened = in.flag();
      return survey;
    }

    @Override
    public int heapBytes(Survey survey) {
      return 128 + survey.zone.length();
    }
  }

  private static final class PartCodec implements RowCodec<Part> {
    @Override
    public void write(Part part, RowWriter out) {
      out.unsigned(part.ids().size());
      part.ids().forEach(out::text);
      out.unsigned(part.finished().size());
      for (Finished task : part.finished()) {
        out.text(task.id())
            .flag(task.isCancelled())
            .unsigned(task.deadlineMillis())
            .unsigned(task.dueMillis());
      }
    }

    @Override
    public Part read(Key key, RowReader in) {
      return new Part(
          in.list(RowReader::text),
          in.list(_ -> new Finished(in.text(), in.flag(), in.unsigned(), in.unsigned())));
    }

    @Override
    public int heapBytes(Part part) {
      return 64
          + part.ids().stream().mapToInt(id -> 48 + id.length()).sum()
          + part.finished().stream().mapToInt(task -> 88 + task.id().length()).sum();
    }
  }
}
