import { badge, el, note, show } from "./dom.js";
import { counted, ranges, time } from "./format.js";

/** @type {Record<string, import("./dom.js").Tone>} */
const TONES = {
  failover: "poor",
  removed: "poor",
  cold_start: "fair",
  recovered: "bad",
  new_era: "bad",
  joined: "good",
  resumed: "good",
  founded: "good",
};

/** @param {ViewEvent[]} events */
export function showTimeline(events) {
  // An event's time may move by a millisecond from one survey to the next.
  const facts = events.map((event) => ({ ...event, at_ms: time(event.at_ms) }));
  show("timeline", facts, () =>
    events.length > 0
      ? events.map(render)
      : [note("empty", "None that the answering nodes remember.")],
  );
}

/** @param {ViewEvent} event */
function render({ at_ms, cause, reason, groups, partial }) {
  const which =
    groups.length === 1
      ? `Group ${groups[0]}`
      : `${counted(groups.length, "group")}: ${ranges(groups)}`;
  return el(
    "div",
    { className: "event" },
    el("time", { className: "quiet", title: new Date(at_ms).toISOString() }, time(at_ms)),
    el("span", {}, badge(TONES[cause] ?? "", cause.replace("_", " ")), " ", reason),
    el("small", {}, which, partial && ", and perhaps others that no node remembers"),
  );
}
