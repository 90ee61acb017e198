// Tells which zones of the quarantined groups work again.

import { sweep } from "./sweep.js";

const MOST_GROUPS = 5_000;

/**
 * Returns the prefixes that have been resumed, or nothing if they are not all known.
 * @param {Overview} overview @returns {Promise<string[] | undefined>} never rejects
 */
export async function resumedPrefixes({ groups }) {
  // A search would wait for a group that does not serve, and so hold up the news of that.
  if (!groups.some((it) => it.quarantined) || groups.some((it) => it.state !== "serving")) {
    return undefined;
  }
  try {
    /** @type {import("./sweep.js").Swept<{resumed_prefixes?: string[]}>} */
    const found = await sweep("quarantines", {}, MOST_GROUPS, new AbortController().signal);
    // The prefix wh07- may stand for the zone wh07 too, and the answer does not say.
    const prefixes = found.items
      .flatMap((it) => it.resumed_prefixes ?? [])
      .map((it) => it.replace(/(?<=.)-$/, ""));
    return found.isCut || found.unavailable > 0 ? undefined : [...new Set(prefixes)].sort();
  } catch {
    return undefined;
  }
}
