// The dialog that says what a write will do, and then what it did.

import { armLater, uncover } from "./aim.js";
import { byId, el, fill, note } from "./dom.js";

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {import("./write-once.js").Outcome} Outcome */

/**
 * @typedef {object} Question
 * @property {string} verb begins the title
 * @property {() => Child[]} subject follows it, and also names the outcome
 * @property {Child[]} consequences
 * @property {string} button
 * @property {string} progress what is said while it is under way
 * @property {(reason: string, report: (progress: string) => void) => Promise<Outcome>} write never rejects
 * @property {string} [reason] what the field for one begins with; without it, there is no field
 * @property {Outcome} [failure] the last, which a second tap may close unseen
 * @property {(failure: Outcome, reason: string) => void} [askAgain]
 */

/** @type {(() => void)[]} */
const refreshes = [];

/** @param {() => void} refresh */
export function afterEachWrite(refresh) {
  refreshes.push(refresh);
}

// A dialog is about what the page showed, so Back must not leave it over something else.
addEventListener("hashchange", () => {
  const dialog = /** @type {HTMLDialogElement} */ (byId("dialog"));
  if (dialog.open) {
    dialog.dispatchEvent(new Event("cancel"));
  }
  dialog.replaceChildren(el("span"));
});

/** Returns a function that tells whether the user has since turned to another dialog or view. */
export function watchDialog() {
  const shown = byId("dialog").firstChild;
  return () => byId("dialog").firstChild !== shown;
}

/** @param {Question} question */
export function confirm(question) {
  const { subject, button, askAgain } = question;
  let { failure } = question;
  const dialog = /** @type {HTMLDialogElement} */ (byId("dialog"));
  const reason = el("input", {
    placeholder: "Reason (optional)",
    ariaLabel: "Reason",
    maxLength: 1_000,
    value: question.reason ?? "",
  });
  const status = el("div", { role: "alert" }, failure && note("problem", failure.text));
  const go = el("button", { type: "button", className: "primary" }, button);
  const dismiss = () => {
    dialog.close();
    uncover();
    if (failure) {
      announce(subject(), failure);
    }
  };
  go.onclick = async () => {
    failure = undefined;
    go.disabled = reason.disabled = true;
    const report = (/** @type {string} */ progress) =>
      fill(status, note("quiet", `${progress}… Closing this does not stop it.`));
    report(question.progress);
    const outcome = await question.write(reason.value, report);
    for (const refresh of refreshes) {
      refresh();
    }
    // By now the dialog may be closed, or about something else.
    if (!dialog.open || !dialog.contains(go)) {
      announce(subject(), outcome);
    } else if (outcome.kind === "changed" && askAgain) {
      askAgain(outcome, reason.value);
    } else if (outcome.kind === "done" || outcome.kind === "partial") {
      dismiss();
      announce(subject(), outcome);
    } else {
      failure = outcome;
      fill(status, note("problem", outcome.text, outcome.mayRetry && " Trying again is safe."));
      fill(go, outcome.mayRetry ? "Try again" : button);
      go.disabled = !outcome.mayRetry; // Hidden, it would let Close move under the finger.
    }
  };
  const close = el("button", { type: "button", onclick: dismiss }, "Close");
  fill(
    dialog,
    el("h2", {}, el("span", {}, `${question.verb} `, ...subject(), "?")),
    ...question.consequences,
    question.reason !== undefined && reason,
    status,
    el("footer", {}, close, go),
  );
  dialog.oncancel = dismiss;
  armLater(go, dialog);
  if (!dialog.open) {
    dialog.showModal();
  }
}

/** Says how a write ended, outside its dialog. @param {Child[]} subject @param {Outcome} outcome */
export function announce(subject, { kind, text }) {
  const notice = el(
    "div",
    { className: `notice ${kind === "done" ? "good" : "bad"}` },
    el("span", {}, el("b", {}, ...subject, ": "), text),
  );
  notice.append(el("button", { type: "button", onclick: () => notice.remove() }, "Dismiss"));
  // They cover the top of the page, so a success gives way to the next outcome.
  byId("notices").querySelector(".good")?.remove();
  byId("notices").append(notice);
}
