// A task's locks.

import { userText } from "./dom.js";

/** @param {{lock?: string, locks?: string[]}} task */
export function locksOf({ lock, locks }) {
  return locks ?? (lock === undefined ? [] : [lock]);
}

/** @param {{lock?: string, locks?: string[]}} task */
export function lockNames(task) {
  return locksOf(task).flatMap((name, index) => [index > 0 && ", ", userText(name)]);
}
