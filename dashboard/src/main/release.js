// The Release buttons, and what their dialog says that a release will do.

import { guarded } from "./aim.js";
import { confirm } from "./confirm.js";
import { el, note, userText } from "./dom.js";
import { lockNames, locksOf } from "./locks.js";
import { releaser } from "./releaser.js";
import { keyOf } from "./steady-rows.js";

const RELEASABLE = ["claimed", "overdue", "dead"];

let isEnabled = false;
/** @type {Queue[]} */
let pausedQueues = [];

/** Until this is called there are no buttons. */
export function enableRelease() {
  isEnabled = true;
}

/** @param {Queue[]} queues */
export function notePaused(queues) {
  pausedQueues = queues.filter(({ paused }) => paused);
}

/** @param {string} zone */
export function pausedQueuesOf(zone) {
  return pausedQueues.filter((each) => each.zone === zone).map(({ queue }) => queue);
}

/** @param {Task} task */
export function releaseButton(task) {
  return (
    isEnabled &&
    RELEASABLE.includes(task.state ?? "") &&
    guarded(el("button", { type: "button", onclick: () => ask(task) }, "Release"), keyOf(task))
  );
}

/** @param {Task} task @param {import("./write-once.js").Outcome} [failure] */
function ask(task, failure, reason = "") {
  const release = releaser(task);
  confirm({
    verb: "Release",
    subject: () => [userText(task.id), " in ", userText(task.zone)],
    consequences: [
      ...consequences(task),
      task.reason && note("quiet", "Last given back because: ", userText(task.reason)),
    ],
    button: task.cancel_requested ? "Release and cancel" : "Release",
    progress: "Releasing",
    write: (typed) => release(typed),
    reason,
    failure,
    askAgain: (refusal, typed) => ask({ ...task, cancel_requested: true }, refusal, typed),
  });
}

/** @param {Task} task */
function consequences(task) {
  const { zone, queue, state, holder, attempt, cancel_requested } = task;
  const locks = locksOf(task).length;
  const isPaused = pausedQueuesOf(zone).includes(queue);
  const pause = isPaused && " Its queue is paused, so no device gets it until that is resumed.";
  if (holder === undefined) {
    const revival = `It was given up at attempt ${attempt}. It becomes ready again, with its attempts reset.`;
    return [el("p", {}, revival, pause)];
  }
  return [
    el(
      "p",
      {},
      el("b", {}, userText(holder), " may still be carrying it out."),
      state === "claimed" && " Its lease is still running.",
      " Make sure that it has stopped.",
    ),
    cancel_requested
      ? el(
          "p",
          {},
          el("b", {}, "The task will be cancelled,"),
          " because that was requested. No device will be given it again, nor any task that waits for it.",
        )
      : el("p", {}, "The task becomes ready for another device.", pause),
    locks === 1 && el("p", {}, "Its lock ", ...lockNames(task), " becomes free at once."),
    locks > 1 && el("p", {}, "Its locks ", ...lockNames(task), " become free at once."),
  ];
}
