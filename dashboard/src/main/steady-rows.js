// Keeps each task of a list in its place from one refresh to the next.

import { byId } from "./dom.js";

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
 * Returns the rows for a panel. New tasks come last, and one that has gone leaves a gap for a while,
 * if a row in view would otherwise move.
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
  const list = byId(panel);
  const lastInView = kept.findLastIndex(
    (row, index) => !isGap(row) && isInView(shown[index], list),
  );
  // A list that is scrolled slides down when its end comes nearer.
  const needed = lastInView >= 0 && list.scrollTop > 0 ? kept.length : lastInView;
  const rows = [
    ...kept.filter((row, index) => !isGap(row) || (index < needed && row.untilMs > nowMs)),
    ...unplaced.values(),
  ];
  arranged.set(panel, rows);
  return rows;
}

/** @param {HTMLElement | undefined} row @param {HTMLElement} list */
function isInView(row, list) {
  const box = row?.getBoundingClientRect();
  const { top, bottom } = list.getBoundingClientRect();
  return (
    box !== undefined && box.bottom > Math.max(0, top) && box.top < Math.min(innerHeight, bottom)
  );
}

/** Begins a new list in the panel. @param {string} panel */
export function forgetRows(panel) {
  arranged.delete(panel);
}
