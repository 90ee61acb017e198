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
import io.viewq.state.tasks.SurveyPart.Note;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the ids that a <em>wide</em> enqueue awaits, over many entries, from level 4. It can
 * name 100,000, and each may take a read of a whole run, or of a block of finished tasks.
 *
 * <p>The enqueue is deferred while timers go through its <em>survey</em>, which notes what each id
 * stands for, and hears of the tasks that finish afterwards. No client can see that. The enqueue is
 * then applied in one entry, or refused whole, without reading those tasks, and leaves {@link
 * PendingLinks}. A survey belongs to its zone and ids, so it serves any copy of the request.
 */
final class StepSurveys {
  /** A survey whose enqueue does not come again is dropped after this time. */
  static final long KEPT_MILLIS = 30_000;

  private static final int MOST_SURVEYS = 16;

  /** So one zone cannot keep the others out. */
  private static final int MOST_PER_ZONE = 2;

  /** Each timer message looks up one part. */
  private static final int MOST_IDS_PER_PART = 512;

  private static final int ENDS_PER_PART = 128;

  /** A survey that has heard of more finished tasks is void. It may itself name 100,000. */
  private static final int MOST_ENDS = 256 << 10;

  private static final class Survey {
    int slot;
    Name zone = Name.EMPTY;
    long hash;
    int parts;

    /** It goes through its parts twice: see {@link #advance}. */
    int partsDone;

    /**
     * The first id that no task had. It waits there until its enqueue says whether that matters.
     */
    @Nullable String unknownId;

    boolean hasMetUnknown;

    /** How many tasks with dependants have finished in its zone. Their parts follow the others. */
    int ends;

    /** When it was last advanced or used. The one for which that is longest ago goes next. */
    long touchedMillis;

    /** Whether the zone has reopened any id since it began. */
    boolean hasReopened;

    /** Whether its enqueue has been refused. It then stays only until its room is needed. */
    boolean isSpent;

    boolean isDone() {
      return partsDone == 2 * parts;
    }

    boolean isRunning() {
      return !isDone() && unknownId == null;
    }

    boolean isVoid() {
      return ends > MOST_ENDS;
    }

    int allParts() {
      return parts + Math.ceilDiv(Math.min(ends, MOST_ENDS), ENDS_PER_PART);
    }

    long dueMillis() {
      return isRunning() || isVoid() ? 0 : touchedMillis + KEPT_MILLIS;
    }
  }

  private final Rows<Survey> surveys;
  private final Rows<SurveyPart> parts;

  StepSurveys(RowCache cache) {
    surveys = cache.countedRows(Table.ROWS, new SurveyCodec(), Keys.SURVEY_CENSUS);
    parts = cache.rows(Table.ROWS, new SurveyPart.Codec());
  }

  /** If two lists share it, one gets true notes of other ids, and looks its own up as usual. */
  static long hashOf(List<String> ids) {
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    ids.forEach(hash::putString);
    return hash.getAsLong();
  }

  /**
   * Returns whether the survey of those ids is done. If not, it begins or advances it. Any row may
   * leave the cache, here and in the next two.
   */
  boolean prepare(
      Tables tables, Name zone, long hash, List<String> ids, UnknownIdCheck unknown, long nowMillis)
      throws Refusal {
    Survey survey = find(zone, hash);
    if (survey == null) {
      if (makeRoomIn(tables, zone)) {
        begin(tables, zone, hash, ids, nowMillis);
      }
      return false;
    }
    survey.touchedMillis = nowMillis;
    if (survey.unknownId != null) {
      survey.isSpent = true;
      save(survey);
      unknown.check(survey.unknownId);
      survey.unknownId = null;
      survey.isSpent = false;
    }
    save(survey);
    if (survey.dueMillis() == 0) {
      advance(tables, survey, nowMillis);
      return false;
    }
    return true;
  }

