package io.viewq.state.tasks;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * A finished task's outcome, on its way to its {@link Dependants}. It needs no cursor, since each
 * that it reaches leaves the index.
 *
 * @param dependants the finished task's {@link Task#dependants}
 * @param cancelledId its id if it was cancelled, or null if it was completed
 * @param by the worker that finished it, unless a timer did
 * @param alarm from level 3 on, see {@link EarlierSteps#handOver}
 */
record Cascade(
    String zone,
    long dependants,
    @Nullable String cancelledId,
    @Nullable String by,
    @Nullable Rank alarm)
    implements Job {
  @Override
  public @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
    lifecycle.dependants().resume(this, nowMillis); // It adds what is left as new jobs.
    return null;
  }

  @Override
  public void write(RowWriter out) {
    out.unsigned(CASCADE)
        .text(zone)
        .unsigned(dependants)
        .optionalText(cancelledId)
        .optionalText(by);
    if (alarm != null) {
      alarm.write(out);
    }
  }

  static Cascade read(RowReader in) {
    return new Cascade(
        in.text(),
        in.unsigned(),
        in.optionalText(),
        in.optionalText(),
        in.hasMore() ? Rank.read(in) : null);
  }
}
