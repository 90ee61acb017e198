// Shows the tasks that go by a name, and keeps them up to date until the search is closed.

import { noteReading } from "./age.js";
import { capacityNotes, MOST_LOCKS_READ, readCapacities } from "./capacities.js";
import { afterEachWrite } from "./confirm.js";
import { byId, el, fill, inputById, jsonText, note, show, userText } from "./dom.js";
import { folded, number, printable } from "./format.js";
import { followLinks, goTo, linkTo } from "./links.js";
import { locksOf } from "./locks.js";
import { lookUp, spellingsOf, withContents } from "./look-up.js";
import { poll } from "./poll.js";
import { arrange, forgetRows, keyOf } from "./steady-rows.js";
import { withOld } from "./sweep.js";
import { QUEUE_COLUMN, taskTable } from "./tasks.js";

const MAX_ROWS = 100;
const MIN_REST_MS = 5_000;
const MAX_REST_MS = 60_000;
const REST_PER_SEARCH_TIME = 10;

/** @type {import("./dom.js").Column<Task>[]} */
const COLUMNS = [
  QUEUE_COLUMN,
  { title: "Attempt", cell: ({ attempt }) => number(attempt) },
  { title: "Payload or result", cell: contents },
];

let current = new AbortController();
let hurry = () => {};
/** @type {string[]} */
let zones = [];

/** @param {Bearer} bearer */
export function enableSearch(bearer) {
  const form = byId("search");
  form.hidden = false;
  form.onsubmit = (event) => {
    event.preventDefault();
    goTo({ find: inputById("search-name").value, zone: inputById("search-zone").value });
  };
  byId("found-close").onclick = () => goTo({});
  afterEachWrite(() => hurry());
  followLinks((wanted) => {
    current.abort();
    const [name, zone] = [wanted.get("find"), wanted.get("zone") ?? ""];
    byId("found").hidden = !name;
    if (name) {
      inputById("search-name").value = name;
      inputById("search-zone").value = zone;
      begin(bearer, name, zone);
    }
  });
}

/** @param {string[]} names may repeat */
export function offerZones(names) {
  zones = [...new Set(names)].sort();
  show("zones", zones, () => zones.map((value) => el("option", { value })));
}

/** @param {Bearer} bearer @param {string} name @param {string} zone */
function begin(bearer, name, zone) {
  current = new AbortController();
  const abandoned = current.signal;
  byId("found").hidden = false;
  byId("found-age").hidden = true;
  fill(byId("found-name"), userText(name.trim()));
  byId("found-link").setAttribute("href", linkTo({ find: name, zone }));
  forgetRows("found-tasks");
  /** @type {Task[]} */
  let known = [];
  show("found-tasks", "looking", () => [note("empty", "Looking…")]);
  let isFirst = true;
  hurry = poll(async () => {
    const beganAtMs = Date.now();
    const findings = await lookUp(bearer, name, zone, abandoned);
    const restMs = restAfter(findings, Date.now() - beganAtMs);
    const prefix = zone === bearer.site ? "" : bearer.zone_prefix;
    const content = await contentOf(findings, name, zone, prefix);
    if (!abandoned.aborted) {
      known = withOld(content.rows, findings.gap ? known : [], keyOf).slice(0, MAX_ROWS);
      const rows = arrange("found-tasks", known);
      show("found-tasks", [content, rows], () => render(content, rows));
      if (isFirst) {
        isFirst = false;
        byId("found").scrollIntoView({ block: "nearest" });
      }
      byId("found-age").hidden = false;
      noteReading("found-age", beganAtMs, restMs);
    }
    return restMs;
  }, abandoned);
}

/**
 * A search reads every held task, so a slow one is repeated less often, unless it only waited in vain.
 * @param {import("./look-up.js").Findings} findings @param {number} tookMs
 */
function restAfter({ tasks, gap }, tookMs) {
  const workMs = gap && tasks.length === 0 ? 0 : tookMs;
  return Math.min(MAX_REST_MS, Math.max(MIN_REST_MS, REST_PER_SEARCH_TIME * workMs));
}

/**
 * A mistyped zone must hide nothing, so what other zones have is listed after what this one has.
 * @param {import("./look-up.js").Findings} findings @param {string} name @param {string} zone
 * @param {string} prefix
 */
async function contentOf({ tasks, gap, none, limit }, name, zone, prefix) {
  const wanted = folded(zone);
  const isHere = (/** @type {Task} */ task) => !wanted || folded(task.zone) === wanted;
  const elsewhere = tasks.filter((task) => !isHere(task));
  const isForbidden = wanted !== "" && !wanted.startsWith(folded(prefix));
  const listed = [...holdersFirst(tasks.filter(isHere)), ...holdersFirst(elsewhere)].slice(
    0,
    MAX_ROWS,
  );
  const lockZones = isForbidden ? [] : zonesToAsk(zone);
  const [rows, capacities] = await Promise.all([
    withContents(listed),
    readCapacities(listed, locksNamed(name, lockZones, tasks)),
  ]);
  return {
    rows,
    capacities,
    needsZone: !wanted && lockZones.length === 0,
    unlisted: Math.max(0, tasks.length - MAX_ROWS),
    elsewhere: elsewhere.length,
    gap: isForbidden ? `This token is only for zones whose names begin with '${prefix}'.` : gap,
    none,
    limit,
  };
}

/** @param {Task[]} tasks */
function holdersFirst(tasks) {
  return tasks.toSorted((a, b) => Number(a.holder === undefined) - Number(b.holder === undefined));
}

/** A closed lock that no task names is found only by asking its zone. @param {string} typed */
function zonesToAsk(typed) {
  if (!folded(typed)) {
    return zones.length <= MOST_LOCKS_READ / 2 ? zones : [];
  }
  const alike = zones.filter((zone) => folded(zone) === folded(typed));
  return alike.length > 0 ? alike : spellingsOf(typed);
}

/** @param {string} name @param {string[]} asked zones @param {Task[]} found */
function locksNamed(name, asked, found) {
  return [
    ...found.flatMap((task) =>
      locksOf(task)
        .filter((lock) => folded(lock) === folded(name))
        .map((lock) => ({ zone: task.zone, lock })),
    ),
    ...asked.flatMap((zone) => spellingsOf(name).map((lock) => ({ zone, lock }))),
  ];
}

/** @param {Awaited<ReturnType<typeof contentOf>>} content
 * @param {ReturnType<typeof arrange>} rows */
function render(content, rows) {
  const { rows: fresh, capacities, needsZone, unlisted, elsewhere, gap, none, limit } = content;
  if (rows.length === 0) {
    return gap
      ? [note("problem", `Not known. ${printable(gap)}`)]
      : [
          ...capacityNotes(capacities),
          note("empty", none),
          needsZone &&
            note("quiet", "To see whether a lock of this name is closed, name its zone."),
          limit && note("problem", limit),
        ];
  }
  return [
    gap && note("problem", `${fresh.length > 0 ? "Incomplete" : "Not known"}. ${printable(gap)}`),
    elsewhere > 0 && note("problem", `Found ${number(elsewhere)} outside the zone that you named.`),
    ...capacityNotes(capacities),
    limit && note("quiet", limit),
    taskTable(rows, gap !== "", COLUMNS),
    unlisted > 0 && note("quiet", `And ${number(unlisted)} more.`),
  ];
}

/** @param {Task} task */
function contents({ payload, result }) {
  return jsonText(payload === undefined ? result : payload);
}
