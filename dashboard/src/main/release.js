// The Release buttons, and the dialog that says what a release will do and what it did.

import { byId, el, fill, note, userText } from "./dom.js";
import { releaser } from "./releaser.js";

const RELEASABLE = ["claimed", "overdue", "dead"];

/** @type {(() => void) | undefined} */
let afterRelease;

/** Until this is called there are no buttons. @param {() => void} refresh */
export function enableRelease(refresh) {
  afterRelease = refresh;
}

/** @param {Task} task */
export function releaseButton(task) {
  return (
    afterRelease !== undefined &&
    RELEASABLE.includes(task.state ?? "") &&
    el("button", { type: "button", onclick: () => confirm(task) }, "Release")
  );
}

/** @param {Task} task @param {string} warning @param {string} typedReason */
function confirm(task, warning = "", typedReason = "") {
  const dialog = /** @type {HTMLDialogElement} */ (byId("release"));
  const reason = el("input", {
    placeholder: "Reason (optional)",
    ariaLabel: "Reason",
    maxLength: 1_000,
    value: typedReason,
  });
  const status = el("div", { role: "alert" }, warning && note("problem", warning));
  const verb = task.cancel_requested ? "Release and cancel" : "Release";
  const go = el("button", { type: "button", className: "primary" }, verb);
  const release = releaser(task);
  go.onclick = async () => {
    go.disabled = reason.disabled = true;
    fill(status, note("quiet", "Releasing… Closing this does not stop it."));
    const outcome = await release(reason.value);
    afterRelease?.();
    // By now the dialog may be closed, or about another task.
    if (!dialog.open || !dialog.contains(go)) {
      announce(task, outcome);
    } else if (outcome.kind === "cancel_requested") {
      confirm({ ...task, cancel_requested: true }, outcome.text, reason.value);
    } else if (outcome.kind === "done" && !outcome.isSurprise) {
      dialog.close();
    } else {
      fill(status, note("problem", outcome.text, outcome.mayRetry && " Trying again is safe."));
      fill(go, "Try again");
      go.disabled = false;
      go.hidden = !outcome.mayRetry;
    }
  };
  const close = el("button", { type: "button", onclick: () => dialog.close() }, "Close");
  fill(
    dialog,
    el("h2", {}, el("span", {}, "Release ", ...nameOf(task), "?")),
    ...consequences(task),
    task.reason && note("quiet", "Last given back because: ", userText(task.reason)),
    reason,
    status,
    el("footer", {}, close, go),
  );
  if (!dialog.open) {
    dialog.showModal();
  }
}

/** @param {Task} task */
function nameOf({ id, zone }) {
  return [userText(id), " in ", userText(zone)];
}

/** @param {Task} task */
function consequences({ state, holder, lock, attempt, cancel_requested }) {
  if (holder === undefined) {
    const revival = `It was given up at attempt ${attempt}. It becomes ready again, with its attempts reset.`;
    return [el("p", {}, revival)];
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
      : el("p", {}, "The task becomes ready, and another device can claim it at once."),
    lock !== undefined && el("p", {}, "Its lock ", userText(lock), " becomes free at once."),
  ];
}

/** Reports a release whose dialog was closed. @param {Task} task @param {import("./releaser.js").Outcome} outcome */
function announce(task, { kind, text, isSurprise }) {
  const notice = el(
    "div",
    { className: `notice ${kind === "done" && !isSurprise ? "good" : "bad"}` },
    el("span", {}, el("b", {}, ...nameOf(task), ": "), text),
  );
  notice.append(el("button", { type: "button", onclick: () => notice.remove() }, "Dismiss"));
  byId("notices").append(notice);
}
