// The list of overdue and dead tasks, and of those that crash their devices.

import { byId, inputById, note, show } from "./dom.js";
import { folded } from "./format.js";
import { Pages } from "./pages.js";
import { arrange, forgetRows } from "./steady-rows.js";
import { QUEUE_COLUMN, taskTable } from "./tasks.js";

let redraw = () => {};
const pages = new Pages("stranded-pages", () => {
  forgetRows("stranded");
  redraw();
  byId("stranded").scrollTop = 0;
});

/** @param {Task[]} tasks @param {string} gaps what the list lacks */
export function showStranded(tasks, gaps) {
  const filter = inputById("stranded-filter");
  const only = inputById("stranded-state");
  redraw = () => showStranded(tasks, gaps);
  filter.oninput = only.onchange = () => pages.turnTo(0);
  const wanted = folded(filter.value);
  const matching = tasks.filter(
    ({ state, crash_looping, zone, queue, id, holder, lock, locks = [], tag, reason }) =>
      (!only.value || [state, crash_looping && "crash_looping"].includes(only.value)) &&
      (!wanted ||
        [zone, queue, id, holder, lock, ...locks, tag, reason].some((text) =>
          folded(text ?? "").includes(wanted),
        )),
  );
  const rows = arrange("stranded", pages.select(matching));
  show("stranded", [rows, gaps, tasks.length > 0], () => [
    gaps && note("problem", gaps),
    rows.length > 0
      ? taskTable(rows, gaps !== "", [QUEUE_COLUMN])
      : !gaps &&
        note(
          "empty",
          tasks.length > 0 ? "No task matches the filter." : "No task is overdue or dead.",
        ),
  ]);
}
