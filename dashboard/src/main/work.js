// Gathers the queues and the stranded tasks, which only groups that serve can tell.

import { get, messageOf } from "./api.js";
import { badge, note, show } from "./dom.js";
import { counted, number } from "./format.js";
import { showQueues } from "./queues.js";
import { offerZones } from "./search.js";
import { taskTable } from "./tasks.js";

const MAX_QUEUES = 5_000;
const MAX_TASKS_IN_A_STATE = 200;
const MAX_PAGE_SIZE = 1_000;
const MAX_SWEEP_MS = 8_000;

/**
 * @template T
 * @typedef {{items: T[], unavailable: number, isCut: boolean}} Swept
 */

export async function refreshWork() {
  try {
    /** @type {Swept<Queue>} */
    const queues = await sweep("queues", {}, MAX_QUEUES);
    showQueues(queues.items, gapsIn([queues], "queues"));
    showCounts(queues.items);
    offerZones(
      queues.items.map(({ zone }) => zone),
      !queues.isCut && queues.unavailable === 0,
    );
    showStranded([await stranded("overdue", queues), await stranded("dead", queues)]);
  } catch (error) {
    showQueues([], messageOf(error));
    showCounts([]);
    showStranded([], messageOf(error));
  }
}

/**
 * Spares the groups a search where the counts have shown that it would find nothing.
 * @param {"overdue" | "dead"} state @param {Swept<Queue>} queues @returns {Promise<Swept<Task>>}
 */
async function stranded(state, queues) {
  return queues.isCut || queues.items.some((queue) => queue[state] > 0)
    ? sweep("tasks", { state }, MAX_TASKS_IN_A_STATE)
    : { ...queues, items: [] };
}

/**
 * @template T
 * @param {"queues" | "tasks"} kind @param {Record<string, string>} query @param {number} most
 * @returns {Promise<Swept<T>>}
 */
async function sweep(kind, query, most) {
  const endMs = performance.now() + MAX_SWEEP_MS;
  const parameters = new URLSearchParams(query);
  /** @type {Swept<T>} */
  const swept = { items: [], unavailable: 0, isCut: true };
  while (swept.isCut && swept.items.length < most && performance.now() < endMs) {
    parameters.set("limit", String(Math.min(most - swept.items.length, MAX_PAGE_SIZE)));
    /** @type {Record<typeof kind, T[]> & {unavailable_groups: number[], next?: string}} */
    const page = await get(`v1/${kind}?${parameters}`);
    swept.items.push(...page[kind]);
    swept.unavailable += page.unavailable_groups.length;
    swept.isCut = page.next !== undefined;
    parameters.set("after", page.next ?? "");
  }
  return swept;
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

/** @param {Queue[]} queues */
function showCounts(queues) {
  const overdue = queues.reduce((sum, queue) => sum + queue.overdue, 0);
  const dead = queues.reduce((sum, queue) => sum + queue.dead, 0);
  show("stranded-counts", [overdue, dead], () => [
    overdue > 0 && badge("poor", `${number(overdue)} overdue`),
    " ",
    dead > 0 && badge("bad", `${number(dead)} dead`),
  ]);
}

/** @param {Swept<Task>[]} sweeps */
function showStranded(sweeps, gaps = gapsIn(sweeps, "tasks")) {
  const tasks = sweeps.flatMap((swept) => swept.items);
  show("stranded", [tasks, gaps], () => [
    gaps && note("problem", gaps),
    tasks.length > 0 ? taskTable(tasks) : !gaps && note("empty", "No task is overdue or dead."),
  ]);
}