  /** Returns what a survey that is done still knows. No recall may be running in its zone. */
  Map<String, Note> read(Tables tables, Name zone, long hash, long nowMillis) {
    Survey survey = Linked.row(find(zone, hash), Keys.SURVEY_CENSUS);
    survey.isSpent = true;
    save(survey);
    Map<String, Note> known = HashMap.newHashMap(survey.parts * MOST_IDS_PER_PART);
    for (int part = 0; part < survey.allParts(); part++) {
      tables.room().make();
      for (Note note : partOf(survey, part).notes()) {
        if (part < survey.parts) {
          known.put(note.id(), note);
        } else {
          known.computeIfPresent(
              note.id(),
              (_, earlier) -> earlier.dependants() == note.dependants() ? note : earlier);
        }
      }
    }
    long forgettingMillis = tables.finished().forgettingMillisAt(nowMillis);
    known
        .values()
        .removeIf(
            note ->
                note.deadlineMillis() <= forgettingMillis
                    || (note.state() == TaskState.CANCELLED && survey.hasReopened));
    return known;
  }

  /** Follows the enqueue that has {@linkplain #read read} it, unless that was refused. */
  void end(Tables tables, Name zone, long hash) {
    drop(tables, Linked.row(find(zone, hash), Keys.SURVEY_CENSUS));
  }

  /** Must hear of each finishing task that has {@link Task#dependants}. No row leaves the cache. */
  void noteEnd(Tables tables, Task task, TaskState last, long nowMillis) {
    for (Survey survey : in(task.zone)) {
      if (survey.ends < MOST_ENDS) {
        int part = survey.parts + survey.ends / ENDS_PER_PART;
        List<Note> notes = new ArrayList<>();
        if (survey.ends % ENDS_PER_PART > 0) {
          notes.addAll(partOf(survey, part).notes());
        }
        long deadlineMillis = tables.finished().deadlineFrom(nowMillis);
        long dueMillis = EarlierSteps.earlierOf(deadlineMillis, task.stepsAlarm);
        notes.add(new Note(task.id(), last, task.dependants, deadlineMillis, dueMillis));
        parts.put(Keys.surveyPart(survey.slot, part), new SurveyPart(List.of(), notes));
      }
      survey.ends++;
      save(survey);
    }
  }

  /** Must hear of each cancelled id that is given to a new task. */
  void noteReopened(Name zone) {
    for (Survey survey : in(zone)) {
      survey.hasReopened = true;
      save(survey);
    }
  }

  boolean isRunningIn(String zone) {
    return in(Name.of(zone)).stream().anyMatch(Survey::isRunning);
  }

  /** Returns when {@link #advanceOne} will have work. */
  long nextMillis() {
    long millis = Long.MAX_VALUE;
    for (Survey survey : all()) {
      millis = Math.min(millis, survey.dueMillis());
    }
    return millis;
  }

  /** Looks up one part, or drops one survey that was left behind. */
  void advanceOne(Tables tables, long nowMillis) {
    Survey next = null;
    for (Survey survey : all()) {
      if (survey.dueMillis() <= nowMillis
          && (next == null || survey.touchedMillis < next.touchedMillis)) {
        next = survey;
      }
    }
    if (next != null) {
      advance(tables, next, nowMillis);
    }
  }

  /** Hears of an id that no task had, and may refuse the enqueue for it. */
  interface UnknownIdCheck {
    void check(String id) throws Refusal;
  }

  private boolean makeRoomIn(Tables tables, Name zone) {
    boolean isZoneFull = in(zone).size() >= MOST_PER_ZONE;
    if (!isZoneFull && surveys.count() < MOST_SURVEYS) {
      return true;
    }
    for (Survey survey : isZoneFull ? in(zone) : all()) {
      if (survey.isSpent) {
        drop(tables, survey);
        return true;
      }
    }
    return false;
  }

  private void begin(Tables tables, Name zone, long hash, List<String> ids, long nowMillis) {
    Survey survey = new Survey();
    while (surveys.get(Keys.survey(survey.slot)) != null) {
      survey.slot++;
    }
    survey.zone = zone;
    survey.hash = hash;
    survey.touchedMillis = nowMillis;
    int size = Math.min(MOST_IDS_PER_PART, tables.budget().workPerSearch());
    for (int from = 0; from < ids.size(); from += size) {
      tables.room().make();
      List<String> some = List.copyOf(ids.subList(from, Math.min(ids.size(), from + size)));
      parts.create(Keys.surveyPart(survey.slot, survey.parts++), new SurveyPart(some, List.of()));
    }
    surveys.create(Keys.survey(survey.slot), survey);
  }

