// Looks one name up as a task, a worker and a lock, in one zone or in all that are known.

import { ApiError, getExactly, messageOf, zonePath } from "./api.js";
import { byId, el, fill, inputById, note, show, userText } from "./dom.js";
import { counted, number, printable } from "./format.js";
import { taskTable } from "./tasks.js";

const MAX_ZONES = 500;
const ZONES_AT_ONCE = 3;
const MAX_ROWS = 100;
const MAX_JSON_CHARS = 2_000;

/** @typedef {Task & {match: string}} Match */
/** @typedef {{name: string, zones: string[], isEveryZone: boolean}} Query */

/** @type {import("./dom.js").Column<Match>[]} */
const COLUMNS = [
  { title: "Queue", cell: ({ queue }) => userText(queue) },
  { title: "Attempt", cell: ({ attempt }) => number(attempt) },
  { title: "Found by", cell: ({ match }) => match },
  { title: "Payload or result", cell: contents },
];

let known = { zones: /** @type {string[]} */ ([]), isAll: false };
/** @type {Query | undefined} */
let current;

export function enableSearch() {
  const form = byId("search");
  form.hidden = false;
  form.onsubmit = (event) => {
    event.preventDefault();
    const name = inputById("search-name").value;
    const zone = inputById("search-zone").value;
    search(
      zone
        ? { name, zones: [zone], isEveryZone: true }
        : { name, zones: known.zones, isEveryZone: known.isAll },
    );
  };
}

/** @param {string[]} names may repeat @param {boolean} isAll whether no zone can be missing */
export function offerZones(names, isAll) {
  known = { zones: [...new Set(names)].sort(), isAll };
  show("zones", known.zones, () => known.zones.map((value) => el("option", { value })));
}

export function searchAgain() {
  if (current) {
    search({ ...current });
  }
}

/** @param {Query} query */
async function search(query) {
  current = query;
  if (query.zones.length > MAX_ZONES || (query.zones.length === 0 && !query.isEveryZone)) {
    present(query, note("problem", "Name the zone to look in."));
    return;
  }
  present(query, note("empty", "Looking…"));
  const left = [...query.zones];
  /** @type {Match[]} */
  const matches = [];
  let problem = query.isEveryZone ? "" : "Not every zone is known here. Name the zone to be sure.";
  const lookInTurn = async () => {
    for (let zone = left.shift(); zone !== undefined && current === query; zone = left.shift()) {
      for (const found of await Promise.allSettled(lookUp(zone, query.name))) {
        if (found.status === "fulfilled") {
          matches.push(...found.value);
        } else if (!(found.reason instanceof ApiError && found.reason.status === 404)) {
          problem = `Incomplete. ${printable(zone)}: ${messageOf(found.reason)}`;
        }
      }
    }
  };
  await Promise.all(Array.from({ length: ZONES_AT_ONCE }, lookInTurn));
  if (current === query) {
    present(query, problem && note("problem", problem), ...results(query, matches));
  }
}

/** @param {string} zone @param {string} name @returns {Promise<Match[]>[]} */
function lookUp(zone, name) {
  /** @template T @param {string} kind @returns {Promise<T>} */
  const read = async (kind) => getExactly(zonePath(zone, kind, name));
  return [
    read("tasks").then((/** @type {Task} */ task) => [{ ...task, zone, match: "task" }]),
    read("workers").then((/** @type {{held: Task[]}} */ { held }) =>
      held.map((task) => ({ ...task, zone, holder: name, match: "worker" })),
    ),
    read("locks").then((/** @type {{task?: Task}} */ { task }) =>
      task ? [{ ...task, zone, match: "lock" }] : [],
    ),
  ];
}

/** @param {Query} query @param {Match[]} matches */
function results(query, matches) {
  if (matches.length === 0) {
    const where = counted(query.zones.length, "zone");
    return [
      note(
        "empty",
        `Looked in ${where}, and found no such task and nothing held by such a worker or lock.`,
      ),
    ];
  }
  return [
    el("div", { className: "scroll" }, taskTable(matches.slice(0, MAX_ROWS), COLUMNS)),
    matches.length > MAX_ROWS && note("quiet", `And ${number(matches.length - MAX_ROWS)} more.`),
  ];
}

/** @param {Task} task */
function contents({ payload, result }) {
  const text = JSON.stringify(payload === undefined ? result : payload) ?? "";
  const shown = text.length > MAX_JSON_CHARS ? `${text.slice(0, MAX_JSON_CHARS)}…` : text;
  return el("code", { className: "wrapped" }, printable(shown));
}

/** @param {Query} query @param {import("./dom.js").Child[]} children */
function present(query, ...children) {
  const panel = byId("found");
  const close = () => {
    current = undefined;
    panel.hidden = true;
  };
  panel.hidden = false;
  fill(
    panel,
    el(
      "h2",
      {},
      "Search for",
      userText(query.name),
      el("button", { type: "button", onclick: close }, "Close"),
    ),
    ...children,
  );
}
