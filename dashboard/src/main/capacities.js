// Reads which locks are closed or shared. The API tells that of one lock at a time.

import { get, zonePath } from "./api.js";
import { note } from "./dom.js";
import { counted, number, printable } from "./format.js";
import { locksOf } from "./locks.js";

export const MOST_LOCKS_READ = 40;
const PATIENCE_MS = 3_000;

/** @typedef {{zone: string, lock: string}} Place */
/** @typedef {Place & {capacity: number, held: number}} Lock */

/**
 * @typedef {object} Capacities
 * @property {Lock[]} unusual those whose capacity is not 1
 * @property {number} unread how many were too many, or did not answer
 */

/**
 * Reads the named locks first, and then those that most tasks have, as an aisle is.
 * @param {Task[]} tasks @param {Place[]} named @returns {Promise<Capacities>} never rejects
 */
export async function readCapacities(tasks, named = []) {
  /** @type {Map<string, Place & {weight: number}>} */
  const places = new Map();
  const add = (/** @type {Place} */ { zone, lock }, /** @type {number} */ weight) => {
    const key = JSON.stringify([zone, lock]);
    places.set(key, { zone, lock, weight: weight + (places.get(key)?.weight ?? 0) });
  };
  for (const place of named) {
    add(place, tasks.length + 1);
  }
  for (const task of tasks) {
    for (const lock of locksOf(task)) {
      add({ zone: task.zone, lock }, 1);
    }
  }
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const answers = await Promise.allSettled(
    [...places.values()]
      .sort((a, b) => b.weight - a.weight)
      .slice(0, MOST_LOCKS_READ)
      .map((place) => read(place, signal)),
  );
  const locks = answers.flatMap((answer) => (answer.status === "fulfilled" ? [answer.value] : []));
  return {
    unusual: locks.filter(({ capacity }) => capacity !== 1),
    unread: places.size - locks.length,
  };
}

/** @param {Capacities} capacities */
export function capacityNotes({ unusual, unread }) {
  return [
    ...unusual.map(({ zone, lock, capacity, held }) => {
      const name = `The lock ${printable(lock)} in ${printable(zone)}`;
      const holders = `Holders: ${number(held)}.`;
      return capacity === 0
        ? note("problem", `${name} is closed. ${holders} No device is given a task that needs it.`)
        : note("quiet", `${name} has a capacity of ${number(capacity)}. ${holders}`);
    }),
    unread > 0 &&
      note("quiet", `It is not known whether ${counted(unread, "lock")} may be closed.`),
  ];
}

/** @param {Place} place @param {AbortSignal} signal @returns {Promise<Lock>} */
async function read({ zone, lock }, signal) {
  /** @type {{capacity?: number, held?: number}} */
  const { capacity = 1, held = 0 } = await get(zonePath(zone, "locks", lock), {}, signal);
  return { zone, lock, capacity, held };
}
