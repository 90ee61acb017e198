// The tiles that say whether any work needs a supervisor. Each leads to its list.

import { byId, el, inputById, show } from "./dom.js";
import { duration, number } from "./format.js";

/** @param {Queue[]} queues @param {string} caveat why the figures may be wrong, if they may */
export function showGlance(queues, caveat) {
  const sum = (/** @type {(queue: Queue) => number} */ count) =>
    queues.reduce((total, queue) => total + count(queue), 0);
  const longestMs = Math.max(0, ...queues.map((queue) => queue.oldest_ready_ms ?? 0));
  const isUnknown = caveat !== "" && queues.length === 0;
  /** @param {string} title @param {number} count @param {string} tone @param {string} list @param {string} choice */
  const counter = (title, count, tone, list, choice) => ({
    title,
    value: number(count),
    tone: count > 0 ? tone : "",
    list,
    choice,
  });
  const tiles = [
    counter(
      "Overdue tasks",
      sum((it) => it.overdue),
      "poor",
      "stranded-state",
      "overdue",
    ),
    counter(
      "Dead tasks",
      sum((it) => it.dead),
      "bad",
      "stranded-state",
      "dead",
    ),
    counter(
      "Crash loops",
      sum((it) => it.crash_looping ?? 0),
      "bad",
      "stranded-state",
      "crash_looping",
    ),
    counter(
      "Paused queues",
      sum((it) => Number(it.paused === true)),
      "fair",
      "queue-order",
      "paused",
    ),
    {
      title: "Longest wait",
      // A tile has no room for "at least".
      value: `${queues.some((it) => it.oldest_ready_is_bound) ? "≥ " : ""}${duration(longestMs)}`,
      tone: "",
      list: "queue-order",
      choice: "oldest_ready_ms",
    },
  ];
  show("glance", [tiles, caveat, isUnknown], () =>
    tiles.map(({ title, value, tone, list, choice }) =>
      el(
        "button",
        { type: "button", className: `card ${tone}`, onclick: () => choose(list, choice) },
        el("small", {}, title),
        el("strong", {}, isUnknown ? "?" : value, " ", el("small", {}, caveat)),
      ),
    ),
  );
}

/** @param {string} id that of a list's selector @param {string} choice */
function choose(id, choice) {
  const list = /** @type {HTMLElement} */ (byId(id).closest("section"));
  // The tile counts all rows, so a filter that was left in the list must hide none.
  for (const filter of list.querySelectorAll("input")) {
    filter.value = "";
  }
  inputById(id).value = choice;
  inputById(id).dispatchEvent(new Event("change"));
  list.scrollIntoView();
}