  /**
   * The first pass only reads, so a refusal comes soon. The second gives each unfinished task that
   * still lacks one an index of dependants, which takes it out of its run, and is far dearer.
   */
  private void advance(Tables tables, Survey survey, long nowMillis) {
    if (!survey.isRunning() || survey.isVoid()) {
      drop(tables, survey);
      return;
    }
    boolean isFirstPass = survey.partsDone < survey.parts;
    int place = survey.partsDone++ % survey.parts;
    SurveyPart part = partOf(survey, place);
    List<String> left = new ArrayList<>();
    List<Note> notes = new ArrayList<>(part.notes());
    for (String id : part.ids()) {
      tables.room().make();
      tables.budget().spendOnTask();
      Key key = Keys.task(survey.zone, id);
      Task task = isFirstPass ? tables.peek(key) : tables.find(key);
      FinishedTask ended = task != null ? null : tables.finished().lookUp(key, 0, nowMillis);
      if (task != null && task.dependants == 0 && isFirstPass) {
        left.add(id);
      } else if (task != null) {
        notes.add(Note.ofUnfinished(id, Dependants.numberOf(task, tables)));
      } else if (ended != null) {
        long dueMillis = EarlierSteps.dueMillisOf(ended);
        notes.add(new Note(id, ended.task().state, 0, ended.deadlineMillis(), dueMillis));
      } else if (!survey.hasMetUnknown) {
        survey.hasMetUnknown = true;
        survey.unknownId = id;
      }
    }
    parts.put(Keys.surveyPart(survey.slot, place), new SurveyPart(left, notes));
    while (survey.partsDone >= survey.parts
        && !survey.isDone()
        && partOf(survey, survey.partsDone - survey.parts).ids().isEmpty()) {
      tables.room().make();
      survey.partsDone++;
    }
    survey.touchedMillis = nowMillis;
    save(survey);
  }

  private void drop(Tables tables, Survey survey) {
    for (int part = 0; part < survey.allParts(); part++) {
      tables.room().make();
      parts.delete(Keys.surveyPart(survey.slot, part));
    }
    surveys.delete(keyOfCached(survey));
  }

  private SurveyPart partOf(Survey survey, int part) {
    Key key = Keys.surveyPart(survey.slot, part);
    return Linked.row(parts.get(key), key);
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

  private @Nullable Survey find(Name zone, long hash) {
    return in(zone).stream().filter(survey -> survey.hash == hash).findAny().orElse(null);
  }

  private List<Survey> in(Name zone) {
    List<Survey> all = all();
    return all.isEmpty() ? all : all.stream().filter(it -> it.zone.equals(zone)).toList();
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

  private static final class SurveyCodec implements RowCodec<Survey> {
    @Override
    public void write(Survey survey, RowWriter out) {
      out.unsigned(survey.slot)
          .name(survey.zone)
          .fixed(survey.hash)
          .unsigned(survey.parts)
          .unsigned(survey.partsDone)
          .optionalText(survey.unknownId)
          .flag(survey.hasMetUnknown)
          .unsigned(survey.ends)
          .unsigned(survey.touchedMillis)
          .flag(survey.hasReopened)
          .flag(survey.isSpent);
    }

    @Override
    public Survey read(Key key, RowReader in) {
      Survey survey = new Survey();
      survey.slot = in.upTo(MOST_SURVEYS - 1);
      survey.zone = in.name();
      survey.hash = in.fixed();
      survey.parts = in.unsignedInt();
      survey.partsDone = in.upTo(2 * survey.parts);
      survey.unknownId = in.optionalText();
      survey.hasMetUnknown = in.flag();
      survey.ends = in.unsignedInt();
      survey.touchedMillis = in.unsigned();
      survey.hasReopened = in.flag();
      survey.isSpent = in.flag();
      return survey;
    }

    @Override
    public int heapBytes(Survey survey) {
      return 128
          + survey.zone.length()
          + (survey.unknownId == null ? 0 : 48 + survey.unknownId.length());
    }
  }
}
