// The History buttons, and the dialog that shows a task's times and events.

import { guarded, uncover } from "./aim.js";
import { getExactly, messageOf, zonePath } from "./api.js";
import { badge, byId, el, fill, jsonText, moment, note, userText } from "./dom.js";
import { duration, printable, time } from "./format.js";
import { keyOf } from "./steady-rows.js";

/** The tones of states, and of the events that lead to them.
 * @type {Record<string, import("./dom.js").Tone>} */
export const TONES = { overdue: "poor", dead: "bad", completed: "good", cancel_requested: "fair" };

/** @param {Task} task */
export function historyButton(task) {
  const button = el("button", { type: "button", onclick: () => open(task) }, "History");
  return guarded(button, `history ${keyOf(task)}`);
}

/** @param {Task} task */
async function open({ zone, id }) {
  const dialog = /** @type {HTMLDialogElement} */ (byId("dialog"));
  const body = el("div", { className: "history" }, note("quiet", "Looking…"));
  const dismiss = () => {
    dialog.close();
    uncover();
  };
  // Close is at the top, where it stays while the events arrive and make the dialog taller.
  const close = el("button", { type: "button", onclick: dismiss }, "Close");
  const title = el("span", {}, "History of ", userText(id), " in ", userText(zone));
  fill(dialog, el("header", {}, el("h2", {}, title), close), body);
  dialog.oncancel = dismiss;
  dialog.showModal();

  const readAtMs = Date.now();
  /** @template T @param {string[]} below @returns {Promise<T>} */
  const read = async (...below) => getExactly(zonePath(zone, "tasks", id, ...below));
  /** @type {[PromiseSettledResult<Task>, PromiseSettledResult<{events: TaskEvent[]}>]} */
  const [task, history] = await Promise.allSettled([read(), read("history")]);
  fill(
    body,
    task.status === "fulfilled" ? summary(task.value) : unknown("Its state", task.reason),
    ...(history.status === "fulfilled"
      ? story(history.value.events)
      : [unknown("Its history", history.reason)]),
    note("quiet", `As of ${time(readAtMs)}.`),
  );
}

/** Names the tasks that a blocked one waits for. @param {Task} task */
export function awaited({ waiting_for = [] }) {
  return el(
    "span",
    { className: "wrapped" },
    ...waiting_for.flatMap((id, index) => [index > 0 && ", ", userText(id)]),
  );
}

/** @param {string} what @param {unknown} error */
function unknown(what, error) {
  return note("problem", `${what} is not known. ${printable(messageOf(error))}`);
}

/** @param {Task} task */
function summary(task) {
  const { state = "", holder, tag, enqueued_at, claimed_at, due_at, finished_at } = task;
  /** @type {[string, import("./dom.js").Child][]} */
  const facts = [
    ["State", badge(TONES[state] ?? "", state)],
    ["Holder", userText(holder)],
    ["Wave", userText(tag)],
    ["Waits for", state === "blocked" && awaited(task)],
    ["If one is cancelled", state === "blocked" && task.on_cancelled && "It goes on"],
    ["Enqueued", moment(enqueued_at)],
    ["Last claimed", moment(claimed_at)],
    [state === "delayed" ? "Delayed until" : "End of lease", moment(due_at)],
    ["Finished", moment(finished_at)],
  ];
  return el(
    "dl",
    {},
    ...facts.map(
      ([name, value]) => value && el("div", {}, el("dt", {}, name), el("dd", {}, value)),
    ),
  );
}

/** @param {TaskEvent[]} events */
function story(events) {
  if (events.length === 0) {
    return [note("empty", "No event of this task is kept.")];
  }
  return [
    events[0]?.event !== "enqueued" &&
      note("quiet", "Earlier events are left out: these are the last that are kept, up to 100."),
    ...events.map((event, index) => entry(event, events[index - 1])),
  ];
}

/** @param {TaskEvent} current @param {TaskEvent} [previous] */
function entry({ event, at, queue, attempt, worker, by, reason, result }, previous) {
  const laterMs = previous ? Date.parse(at) - Date.parse(previous.at) : 0;
  const details = [
    event === "claimed" && [`attempt ${attempt}`],
    worker !== undefined && ["holder ", userText(worker)],
    by !== undefined && by !== worker && ["by ", userText(by)],
    queue !== previous?.queue && ["in queue ", userText(queue)],
    laterMs >= 1000 && [`${duration(laterMs)} later`],
  ].filter((detail) => detail !== false);
  return el(
    "div",
    { className: "event" },
    moment(at),
    el(
      "span",
      {},
      badge(TONES[event] ?? "", event.replace("_", " ")),
      ...details.flatMap((detail, index) => [index === 0 ? " " : ", ", ...detail]),
    ),
    reason !== undefined && el("small", {}, "Reason: ", userText(reason)),
    result !== undefined && el("small", {}, jsonText(result)),
  );
}
