// Finds the tasks that go by a name, and says how far an empty answer can be trusted.

import { ApiError, getExactly, messageOf, zonePath } from "./api.js";
import { counted, printable, readingsOf } from "./format.js";
import { locksOf } from "./locks.js";
import { distinct } from "./steady-rows.js";
import { sweep } from "./sweep.js";

const MAX_TASKS = 1_000;
const MAX_SWEEP_MS = 30_000;
const MAX_CONTENTS = 10;
/** A search lists no more of the tasks that wait for one lock in one zone. */
const MOST_WAITING = 10;

/**
 * @typedef {object} Findings
 * @property {Task[]} tasks
 * @property {string} gap what failed, so that tasks may be missing; empty if nothing did
 * @property {string} none what it means if there are no tasks and no gap
 * @property {string} [limit] what this search or this token cannot show
 */

/**
 * @param {Bearer} bearer @param {string} name @param {string} zone may be empty
 * @param {AbortSignal} abandoned @returns {Promise<Findings>} never rejects
 */
export async function lookUp(bearer, name, zone, abandoned) {
  try {
    return await (bearer.may.includes("search")
      ? inAllZones(name, bearer.zone_prefix, abandoned)
      : inOneZone(name, zone));
  } catch (error) {
    return { tasks: [], gap: messageOf(error), none: "" };
  }
}

/** @param {string} name @param {string} prefix @param {AbortSignal} abandoned */
async function inAllZones(name, prefix, abandoned) {
  const patience = AbortSignal.any([abandoned, AbortSignal.timeout(MAX_SWEEP_MS)]);
  /** @type {import("./sweep.js").Swept<Task>[]} */
  const sweeps = await Promise.all(
    readingsOf(name).map((reading) => sweep("tasks", { name: reading }, MAX_TASKS, patience)),
  );
  const unavailable = Math.max(...sweeps.map((swept) => swept.unavailable));
  const isCut = sweeps.some((swept) => swept.isCut);
  const cut = isCut ? "The search stopped before its end. The command viewq search goes on." : "";
  const where = prefix ? `the zones that begin with "${printable(prefix)}"` : "any zone";
  const tasks = distinct(sweeps.flatMap((swept) => swept.items));
  return {
    tasks,
    limit: hasFullLock(tasks)
      ? `More tasks may be waiting for this lock: a search lists only ${MOST_WAITING} of them.`
      : "",
    gap: unavailable > 0 ? `${counted(unavailable, "group")} could not answer.` : cut,
    none:
      `Nothing is held or dead under this name in ${where}. ` +
      "A waiting task is found only by its exact id or lock, and a finished one by its exact id.",
  };
}

/** @param {Task[]} tasks */
function hasFullLock(tasks) {
  /** @type {Map<string, number>} */
  const waiting = new Map();
  for (const task of tasks.filter((it) =>
    ["ready", "delayed", "blocked"].includes(it.state ?? ""),
  )) {
    for (const lock of locksOf(task)) {
      const key = JSON.stringify([task.zone, lock]);
      waiting.set(key, (waiting.get(key) ?? 0) + 1);
    }
  }
  return [...waiting.values()].some((count) => count >= MOST_WAITING);
}

/** Serves a token that may not search. @param {string} name @param {string} zone */
async function inOneZone(name, zone) {
  if (!zone) {
    return { tasks: [], gap: "This token must name the zone to look in.", none: "" };
  }
  const places = spellingsOf(zone).flatMap((where) =>
    spellingsOf(name).map((what) => ({ where, what })),
  );
  const [ofWorkers, ofOthers] = await Promise.all([
    settled(places.map(({ where, what }) => heldBy(where, what))),
    settled(places.flatMap(({ where, what }) => tasksAndLocks(where, what))),
  ]);
  const isLimited = ofWorkers.errors.some((error) => hasCode(error, "forbidden"));
  const [failure] = [
    ...ofOthers.errors.filter((error) => !hasCode(error, "task_not_found")),
    ...ofWorkers.errors.filter((error) => !hasCode(error, "forbidden")),
  ];
  const absence = isLimited ? "No task or held lock has" : "Found nothing by";
  return {
    tasks: distinct([...ofWorkers.tasks, ...ofOthers.tasks]),
    gap: failure ? messageOf(failure) : "",
    none: `${absence} exactly this name in exactly this zone. This token cannot try other spellings.`,
    limit: isLimited
      ? "This token may not look up other workers, so it does not show what one of this name holds."
      : "",
  };
}

/** @param {Promise<Task[]>[]} lookUps */
async function settled(lookUps) {
  const answers = await Promise.allSettled(lookUps);
  return {
    tasks: answers.flatMap((answer) => (answer.status === "fulfilled" ? answer.value : [])),
    errors: answers.flatMap((answer) => (answer.status === "rejected" ? [answer.reason] : [])),
  };
}

/** @param {unknown} error @param {string} code */
function hasCode(error, code) {
  return error instanceof ApiError && error.code === code;
}

/** @param {string} typed */
export function spellingsOf(typed) {
  return [...new Set([typed, ...readingsOf(typed.trim() || typed)])];
}

/** @param {string} zone @param {string} worker @returns {Promise<Task[]>} */
async function heldBy(zone, worker) {
  /** @type {{held: Task[]}} */
  const { held } = await getExactly(zonePath(zone, "workers", worker));
  return held.map((task) => ({ ...task, zone, holder: worker }));
}

/** @param {string} zone @param {string} name @returns {Promise<Task[]>[]} */
function tasksAndLocks(zone, name) {
  /** @template T @param {string} kind @returns {Promise<T>} */
  const read = async (kind) => getExactly(zonePath(zone, kind, name));
  return [
    read("tasks").then((/** @type {Task} */ task) => [{ ...task, zone }]),
    read("locks").then((/** @type {{task?: Task, holders?: Task[]}} */ { task, holders = [] }) =>
      task ? [task, ...holders.slice(1)].map((it) => ({ ...it, zone })) : [],
    ),
  ];
}

/** Adds the payloads and results of the first few, which a search leaves out. @param {Task[]} tasks */
export function withContents(tasks) {
  return Promise.all(
    tasks.map(async (task, index) => {
      if (index >= MAX_CONTENTS || task.payload !== undefined) {
        return task;
      }
      try {
        /** @type {Task} */
        const whole = await getExactly(zonePath(task.zone, "tasks", task.id));
        return { ...task, payload: whole.payload, result: whole.result };
      } catch {
        return task; // Who holds it matters more than what it carries.
      }
    }),
  );
}
