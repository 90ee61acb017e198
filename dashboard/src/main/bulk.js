// The buttons that recall or release all of a wave's or a queue's tasks, after saying how many.

import { guarded } from "./aim.js";
import { ApiError, messageOf } from "./api.js";
import { announce, confirm } from "./confirm.js";
import { byId, el, note } from "./dom.js";
import { counted, number } from "./format.js";
import { nameOf, readCounts } from "./task-set.js";
import { WriteOnce } from "./write-once.js";

/** @typedef {import("./task-set.js").TaskSet} TaskSet */
/** @typedef {{cancelled: number, cancel_requested: number, released: number}} Result */

/**
 * @typedef {object} Action
 * @property {string} label
 * @property {string} verb
 * @property {string} title
 * @property {string} permission
 * @property {"dead" | "overdue"} [state] that of a release
 * @property {(counts: Counts) => number} size
 * @property {(counts: Counts) => import("./dom.js").Child[]} consequences
 * @property {(result: Result) => string} outcome
 */

const RETRY_MS = 500;

const unheld = (/** @type {Counts} */ it) => it.ready + it.delayed + (it.blocked ?? 0) + it.dead;
const held = (/** @type {Counts} */ it) => it.claimed + it.overdue;

/** @type {Action[]} */
const ACTIONS = [
  {
    label: "Recall all",
    verb: "Recall",
    title: "Recall",
    permission: "produce",
    size: (counts) => unheld(counts) + held(counts),
    consequences: (counts) => [
      el(
        "p",
        {},
        el("b", {}, `${counted(unheld(counts), "task")} will be cancelled.`),
        " That cannot be undone.",
      ),
      held(counts) > 0 &&
        el(
          "p",
          {},
          `Devices hold ${counted(held(counts), "more task")}. They are asked to stop, and may still finish.`,
        ),
    ],
    outcome: ({ cancelled, cancel_requested }) =>
      `${counted(cancelled, "task")} cancelled, and ${number(cancel_requested)} held and asked to stop.`,
  },
  {
    label: "Redrive the dead",
    verb: "Redrive",
    title: "Redrive the dead tasks of",
    permission: "supervise",
    state: "dead",
    size: ({ dead }) => dead,
    consequences: ({ dead }) => [
      el(
        "p",
        {},
        el("b", {}, `${counted(dead, "dead task")} will become ready again,`),
        " with attempts reset.",
      ),
    ],
    outcome: ({ released }) => `${counted(released, "dead task")} made ready.`,
  },
  {
    label: "Take back the overdue",
    verb: "Release",
    title: "Release the overdue tasks of",
    permission: "supervise",
    state: "overdue",
    size: ({ overdue }) => overdue,
    consequences: ({ overdue }) => [
      el(
        "p",
        {},
        el("b", {}, `Devices may still be carrying out ${counted(overdue, "overdue task")}.`),
        " Make sure that they have all stopped.",
      ),
      el(
        "p",
        {},
        "Each task becomes ready for another device, or cancelled if that was requested. Its lock becomes free at once.",
      ),
    ],
    outcome: ({ released }) => `${counted(released, "overdue task")} released.`,
  },
];

/** @param {Bearer} bearer @param {TaskSet} set @param {Counts} counts */
export function bulkButtons(bearer, set, counts) {
  return ACTIONS.filter(
    (action) => bearer.may.includes(action.permission) && action.size(counts) > 0,
  ).map((action) =>
    guarded(
      el("button", { type: "button", onclick: () => ask(action, set) }, action.label),
      JSON.stringify([action.label, set]),
    ),
  );
}

/** @param {Action} action @param {TaskSet} set @param {import("./write-once.js").Outcome} [failure] */
async function ask(action, set, failure, reason = "") {
  const dialog = /** @type {HTMLDialogElement} */ (byId("dialog"));
  const shown = dialog.firstChild;
  /** @type {Counts} */
  let counts;
  try {
    counts = await readCounts(set);
  } catch (error) {
    announce(nameOf(set), { kind: "refused", text: `${messageOf(error)} Nothing was changed.` });
    return;
  }
  if (dialog.firstChild !== shown) {
    return; // The user has opened another meanwhile.
  }
  confirm({
    verb: action.title,
    subject: () => nameOf(set),
    consequences: [
      ...action.consequences(counts),
      note("quiet", "It covers those that there are when you confirm."),
    ],
    button: `${action.verb} ${counted(action.size(counts), "task")}`,
    progress: "Under way",
    write: writer(action, set, action.size(counts)),
    reason: action.state && reason,
    failure,
    askAgain: (refusal, typed) => ask(action, set, refusal, typed),
  });
}

/**
 * @param {Action} action @param {TaskSet} set @param {number} confirmed how many the user was told of
 * @returns {(reason: string) => Promise<import("./write-once.js").Outcome>}
 */
function writer({ state, size, outcome }, set, confirmed) {
  const write = new WriteOnce(set.zone, state ? "release" : "cancel");
  const where = { [set.kind]: set.name };
  // A task that has fallen overdue since is held by a device that nobody has checked on.
  let mustCount = state === "overdue";
  return async (reason) => {
    for (;;) {
      try {
        if (mustCount && size(await readCounts(set)) > confirmed) {
          return {
            kind: "changed",
            text: "Nothing was changed, because more have become overdue.",
          };
        }
        mustCount = false;
        /** @type {Result} */
        const result = await write.send(
          state ? { where, state, reason: reason || null } : { where },
          state ? "released" : "cancelled",
        );
        return { kind: "done", text: outcome(result) };
      } catch (error) {
        // A large one outlasts its request, and goes on.
        if (!(error instanceof ApiError && error.code === "outcome_unknown")) {
          return write.failed(
            error,
            "It may have begun, and then goes on by itself.",
            "Nothing was changed.",
          );
        }
        await new Promise((rested) => setTimeout(rested, RETRY_MS));
      }
    }
  };
}
