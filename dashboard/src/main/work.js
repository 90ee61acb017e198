// Gathers the queues and the stranded tasks, which only groups that serve can tell.

import { messageOf } from "./api.js";
import { counted, number } from "./format.js";
import { showGlance } from "./glance.js";
import { showQueues } from "./queues.js";
import { offerZones } from "./search.js";
import { distinct, keyOf } from "./steady-rows.js";
import { noteStopped } from "./stopped-queues.js";
import { showStranded } from "./stranded.js";
import { sweep, withOld } from "./sweep.js";
import { keyOfQueue, noteDepths } from "./trends.js";

const MAX_QUEUES = 5_000;
const MAX_TASKS_IN_A_STATE = 1_000;
const MAX_SWEEP_MS = 8_000;

/**
 * @template T
 * @typedef {import("./sweep.js").Swept<T>} Swept
 */

/** @type {Queue[]} */
let queues = [];
/** @type {Task[]} */
let tasks = [];

/** Returns whether the node answered. Rows that could not be read again stay, marked as old. */
export async function refreshWork() {
  try {
    /** @type {Swept<Queue>} */
    const counts = await briefSweep("queues", {}, MAX_QUEUES);
    noteDepths(counts.items);
    queues = withOld(counts.items, counts.unavailable > 0 ? queues : [], keyOfQueue);
    showQueues(queues, gapsIn([counts], "queues"));
    showGlance(queues, counts.isCut || counts.unavailable > 0 ? "incomplete" : "");
    noteStopped(queues);
    offerZones(queues.map(({ zone }) => zone));
    const sweeps = [
      await stranded("overdue", counts),
      await stranded("dead", counts),
      await stranded("crash_looping", counts),
    ];
    const isPartial = sweeps.some((swept) => swept.unavailable > 0);
    tasks = withOld(
      distinct(sweeps.flatMap((swept) => swept.items)),
      isPartial ? tasks : [],
      keyOf,
    );
    showStranded(tasks, gapsIn(sweeps, "tasks"));
    return true;
  } catch (error) {
    showQueues(withOld([], queues, keyOfQueue), messageOf(error));
    showGlance(queues, "old");
    showStranded(withOld([], tasks, keyOf), messageOf(error));
    return false;
  }
}

/**
 * Spares the groups a search where the counts have shown that it would find nothing.
 * @param {"overdue" | "dead" | "crash_looping"} state @param {Swept<Queue>} queues @returns {Promise<Swept<Task>>}
 */
async function stranded(state, queues) {
  return queues.isCut || queues.items.some((queue) => queue[state])
    ? briefSweep("tasks", { state }, MAX_TASKS_IN_A_STATE)
    : { ...queues, items: [] };
}

/** @template T @param {"queues" | "tasks"} kind @param {Record<string, string>} query
 * @param {number} most @returns {Promise<Swept<T>>} */
function briefSweep(kind, query, most) {
  return sweep(kind, query, most, AbortSignal.timeout(MAX_SWEEP_MS));
}

/** Says what a list lacks, so that it never passes for all there is.
 * @param {Swept<unknown>[]} sweeps @param {string} things */
function gapsIn(sweeps, things) {
  const unavailable = Math.max(0, ...sweeps.map((swept) => swept.unavailable));
  const found = sweeps.reduce((sum, swept) => sum + swept.items.length, 0);
  if (unavailable > 0) {
    return `Incomplete: ${counted(unavailable, "group")} could not answer.`;
  }
  return sweeps.some((swept) => swept.isCut)
    ? `Only the first ${number(found)} were fetched. The command line lists all ${things}.`
    : "";
}
