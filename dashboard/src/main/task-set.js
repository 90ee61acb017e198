// The tasks of one zone that have a tag, or are in a queue.

import { get, zonePath } from "./api.js";
import { el, userText } from "./dom.js";
import { linkTo } from "./links.js";

/** @typedef {{zone: string, kind: "tag" | "queue", name: string}} TaskSet */

/** @param {TaskSet} set */
export function nameOf({ zone, kind, name }) {
  return [kind === "tag" ? "wave " : "queue ", userText(name), " in ", userText(zone)];
}

/** @param {TaskSet} set @returns {Promise<Counts>} */
export async function readCounts({ zone, kind, name }) {
  return get(zonePath(zone, `${kind}s`, name), { "Viewq-Episodes": "true" });
}

/** Shows its name, which leads to its progress. @param {TaskSet} set */
export function setLink({ zone, kind, name }) {
  return el("a", { href: linkTo({ zone, [kind]: name }) }, userText(name));
}
