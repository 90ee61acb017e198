// Keeps each task of a list in its place from one refresh to the next.

const GAP_MS = 30_000;

/** @typedef {{gapPx: number, untilMs: number}} Gap */

/** @type {Map<string, (Task | Gap)[]>} */
const arranged = new Map();

/** @param {Task} task */
export function keyOf({ zone, id }) {
  return JSON.stringify([zone, id]);
}

/** Keeps the last reading of each task. @param {Task[]} tasks */
export function distinct(tasks) {
  return [...new Map(tasks.map((task) => [keyOf(task), task])).values()];
}

/** @param {Task | Gap} row @returns {row is Gap} */
export function isGap(row) {
  return "gapPx" in row;
}

/**
 * Returns the rows for a panel. New tasks come last, and one that has gone leaves a gap for a while.
 * @param {string} panel @param {Task[]} tasks
 */
export function arrange(panel, tasks) {
  const unplaced = new Map(tasks.map((task) => [keyOf(task), task]));
  /** @type {NodeListOf<HTMLElement>} */
  const shown = document.querySelectorAll(`#${panel} tbody tr`);
  const nowMs = performance.now();
  const kept = (arranged.get(panel) ?? []).map((row, index) => {
    if (isGap(row)) {
      return row;
    }
    const task = unplaced.get(keyOf(row));
    unplaced.delete(keyOf(row));
    const gapPx = shown[index]?.getBoundingClientRect().height ?? 0;
    return task ?? { gapPx, untilMs: nowMs + GAP_MS };
  });
  const rows = [...kept.filter((row) => !isGap(row) || row.untilMs > nowMs), ...unplaced.values()];
  if (rows.every(isGap)) {
    rows.length = 0;
  }
  arranged.set(panel, rows);
  return rows;
}

/** Begins a new list in the panel. @param {string} panel */
export function forgetRows(panel) {
  arranged.delete(panel);
}
