// The dashboard's only write. Like any client's, it keeps one operation ID through all its tries.

import { ApiError, messageOf, post, zonePath } from "./api.js";
import { byId, el, fill, note, userText } from "./dom.js";

const RELEASABLE = ["claimed", "overdue", "dead"];

/** @type {(() => void) | undefined} */
let afterRelease;

/** Until this is called there are no buttons. @param {() => void} refresh */
export function enableRelease(refresh) {
  afterRelease = refresh;
}

/** A task without a state is one that its worker holds. @param {Task} task */
export function releaseButton(task) {
  return (
    afterRelease !== undefined &&
    RELEASABLE.includes(task.state ?? "claimed") &&
    el("button", { type: "button", onclick: () => confirm(task) }, "Release")
  );
}

/** @param {Task} task */
function confirm(task) {
  const dialog = /** @type {HTMLDialogElement} */ (byId("release"));
  const reason = el("input", {
    placeholder: "Reason (optional)",
    ariaLabel: "Reason",
    maxLength: 1_000,
  });
  const problem = el("p", { className: "problem", role: "alert" });
  const go = el("button", { type: "button", className: "primary" }, "Release");
  const release = releaser(task);
  go.onclick = async () => {
    go.disabled = reason.disabled = true;
    try {
      await release(reason.value);
      dialog.close();
    } catch (error) {
      const isPassing = error instanceof ApiError && error.isPassing;
      const hasChanged = error instanceof ApiError && error.status === 409;
      fill(
        problem,
        hasChanged
          ? "The task has changed since it was shown. It was not released."
          : messageOf(error),
        isPassing && " It may have been released. Trying again is safe.",
      );
      fill(go, "Try again");
      go.disabled = false;
      go.hidden = !isPassing;
    }
    afterRelease?.();
  };
  const close = el("button", { type: "button", onclick: () => dialog.close() }, "Close");
  fill(
    dialog,
    el("h2", {}, el("span", {}, "Release ", userText(task.id), " in ", userText(task.zone), "?")),
    consequence(task),
    task.reason && note("quiet", "Last given back because: ", userText(task.reason)),
    reason,
    problem,
    el("footer", {}, close, go),
  );
  dialog.showModal();
}

/** @param {Task} task */
function consequence({ holder, attempt }) {
  return holder === undefined
    ? el(
        "p",
        {},
        `It was given up at attempt ${attempt}. It becomes ready again, with its attempts reset.`,
      )
    : el(
        "p",
        {},
        el("b", {}, userText(holder), " may still be carrying it out."),
        " Make sure that it has stopped: another device can claim the task, and its lock, at once.",
      );
}

/** Returns a function that releases the task at most once, however often it is called, and only if
 * it is still what the supervisor saw.
 * @param {Task} task */
function releaser({ zone, id, state, holder, attempt }) {
  // A claim that has turned overdue meanwhile is still the one that was meant.
  const expect = { holder, attempt, state: state === "claimed" ? undefined : state };
  /** @type {string | undefined} */
  let operationId;
  return async (/** @type {string} */ reason) => {
    operationId ??= await newOperationId(zone);
    await post(zonePath(zone, "release"), operationId, {
      task: id,
      reason: reason || null,
      expect,
    });
  };
}

/** @param {string} zone */
async function newOperationId(zone) {
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  /** @type {{session: string}} */
  const { session } = await post(zonePath(zone, "sessions"), key, {});
  return `${session}:1`;
}
