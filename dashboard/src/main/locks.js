// A task's locks, and what limits them.

import { getExactly, zonePath } from "./api.js";
import { userText } from "./dom.js";
import { number, printable } from "./format.js";

const MAX_READS = 10;

/** @param {{lock?: string, locks?: string[]}} task */
export function locksOf({ lock, locks }) {
  return locks ?? (lock === undefined ? [] : [lock]);
}

/** @param {{lock?: string, locks?: string[]}} task */
export function lockNames(task) {
  return locksOf(task).flatMap((name, index) => [index > 0 && ", ", userText(name)]);
}

/**
 * Tells of those of the tasks' first few locks whose capacity is not 1. A closed one explains why
 * they wait.
 * @param {Task[]} tasks @returns {Promise<string[]>} never rejects
 */
export async function capacitiesOf(tasks) {
  const places = new Map(
    tasks.flatMap((task) =>
      locksOf(task).map((lock) => [JSON.stringify([task.zone, lock]), { zone: task.zone, lock }]),
    ),
  );
  const answers = await Promise.allSettled(
    [...places.values()].slice(0, MAX_READS).map(({ zone, lock }) => capacityOf(zone, lock)),
  );
  return answers.flatMap((answer) => (answer.status === "fulfilled" ? answer.value : []));
}

/** @param {string} zone @param {string} lock */
async function capacityOf(zone, lock) {
  /** @type {{capacity?: number, held?: number}} */
  const { capacity = 1, held = 0 } = await getExactly(zonePath(zone, "locks", lock));
  const limit = capacity === 0 ? "is closed" : `has a capacity of ${number(capacity)}`;
  const words = `The lock ${printable(lock)} in ${printable(zone)} ${limit}.`;
  return capacity === 1 ? [] : [`${words} Holders: ${number(held)}.`];
}
