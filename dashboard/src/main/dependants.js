// Counts the tasks that a recall cancels besides its own, because they wait for one of those.

import { get, zonePath } from "./api.js";

/** @typedef {import("./task-set.js").TaskSet} TaskSet */

/**
 * @typedef {object} Dependants
 * @property {number} certain
 * @property {number} possible those that wait only for held tasks, which may still be completed.
 *   If the zone has too many blocked tasks to follow, all of those.
 * @property {boolean} isExact
 */

const MOST_FOLLOWED = 2_000;
/** A recall may be urgent, so on a slow link its dialog makes do with a bound. */
const PATIENCE_MS = 3_000;
const READS_AT_ONCE = 4;

/** @param {TaskSet} set @param {Counts} counts @returns {Promise<Dependants>} */
export async function countDependants({ zone, kind, name }, counts) {
  /** @type {{queues: Queue[]}} */
  const { queues } = await get(zonePath(zone, "queues"));
  const all = queues.reduce((sum, queue) => sum + (queue.blocked ?? 0), 0);
  const outside = Math.max(0, all - (counts.blocked ?? 0));
  const bound = { certain: 0, possible: outside, isExact: outside === 0 };
  if (outside === 0 || all > MOST_FOLLOWED) {
    return bound;
  }
  const tasks = await readBlocked(zone, queues);
  const waiters = waitersById([...tasks.values()].filter((task) => task[kind] !== name));
  const unread = [...waiters.keys()].filter((id) => !tasks.has(id));
  if (!(await readInto(tasks, zone, unread))) {
    return bound;
  }
  const recalled = [...tasks.values()].filter(
    (task) => task[kind] === name && task.finished_at === undefined,
  );
  const unheld = recalled.filter(({ state }) => state !== "claimed" && state !== "overdue");
  const certain = countBehind(unheld, waiters);
  return { certain, possible: countBehind(recalled, waiters) - certain, isExact: true };
}

/** @param {string} zone @param {Queue[]} queues */
async function readBlocked(zone, queues) {
  /** @type {Map<string, Task>} */
  const tasks = new Map();
  for (const { queue } of queues.filter(({ blocked }) => blocked)) {
    const query = new URLSearchParams({ state: "blocked", limit: "1000" });
    for (let hasMore = true; hasMore; ) {
      /** @type {{tasks: Task[], next?: string}} */
      const page = await get(`${zonePath(zone, "queues", queue, "tasks")}?${query}`);
      for (const task of page.tasks) {
        tasks.set(task.id, { ...task, payload: undefined });
      }
      hasMore = page.next !== undefined;
      query.set("after", page.next ?? "");
    }
  }
  return tasks;
}

/**
 * Returns false if they cannot all be read in time, which must not stand in a recall's way.
 * @param {Map<string, Task>} tasks @param {string} zone @param {string[]} ids is emptied
 */
async function readInto(tasks, zone, ids) {
  const endMs = performance.now() + PATIENCE_MS;
  const readOn = async () => {
    while (ids.length > 0 && performance.now() < endMs) {
      const id = ids.pop() ?? "";
      /** @type {Task} */
      const task = await get(zonePath(zone, "tasks", id));
      tasks.set(id, { ...task, payload: undefined });
    }
  };
  try {
    await Promise.all(Array.from({ length: READS_AT_ONCE }, readOn));
    return ids.length === 0;
  } catch {
    ids.length = 0;
    return false;
  }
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
