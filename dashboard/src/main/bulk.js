// The buttons that recall or release all of a wave's or a queue's tasks, after saying how many.

import { guarded } from "./aim.js";
import { ApiError, messageOf } from "./api.js";
import { BulkWrite, MORE_HAVE_COME } from "./bulk-write.js";
import { announce, confirm, watchDialog } from "./confirm.js";
import { describeDependants, exceeds, findDependants } from "./dependants.js";
import { el, note } from "./dom.js";
import { counted, number } from "./format.js";
import { stopNotesOf } from "./stopped-queues.js";
import { planTakeBack } from "./take-back.js";
import { nameOf, readCounts } from "./task-set.js";

/** @typedef {import("./task-set.js").TaskSet} TaskSet */
/** @typedef {import("./write-once.js").Outcome} Outcome */

/**
 * @typedef {object} Plan what a dialog offers to do
 * @property {number} size
 * @property {import("./dom.js").Child[]} consequences
 * @property {(now: Counts) => Promise<boolean>} [reachesFurther] than its consequences said
 * @property {(reason: string, check: import("./write-once.js").Check, report: (progress: string) => void) => Promise<Outcome>} write never rejects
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
  const hasOpenedAnother = watchDialog();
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
  if (hasOpenedAnother()) {
    return;
  }
  const countAgain = () =>
    readCounts(set)
      .then((now) => action.size(now) > action.size(counts) || plan.reachesFurther?.(now))
      .then((hasGrown) => (hasGrown ? MORE_HAVE_COME : undefined), unread);
  confirm({
    verb: action.title,
    subject: () => nameOf(set),
    consequences: plan.consequences,
    button: `${action.verb} ${counted(plan.size, "task")}`,
    progress: "Under way",
    write: (typed, report) => plan.write(typed, countAgain, report),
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
  const dependantsAt = (/** @type {Counts} */ { blocked = 0 }) =>
    findDependants({
      zone: set.zone,
      covers: (task) => task[set.kind] === set.name,
      isCertain: ({ state }) => state !== "claimed" && state !== "overdue",
      blocked,
    });
  const shown = await dependantsAt(counts);
  const others = describeDependants("The recall", shown);
  // A busy zone's bound may rise all the time, which must not stand in a recall's way for ever.
  const isOpenEnded = isRepeated && !shown.isExact;
  let latest = shown;
  const write = new BulkWrite(set, "cancel", { arrivals: counts.arrivals });
  return {
    size: unheld(counts) + held(counts),
    consequences: [
      unheld(counts) > 0 &&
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
          `Devices hold ${counted(held(counts), unheld(counts) > 0 ? "more task" : "task")}. They are asked to stop, and may still finish.`,
        ),
      others && el("p", {}, el("b", {}, others)),
      isOpenEnded && el("p", {}, "Any that are added meanwhile are treated alike."),
      note("quiet", "A cancelled task that names a queue for its reply sends one."),
    ],
    reachesFurther: async (now) => {
      latest = await dependantsAt(now);
      return !isOpenEnded && exceeds(latest, shown);
    },
    write: (_, check) =>
      write.finish(
        {},
        "cancelled",
        (result) =>
          `${counted(result.cancelled, "task")} cancelled, and ${number(result.cancel_requested)} held and asked to stop. ${describeDependants("The recall", latest)}`.trim(),
        check,
      ),
  };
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
      ...stopNotesOf(set, counts),
    ],
    write: (reason, check) =>
      write.finish(
        { state: "dead", reason: reason || null },
        "released",
        (result) => `${counted(result.released, "dead task")} made ready.`,
        check,
      ),
  };
}
