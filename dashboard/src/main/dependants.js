// Finds the tasks that are cancelled along with others, because they wait for one of those.

import { get, zonePath } from "./api.js";
import { counted } from "./format.js";

/**
 * @typedef {object} Dependants
 * @property {Set<string>} certain their ids
 * @property {Set<string>} possible those that wait only for tasks which may still be completed
 * @property {number} candidates the zone's other blocked tasks, or Infinity if that is not known
 * @property {boolean} isExact if not, the sets are empty, and any of the candidates may be one
 */

/**
 * @typedef {object} Cancellation
 * @property {string} zone
 * @property {(task: Task) => boolean} covers
 * @property {(task: Task) => boolean} isCertain whether a task that it covers is sure to be cancelled
 * @property {number} blocked how many of the tasks that it covers are
 */

const MOST_FOLLOWED = 2_000;
/** A recall may be urgent, so on a slow link its dialog makes do with a bound. */
const PATIENCE_MS = 3_000;
const READS_AT_ONCE = 4;

/**
 * It never rejects, since no count may stand in a recall's way.
 * @param {Cancellation} cancellation @returns {Promise<Dependants>}
 */
export async function findDependants(cancellation) {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  let candidates = Number.POSITIVE_INFINITY;
  try {
    /** @type {{queues: Queue[]}} */
    const { queues } = await get(zonePath(cancellation.zone, "queues"), {}, signal);
    const all = queues.reduce((sum, queue) => sum + (queue.blocked ?? 0), 0);
    candidates = Math.max(0, all - cancellation.blocked);
    if (candidates === 0) {
      return NONE;
    }
    if (all <= MOST_FOLLOWED) {
      return { ...(await follow(cancellation, queues, signal)), candidates, isExact: true };
    }
  } catch {
    // The bound is still true.
  }
  return { ...NONE, candidates, isExact: false };
}

/** @type {Dependants} */
export const NONE = { certain: new Set(), possible: new Set(), candidates: 0, isExact: true };

/**
 * Whether a task would now be cancelled that the user was not told of, or only as a possibility.
 * @param {Dependants} now @param {Dependants} shown
 */
export function exceeds(now, shown) {
  if (!shown.isExact) {
    return (now.isExact ? now.certain.size + now.possible.size : now.candidates) > shown.candidates;
  }
  return (
    !now.isExact ||
    [...now.certain].some((id) => !shown.certain.has(id)) ||
    [...now.possible].some((id) => !shown.certain.has(id) && !shown.possible.has(id))
  );
}

/**
 * Returns nothing if there are none.
 * @param {string} action begins the sentence @param {Dependants} dependants
 */
export function describeDependants(action, { certain, possible, candidates, isExact }) {
  const others = (/** @type {number} */ count) => counted(count, "other task");
  if (!isExact) {
    const bound = Number.isFinite(candidates)
      ? `up to ${others(candidates)}`
      : "they could not be counted";
    return `${action} also cancels all that wait for its tasks: ${bound}.`;
  }
  return [
    certain.size > 0 && `${action} also cancels ${others(certain.size)} waiting for its own.`,
    possible.size > 0 &&
      `If the holders stop, it also cancels ${others(possible.size)} waiting for theirs.`,
  ]
    .filter(Boolean)
    .join(" ");
}

/** @param {Cancellation} cancellation @param {Queue[]} queues @param {AbortSignal} signal */
async function follow({ zone, covers, isCertain }, queues, signal) {
  const tasks = await readBlocked(zone, queues, signal);
  const waiters = waitersById(
    [...tasks.values()].filter((task) => !covers(task) && task.on_cancelled !== "continue"),
  );
  const unread = [...waiters.keys()].filter((id) => !tasks.has(id));
  const readOn = async () => {
    for (let id = unread.pop(); id !== undefined; id = unread.pop()) {
      /** @type {Task} */
      const task = await get(zonePath(zone, "tasks", id), {}, signal);
      tasks.set(id, { ...task, payload: undefined });
    }
  };
  await Promise.all(Array.from({ length: READS_AT_ONCE }, readOn));
  const covered = [...tasks.values()].filter(
    (task) => covers(task) && task.finished_at === undefined,
  );
  const certain = behind(covered.filter(isCertain), waiters);
  const possible = [...behind(covered, waiters)].filter((id) => !certain.has(id));
  return { certain, possible: new Set(possible) };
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
function behind(first, waiters) {
  const reached = new Set(first.map(({ id }) => id));
  for (const id of reached) {
    for (const waiter of waiters.get(id) ?? []) {
      reached.add(waiter);
    }
  }
  return new Set([...reached].slice(first.length));
}
