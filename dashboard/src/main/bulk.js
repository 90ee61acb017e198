// The buttons that recall or release all of a wave's or a queue's tasks, after saying how many.

import { guarded } from "./aim.js";
import { ApiError, messageOf } from "./api.js";
import { BulkWrite, MORE_HAVE_COME } from "./bulk-write.js";
import { announce, confirm } from "./confirm.js";
import { countDependants } from "./dependants.js";
import { byId, el } from "./dom.js";
import { counted, number } from "./format.js";
import { planTakeBack } from "./take-back.js";
import { nameOf, readCounts } from "./task-set.js";

/** @typedef {import("./dependants.js").Dependants} Dependants */
/** @typedef {import("./task-set.js").TaskSet} TaskSet */
/** @typedef {import("./write-once.js").Outcome} Outcome */

/**
 * @typedef {object} Plan what a dialog offers to do
 * @property {number} size
 * @property {import("./dom.js").Child[]} consequences
 * @property {(now: Counts) => Promise<boolean>} [reachesFurther] than its consequences said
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
 * @property {(set: TaskSet, counts: Counts, isRepeated: boolean) => Plan | Promise<Plan>} plan
 */

const unheld = (/** @type {Counts} */ it) => it.ready + it.delayed + (it.blocked ?? 0) + it.dead;
const held = (/** @type {Counts} */ it) => it.claimed + it.overdue;
const mostOf = (/** @type {Dependants} */ it) => it.certain + it.possible;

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
    plan = await action.plan(set, counts, failure !== undefined);
  } catch (error) {
    announce(nameOf(set), unread(error));
    return;
  }
  if (dialog.firstChild !== shown) {
    return; // The user has opened another meanwhile.
  }
  let hasBegun = false;
  const countAgain = () =>
    readCounts(set)
      .then((now) => action.size(now) > action.size(counts) || plan.reachesFurther?.(now))
      .then((hasGrown) => hasGrown && MORE_HAVE_COME, unread);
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

/** @param {TaskSet} set @param {Counts} counts @param {boolean} isRepeated @returns {Promise<Plan>} */
async function planRecall(set, counts, isRepeated) {
  const shown = await countDependants(set, counts);
  // A busy zone's bound may rise all the time, which must not stand in a recall's way for ever.
  const isOpenEnded = isRepeated && !shown.isExact;
  let latest = shown;
  const write = new BulkWrite(set, "cancel", { arrivals: counts.arrivals });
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
      mostOf(shown) > 0 && el("p", {}, el("b", {}, describeDependants(shown))),
      isOpenEnded && el("p", {}, "Any that are added meanwhile are cancelled too."),
    ],
    reachesFurther: async (now) => {
      latest = await countDependants(set, now);
      if (isOpenEnded) {
        return false;
      }
      return latest.isExact ? mostOf(latest) > mostOf(shown) : latest.candidates > shown.candidates;
    },
    write: () =>
      write.finish({}, "cancelled", (result) =>
        `${counted(result.cancelled, "task")} cancelled, and ${number(result.cancel_requested)} held and asked to stop. ${describeDependants(latest)}`.trim(),
      ),
  };
}

/** @param {Dependants} dependants */
function describeDependants({ certain, possible, isExact }) {
  const others = (/** @type {number} */ count) => counted(count, "other task");
  if (!isExact) {
    const bound = Number.isFinite(possible)
      ? `up to ${others(possible)}`
      : "they could not be counted";
    return `The recall also cancels all that wait for its tasks: ${bound}.`;
  }
  return [
    certain > 0 && `The recall also cancels ${others(certain)} waiting for its own.`,
    possible > 0 && `If the holders stop, it also cancels ${others(possible)} waiting for theirs.`,
  ]
    .filter(Boolean)
    .join(" ");
}

/** @param {TaskSet} set @param {Counts} counts @returns {Plan} */
function planRedrive(set, counts) {
  const write = new BulkWrite(set, "release", { deaths: counts.deaths });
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
      write.finish(
        { state: "dead", reason: reason || null },
        "released",
        (result) => `${counted(result.released, "dead task")} made ready.`,
      ),
  };
}
