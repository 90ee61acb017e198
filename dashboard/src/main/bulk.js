// The buttons that recall or release all of a wave's or a queue's tasks, after saying how many.

import { guarded } from "./aim.js";
import { ApiError, messageOf } from "./api.js";
import { announce, confirm } from "./confirm.js";
import { byId, el } from "./dom.js";
import { counted, number } from "./format.js";
import { planTakeBack } from "./take-back.js";
import { nameOf, readCounts } from "./task-set.js";
import { WriteOnce } from "./write-once.js";

/** @typedef {import("./task-set.js").TaskSet} TaskSet */
/** @typedef {import("./write-once.js").Outcome} Outcome */
/** @typedef {{cancelled: number, cancel_requested: number, released: number}} Result */

/**
 * @typedef {object} Plan what a dialog offers to do
 * @property {number} size
 * @property {import("./dom.js").Child[]} consequences
 * @property {(reason: string) => Promise<Outcome>} write never rejects
 */

/**
 * @typedef {object} Action
 * @property {string} label
 * @property {string} verb
 * @property {string} title
 * @property {string} permission
 * @property {boolean} takesReason
 * @property {(counts: Counts) => number} size
 * @property {(set: TaskSet, counts: Counts) => Plan | Promise<Plan>} plan
 */

const RETRY_MS = 500;

/** @type {Outcome} */
const MORE_HAVE_COME = {
  kind: "changed",
  text: "Nothing was changed, because more such tasks have come since these were counted.",
};

const unheld = (/** @type {Counts} */ it) => it.ready + it.delayed + (it.blocked ?? 0) + it.dead;
const held = (/** @type {Counts} */ it) => it.claimed + it.overdue;

/** @type {Action[]} */
const ACTIONS = [
  {
    label: "Recall all",
    verb: "Recall",
    title: "Recall",
    permission: "produce",
    takesReason: false,
    size: (counts) => unheld(counts) + held(counts),
    plan: planRecall,
  },
  {
    label: "Redrive the dead",
    verb: "Redrive",
    title: "Redrive the dead tasks of",
    permission: "supervise",
    takesReason: true,
    size: ({ dead }) => dead,
    plan: planRedrive,
  },
  {
    label: "Take back the overdue",
    verb: "Release",
    title: "Release the overdue tasks of",
    permission: "supervise",
    takesReason: true,
    size: ({ overdue }) => overdue,
    plan: planTakeBack,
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

/** @param {Action} action @param {TaskSet} set @param {Outcome} [failure] */
async function ask(action, set, failure, reason = "") {
  const dialog = /** @type {HTMLDialogElement} */ (byId("dialog"));
  const shown = dialog.firstChild;
  /** @type {Counts} */
  let counts;
  /** @type {Plan} */
  let plan;
  try {
    counts = await readCounts(set);
    plan = await action.plan(set, counts);
  } catch (error) {
    announce(nameOf(set), unread(error));
    return;
  }
  if (dialog.firstChild !== shown) {
    return; // The user has opened another meanwhile.
  }
  let hasBegun = false;
  const countAgain = () =>
    readCounts(set).then((now) => action.size(now) > action.size(counts) && MORE_HAVE_COME, unread);
  confirm({
    verb: action.title,
    subject: () => nameOf(set),
    consequences: plan.consequences,
    button: `${action.verb} ${counted(plan.size, "task")}`,
    progress: "Under way",
    write: async (typed) => {
      const obstacle = !hasBegun && (await countAgain());
      hasBegun = !obstacle;
      return obstacle || plan.write(typed);
    },
    reason: action.takesReason ? reason : undefined,
    failure,
    askAgain: (refusal, typed) => ask(action, set, refusal, typed),
  });
}

/** @param {unknown} error @returns {Outcome} */
function unread(error) {
  const mayRetry = error instanceof ApiError && error.isPassing;
  return { kind: "refused", text: `${messageOf(error)} Nothing was changed.`, mayRetry };
}

/** @param {TaskSet} set @param {Counts} counts @returns {Plan} */
function planRecall(set, counts) {
  const write = new WriteOnce(set.zone, "cancel");
  const where = { [set.kind]: set.name };
  return {
    size: unheld(counts) + held(counts),
    consequences: [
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
      el(
        "p",
        {},
        el("b", {}, "Any task that waits for one of these will be cancelled too,"),
        " whatever its wave and its queue. Those are not counted here.",
      ),
    ],
    write: () =>
      finish(write, async () => {
        /** @type {Result} */
        const result = await write.send({ where }, "cancelled");
        return `${counted(result.cancelled, "task")} cancelled, and ${number(result.cancel_requested)} held and asked to stop. Any that waited for those are cancelled too.`;
      }),
  };
}

/** @param {TaskSet} set @param {Counts} counts @returns {Plan} */
function planRedrive(set, counts) {
  const write = new WriteOnce(set.zone, "release");
  const where = { [set.kind]: set.name };
  return {
    size: counts.dead,
    consequences: [
      el(
        "p",
        {},
        el("b", {}, `${counted(counts.dead, "dead task")} will become ready again,`),
        " with attempts reset.",
      ),
    ],
    write: (reason) =>
      finish(write, async () => {
        const body = { where, state: "dead", reason: reason || null };
        /** @type {Result} */
        const result = await write.send(body, "released");
        return `${counted(result.released, "dead task")} made ready.`;
      }),
  };
}

/**
 * Repeats a write until it has ended. A large one outlasts its request, and goes on.
 * @param {WriteOnce} write @param {() => Promise<string>} send gives the result in words
 * @returns {Promise<Outcome>}
 */
async function finish(write, send) {
  for (;;) {
    try {
      return { kind: "done", text: await send() };
    } catch (error) {
      const code = error instanceof ApiError ? error.code : "";
      if (code !== "outcome_unknown") {
        return write.failed(
          error,
          "It may have begun, and then goes on by itself.",
          "Nothing was changed.",
        );
      }
      await new Promise((rested) => setTimeout(rested, RETRY_MS));
    }
  }
}
