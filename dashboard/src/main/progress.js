// The panel of one wave or one queue, which is kept up to date until it is closed.

import { noteReading } from "./age.js";
import { messageOf } from "./api.js";
import { bulkButtons } from "./bulk.js";
import { afterEachWrite } from "./confirm.js";
import { badge, byId, el, fill, inputById, note, show } from "./dom.js";
import { counted, number, printable, readingsOf } from "./format.js";
import { TONES } from "./history.js";
import { followLinks, goTo } from "./links.js";
import { poll } from "./poll.js";
import { TaskPages } from "./task-pages.js";
import { nameOf, readCounts } from "./task-set.js";

const REST_MS = 2_000;

/** @type {Exclude<keyof Counts, "paused" | "quarantined">[]} */
const STATES = [
  "completed",
  "cancelled",
  "dead",
  "overdue",
  "claimed",
  "ready",
  "delayed",
  "blocked",
];

let current = new AbortController();
let hurry = () => {};

/** @param {Bearer} bearer */
export function enableProgress(bearer) {
  byId("wave").onsubmit = (event) => {
    event.preventDefault();
    const typed = (/** @type {string} */ id) => readingsOf(inputById(id).value.trim())[0] ?? "";
    goTo({ zone: typed("wave-zone"), tag: typed("wave-tag") });
  };
  byId("progress-close").onclick = () => goTo({});
  afterEachWrite(() => hurry());
  followLinks((wanted) => {
    current.abort();
    const kind = wanted.has("tag") ? "tag" : "queue";
    const [zone, name] = [wanted.get("zone"), wanted.get(kind)];
    byId("progress").hidden = !zone || !name;
    if (zone && name) {
      begin(bearer, { zone, kind, name });
    }
  });
}

/** @param {Bearer} bearer @param {import("./task-set.js").TaskSet} set */
function begin(bearer, set) {
  current = new AbortController();
  const abandoned = current.signal;
  fill(byId("progress-name"), "Progress of ", ...nameOf(set));
  byId("progress-age").hidden = true;
  show("progress-counts", "looking", () => [note("empty", "Looking…")]);
  show("progress-actions", "none", () => []);
  byId("progress").scrollIntoView({ block: "nearest" });
  const tasks = new TaskPages(set, () => hurry(), abandoned);
  /** @type {Counts | undefined} */
  let counts;
  hurry = poll(async () => {
    const beganAtMs = Date.now();
    const [reading] = await Promise.allSettled([readCounts(set), tasks.refresh()]);
    if (!abandoned.aborted) {
      if (reading.status === "fulfilled") {
        counts = reading.value;
        byId("progress-age").hidden = false;
        noteReading("progress-age", beganAtMs, REST_MS);
      }
      showCounts(counts, reading.status === "rejected" ? printable(messageOf(reading.reason)) : "");
      const buttons = counts ? bulkButtons(bearer, set, counts) : [];
      show(
        "progress-actions",
        buttons.map((it) => it.dataset.subject),
        () => buttons,
      );
    }
    return REST_MS;
  }, abandoned);
}

/** @param {Counts | undefined} counts @param {string} failure */
function showCounts(counts, failure) {
  const parts = STATES.map((state) => ({ state, count: counts?.[state] ?? 0 })).filter(
    ({ count }) => count > 0,
  );
  const total = parts.reduce((sum, { count }) => sum + count, 0);
  const finished = counts ? counts.completed + counts.cancelled : 0;
  show("progress-counts", [parts, failure, !counts, counts?.paused, counts?.quarantined], () => [
    counts?.quarantined &&
      el("p", {}, badge("bad", "quarantined"), " No device is given its tasks until viewq resume."),
    counts?.paused && el("p", {}, badge("fair", "paused"), " No device is given its tasks."),
    failure && note("problem", `${counts ? "These counts are old." : "Not known."} ${failure}`),
    counts &&
      total === 0 &&
      note(
        "empty",
        "No task goes by exactly this name in exactly this zone, or all finished long ago.",
      ),
    ...(total === 0
      ? []
      : [
          el(
            "p",
            {},
            el("b", {}, `${Math.floor((100 * finished) / total)}% finished:`),
            ` ${number(finished)} of ${counted(total, "task")}`,
          ),
          el(
            "div",
            { className: "bar" },
            ...parts.map(({ state, count }) => segment(state, count / total)),
          ),
          el(
            "p",
            { className: "legend" },
            ...parts.map(({ state, count }) => badge(toneOf(state), `${number(count)} ${state}`)),
          ),
        ]),
  ]);
}

/** @param {string} state @param {number} share */
function segment(state, share) {
  const part = el("span", { className: `${toneOf(state)} ${state}`, title: state });
  part.style.width = `${100 * share}%`;
  return part;
}

/** @param {string} state @returns {import("./dom.js").Tone} */
function toneOf(state) {
  return state === "claimed" ? "busy" : (TONES[state] ?? "");
}
