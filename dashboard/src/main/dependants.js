// Finds what a cancellation does to the tasks that wait: most are cancelled too, but some start.

import { get, zonePath } from "./api.js";
import { counted } from "./format.js";

/**
 * @typedef {object} Reach the tasks that meet one fate
 * @property {Set<string>} certain their ids
 * @property {Set<string>} possible those that depend on tasks which may still be completed
 * @property {number} most a bound on both together, or Infinity if none is known
 */

/**
 * @typedef {object} Dependants
 * @property {Reach} cancelled
 * @property {Reach} started those with `on_cancelled: "continue"` that then wait for nothing
 * @property {boolean} isExact if not, the sets are empty, and only the bounds are known
 */

/**
 * @typedef {object} Cancellation
 * @property {string} zone
 * @property {(task: Task) => boolean} covers
 * @property {(task: Task) => boolean} isCertain whether a task that it covers is sure to be cancelled
 * @property {number} blocked how many of the tasks that it covers are
 */

const MOST_FOLLOWED = 2_000;
const MOST_LISTED = 20_000;
/** A recall may be urgent, so on a slow link its dialog makes do with a bound. */
const PATIENCE_MS = 3_000;
const READS_AT_ONCE = 4;

/** @type {Dependants} */
export const NONE = { ...bounded(0, 0), isExact: true };

/**
 * It never rejects, since no count may stand in a recall's way.
 * @param {Cancellation} cancellation @returns {Promise<Dependants>}
 */
export async function findDependants(cancellation) {
  const { zone, covers, blocked } = cancellation;
  const signal = AbortSignal.timeout(PATIENCE_MS);
  let known = bounded(Number.POSITIVE_INFINITY, Number.POSITIVE_INFINITY);
  try {
    /** @type {{queues: Queue[]}} */
    const { queues } = await get(zonePath(zone, "queues"), {}, signal);
    const all = queues.reduce((sum, queue) => sum + (queue.blocked ?? 0), 0);
    if (all <= blocked) {
      return NONE;
    }
    known = bounded(all - blocked, all - blocked);
    if (all <= MOST_LISTED) {
      const tasks = await readBlocked(zone, queues, signal);
      const others = [...tasks.values()].filter((task) => !covers(task));
      const continuing = others.filter(continues).length;
      known = bounded(others.length - continuing, continuing);
      return all <= MOST_FOLLOWED ? await follow(cancellation, tasks, others, signal) : known;
    }
  } catch {
    // The bound is still true.
  }
  return known;
}

/** @param {string} zone @param {Task[]} held those that are sure to be cancelled */
export async function findDependantsOf(zone, held) {
  const ids = new Set(held.map(({ id }) => id));
  return ids.size === 0
    ? NONE
    : findDependants({ zone, covers: ({ id }) => ids.has(id), isCertain: () => true, blocked: 0 });
}

/**
 * Whether a task would now be cancelled or started that the user was not told of, or only as a
 * possibility.
 * @param {Dependants} now @param {Dependants} shown
 */
export function exceeds(now, shown) {
  const exceedsIn = (/** @type {Reach} */ present, /** @type {Reach} */ told) =>
    shown.isExact
      ? !now.isExact ||
        [...present.certain].some((id) => !told.certain.has(id)) ||
        [...present.possible].some((id) => !told.certain.has(id) && !told.possible.has(id))
      : present.most > told.most;
  return exceedsIn(now.cancelled, shown.cancelled) || exceedsIn(now.started, shown.started);
}

/**
 * Returns nothing if there are none.
 * @param {string} action begins the sentence @param {Dependants} dependants
 */
export function describeDependants(action, { cancelled, started, isExact }) {
  const others = (/** @type {number} */ count) => counted(count, "other task");
  const bound = (/** @type {Reach} */ { most }) =>
    Number.isFinite(most) ? `up to ${others(most)}` : "they could not be counted";
  const sentences = isExact
    ? [
        cancelled.certain.size > 0 &&
          `${action} also cancels ${others(cancelled.certain.size)} waiting for its own.`,
        cancelled.possible.size > 0 &&
          `If the holders stop, it also cancels ${others(cancelled.possible.size)} waiting for theirs.`,
        started.certain.size > 0 &&
          `${action} STARTS ${others(started.certain.size)} set to continue, which devices can then be given.`,
        started.possible.size > 0 &&
          `Once the holders stop or finish, ${others(started.possible.size)} set to continue can START.`,
      ]
    : [
        cancelled.most > 0 &&
          `${action} also cancels those that wait for its tasks: ${bound(cancelled)}.`,
        started.most > 0 &&
          `${action} STARTS waiting tasks that are set to continue, which devices can then be given: ${bound(started)}.`,
      ];
  return sentences.filter(Boolean).join(" ");
}

/** @param {number} cancelled @param {number} started @returns {Dependants} */
function bounded(cancelled, started) {
  const upTo = (/** @type {number} */ most) => ({ certain: new Set(), possible: new Set(), most });
  return { cancelled: upTo(cancelled), started: upTo(started), isExact: false };
}

/** @param {Task} task */
function continues(task) {
  return task.on_cancelled === "continue";
}

/**
 * @param {Cancellation} cancellation @param {Map<string, Task>} tasks the blocked ones, to add to
 * @param {Task[]} others those of them that it does not cover @param {AbortSignal} signal
 * @returns {Promise<Dependants>}
 */
async function follow({ zone, covers, isCertain }, tasks, others, signal) {
  const unread = [...waitersById(others).keys()].filter((id) => !tasks.has(id));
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
  const sure = outcomeOf(covered.filter(isCertain), others);
  const atMost = outcomeOf(covered, others);
  return {
    cancelled: reachOf(sure.cancelled, atMost.cancelled),
    started: reachOf(sure.started, atMost.started),
    isExact: true,
  };
}

/** @param {Task[]} first those that are cancelled @param {Task[]} blocked */
function outcomeOf(first, blocked) {
  const waiters = waitersById(blocked.filter((task) => !continues(task)));
  const ended = new Set(first.map(({ id }) => id));
  for (const id of ended) {
    for (const waiter of waiters.get(id) ?? []) {
      ended.add(waiter);
    }
  }
  const started = blocked
    .filter(continues)
    .filter(({ waiting_for = [] }) => waiting_for.some((id) => ended.has(id)))
    .filter(({ waiting_for = [] }) => waiting_for.every((id) => ended.has(id)));
  return { cancelled: [...ended].slice(first.length), started: started.map(({ id }) => id) };
}

/** @param {string[]} sure @param {string[]} atMost @returns {Reach} */
function reachOf(sure, atMost) {
  const certain = new Set(sure);
  const possible = new Set(atMost.filter((id) => !certain.has(id)));
  return { certain, possible, most: certain.size + possible.size };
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
