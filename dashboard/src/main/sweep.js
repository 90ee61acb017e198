// Reads a list across zones, page by page, and keeps track of what it lacks.

import { get } from "./api.js";

const MAX_PAGE_SIZE = 1_000;
const MAX_OLD_ROWS = 5_000;

/**
 * @template T
 * @typedef {{items: T[], unavailable: number, isCut: boolean}} Swept
 */

/**
 * @template T
 * @param {"queues" | "tasks" | "quarantines"} kind @param {Record<string, string>} query @param {number} most
 * @param {AbortSignal} enough ends the list after the page that is being read
 * @returns {Promise<Swept<T>>}
 */
export async function sweep(kind, query, most, enough) {
  const parameters = new URLSearchParams(query);
  /** @type {Swept<T>} */
  const swept = { items: [], unavailable: 0, isCut: true };
  // A full page has a next even if nothing follows, so only one more item shows that something does.
  while (swept.isCut && swept.items.length <= most && !enough.aborted) {
    parameters.set("limit", String(Math.min(most + 1 - swept.items.length, MAX_PAGE_SIZE)));
    /** @type {Record<typeof kind, T[]> & {unavailable_groups: number[], next?: string}} */
    const page = await get(`v1/${kind}?${parameters}`);
    swept.items.push(...page[kind]);
    swept.unavailable += page.unavailable_groups.length;
    swept.isCut = page.next !== undefined;
    parameters.set("after", page.next ?? "");
  }
  return {
    ...swept,
    items: swept.items.slice(0, most),
    isCut: swept.isCut || swept.items.length > most,
  };
}

/**
 * Adds those of the earlier rows that an incomplete reading lacks, marked as old.
 * @template {{isOld?: boolean}} T @param {T[]} fresh @param {T[]} earlier @param {(row: T) => string} keyOf
 * @returns {T[]}
 */
export function withOld(fresh, earlier, keyOf) {
  const seen = new Set(fresh.map(keyOf));
  const missing = earlier.filter((row) => !seen.has(keyOf(row))).slice(-MAX_OLD_ROWS);
  return [...fresh, ...missing.map((row) => ({ ...row, isOld: true }))];
}
