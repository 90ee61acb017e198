// The Release buttons, and the dialog that says what a release will do and what it did.

import { armLater, guarded, uncover } from "./aim.js";
import { byId, el, fill, note, userText } from "./dom.js";
import { releaser } from "./releaser.js";
import { keyOf } from "./steady-rows.js";

const RELEASABLE = ["claimed", "overdue", "dead"];

/** @type {(() => void) | undefined} */
let afterRelease;
/** @type {Queue[]} */
let pausedQueues = [];

/** Until this is called there are no buttons. @param {() => void} refresh */
export function enableRelease(refresh) {
  afterRelease = refresh;
}

/** @param {Queue[]} queues */
export function notePaused(queues) {
  pausedQueues = queues.filter(({ paused }) => paused);
}

/** @param {Task} task */
export function releaseButton(task) {
  return (
    afterRelease !== undefined &&
    RELEASABLE.includes(task.state ?? "") &&
    guarded(el("button", { type: "button", onclick: () => confirm(task) }, "Release"), keyOf(task))
  );
}

/**
 * @param {Task} task
 * @param {import("./releaser.js").Outcome} [failure] the last, which a second tap may close unseen
 * @param {string} typedReason
 */
function confirm(task, failure, typedReason = "") {
  const dialog = /** @type {HTMLDialogElement} */ (byId("dialog"));
  const reason = el("input", {
    placeholder: "Reason (optional)",
    ariaLabel: "Reason",
    maxLength: 1_000,
    value: typedReason,
  });
  const status = el("div", { role: "alert" }, failure && note("problem", failure.text));
  const verb = task.cancel_requested ? "Release and cancel" : "Release";
  const go = el("button", { type: "button", className: "primary" }, verb);
  const release = releaser(task);
  const dismiss = () => {
    dialog.close();
    uncover();
    if (failure) {
      announce(task, failure);
    }
  };
  go.onclick = async () => {
    failure = undefined;
    go.disabled = reason.disabled = true;
    fill(status, note("quiet", "Releasing… Closing this does not stop it."));
    const outcome = await release(reason.value);
    afterRelease?.();
    // By now the dialog may be closed, or about another task.
    if (!dialog.open || !dialog.contains(go)) {
      announce(task, outcome);
    } else if (outcome.kind === "cancel_requested") {
      confirm({ ...task, cancel_requested: true }, outcome, reason.value);
    } else if (outcome.kind === "done") {
      dismiss();
      announce(task, outcome);
    } else {
      failure = outcome;
      fill(status, note("problem", outcome.text, outcome.mayRetry && " Trying again is safe."));
      fill(go, outcome.mayRetry ? "Try again" : verb);
      go.disabled = !outcome.mayRetry; // Hidden, it would let Close move under the finger.
    }
  };
  const close = el("button", { type: "button", onclick: dismiss }, "Close");
  fill(
    dialog,
    el("h2", {}, el("span", {}, "Release ", ...nameOf(task), "?")),
    ...consequences(task),
    task.reason && note("quiet", "Last given back because: ", userText(task.reason)),
    reason,
    status,
    el("footer", {}, close, go),
  );
  dialog.oncancel = dismiss;
  armLater(go, dialog);
  if (!dialog.open) {
    dialog.showModal();
  }
}

/** @param {Task} task */
function nameOf({ id, zone }) {
  return [userText(id), " in ", userText(zone)];
}

/** @param {Task} task */
function consequences({ zone, queue, state, holder, lock, attempt, cancel_requested }) {
  const isPaused = pausedQueues.some((each) => each.zone === zone && each.queue === queue);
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
          " because that was requested. No device will be given it again.",
        )
      : el("p", {}, "The task becomes ready for another device.", pause),
    lock !== undefined && el("p", {}, "Its lock ", userText(lock), " becomes free at once."),
  ];
}

/** Says how a release ended, once its dialog is closed. @param {Task} task @param {import("./releaser.js").Outcome} outcome */
function announce(task, { kind, text }) {
  const notice = el(
    "div",
    { className: `notice ${kind === "done" ? "good" : "bad"}` },
    el("span", {}, el("b", {}, ...nameOf(task), ": "), text),
  );
  notice.append(el("button", { type: "button", onclick: () => notice.remove() }, "Dismiss"));
  // They cover the top of the page, so a success gives way to the next outcome.
  byId("notices").querySelector(".good")?.remove();
  byId("notices").append(notice);
}
