// Gathers the queues and the stranded tasks, which only groups that serve can tell.

import { messageOf } from "./api.js";
import { badge, note, show } from "./dom.js";
import { counted, number } from "./format.js";
import { showQueues } from "./queues.js";
import { notePaused } from "./release.js";
import { offerZones } from "./search.js";
import { arrange } from "./steady-rows.js";
import { sweep } from "./sweep.js";
import { taskTable } from "./tasks.js";

const MAX_QUEUES = 5_000;
const MAX_TASKS_IN_A_STATE = 200;
const MAX_SWEEP_MS = 8_000;

/**
 * @template T
 * @typedef {import("./sweep.js").Swept<T>} Swept
 */

export async function refreshWork() {
  try {
    /** @type {Swept<Queue>} */
    const queues = await briefSweep("queues", {}, MAX_QUEUES);
    showQueues(queues.items, gapsIn([queues], "queues"));
    showCounts(queues.items, queues.isCut || queues.unavailable > 0);
    notePaused(queues.items);
    offerZones(queues.items.map(({ zone }) => zone));
    showStranded([await stranded("overdue", queues), await stranded("dead", queues)]);
  } catch (error) {
    showQueues([], messageOf(error));
    showCounts([], true);
    showStranded([], messageOf(error));
  }
}

/**
 * Spares the groups a search where the counts have shown that it would find nothing.
 * @param {"overdue" | "dead"} state @param {Swept<Queue>} queues @returns {Promise<Swept<Task>>}
 */
async function stranded(state, queues) {
  return queues.isCut || queues.items.some((queue) => queue[state] > 0)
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

/** @param {Queue[]} queues @param {boolean} isPartial */
function showCounts(queues, isPartial) {
  const atLeast = isPartial ? "at least " : "";
  const overdue = queues.reduce((sum, queue) => sum + queue.overdue, 0);
  const dead = queues.reduce((sum, queue) => sum + queue.dead, 0);
  show("stranded-counts", [overdue, dead, isPartial], () => [
    overdue > 0 && badge("poor", `${atLeast}${number(overdue)} overdue`),
    " ",
    dead > 0 && badge("bad", `${atLeast}${number(dead)} dead`),
  ]);
}

/** @param {Swept<Task>[]} sweeps */
function showStranded(sweeps, gaps = gapsIn(sweeps, "tasks")) {
  const tasks = arrange(
    "stranded",
    sweeps.flatMap((swept) => swept.items),
  );
  show("stranded", [tasks, gaps], () => [
    gaps && note("problem", gaps),
    tasks.length > 0
      ? taskTable(tasks, gaps !== "")
      : !gaps && note("empty", "No task is overdue or dead."),
  ]);
}
