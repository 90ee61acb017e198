// Counts the tasks that a recall cancels besides its own, because they wait for one of those.

import { get, zonePath } from "./api.js";

/** @typedef {import("./task-set.js").TaskSet} TaskSet */

/**
 * @typedef {object} Dependants
 * @property {number} certain
 * @property {number} possible those that wait only for held tasks, which may still be completed.
 *   If they could not be followed, all `candidates`.
 * @property {number} candidates the zone's other blocked tasks, or Infinity if that is not known
 * @property {boolean} isExact
 */

const MOST_FOLLOWED = 2_000;
/** A recall may be urgent, so on a slow link its dialog makes do with a bound. */
const PATIENCE_MS = 3_000;
const READS_AT_ONCE = 4;

/**
 * It never rejects, since no count may stand in a recall's way.
 * @param {TaskSet} set @param {Counts} counts @returns {Promise<Dependants>}
 */
export async function countDependants(set, counts) {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  let candidates = Number.POSITIVE_INFINITY;
  try {
    /** @type {{queues: Queue[]}} */
    const { queues } = await get(zonePath(set.zone, "queues"), {}, signal);
    const all = queues.reduce((sum, queue) => sum + (queue.blocked ?? 0), 0);
    candidates = Math.max(0, all - (counts.blocked ?? 0));
    if (candidates === 0) {
      return { certain: 0, possible: 0, candidates, isExact: true };
    }
    if (all <= MOST_FOLLOWED) {
      return { ...(await follow(set, queues, signal)), candidates, isExact: true };
    }
  } catch {
    // The bound is still true.
  }
  return { certain: 0, possible: candidates, candidates, isExact: false };
}

/** @param {TaskSet} set @param {Queue[]} queues @param {AbortSignal} signal */
async function follow({ zone, kind, name }, queues, signal) {
  const tasks = await readBlocked(zone, queues, signal);
  const waiters = waitersById([...tasks.values()].filter((task) => task[kind] !== name));
  const unread = [...waiters.keys()].filter((id) => !tasks.has(id));
  const readOn = async () => {
    for (let id = unread.pop(); id !== undefined; id = unread.pop()) {
      /** @type {Task} */
      const task = await get(zonePath(zone, "tasks", id), {}, signal);
      tasks.set(id, { ...task, payload: undefined });
    }
  };
  await Promise.all(Array.from({ length: READS_AT_ONCE }, readOn));
  const recalled = [...tasks.values()].filter(
    (task) => task[kind] === name && task.finished_at === undefined,
  );
  const unheld = recalled.filter(({ state }) => state !== "claimed" && state !== "overdue");
  const certain = countBehind(unheld, waiters);
  return { certain, possible: countBehind(recalled, waiters) - certain };
}

/** @param {string} zone @param {Queue[]} queues @param {AbortSignal} signal */
async function readBlocked(zone, queues, signal) {
  /** @type {Map<string, Task>} */
  const tasks = new Map();
  for (const { queue } of queues.filter(({ blocked }) => blocked)) {
    const query = new URLSearchParams({ state: "blocked", limit: "1000" });
    for (let hasMore = true; hasMore; ) {
      /** @type {{tasks: Task[], next?: string}} */
      const page = await get(`${zonePath(zone, "queues", queue, "tasks")}?${query}`, {}, signal);
      for (const task of page.tasks) {
        tasks.set(task.id, { ...task, payload: undefined });
      }
      hasMore = page.next !== undefined;
      query.set("after", page.next ?? "");
    }
  }
  return tasks;
}

/** @param {Task[]} blocked */
function waitersById(blocked) {
  /** @type {Map<string, Set<string>>} */
  const waiters = new Map();
  for (const { id, waiting_for = [] } of blocked) {
    for (const awaited of waiting_for) {
      waiters.set(awaited, (waiters.get(awaited) ?? new Set()).add(id));
    }
  }
  return waiters;
}

/** @param {Task[]} first @param {Map<string, Set<string>>} waiters */
function countBehind(first, waiters) {
  const reached = new Set(first.map(({ id }) => id));
  for (const id of reached) {
    for (const waiter of waiters.get(id) ?? []) {
      reached.add(waiter);
    }
  }
  return reached.size - first.length;
}
