// The Release buttons, and what their dialog says that a release will do.

import { guarded } from "./aim.js";
import { MORE_HAVE_COME } from "./bulk-write.js";
import { capacityNotes, readCapacities } from "./capacities.js";
import { confirm, watchDialog } from "./confirm.js";
import { describeDependants, exceeds, findDependantsOf } from "./dependants.js";
import { el, note, userText } from "./dom.js";
import { lockNames, locksOf } from "./locks.js";
import { releaser } from "./releaser.js";
import { keyOf } from "./steady-rows.js";
import { stopNotes } from "./stopped-queues.js";

const RELEASABLE = ["claimed", "overdue", "dead"];

let isEnabled = false;

/** Until this is called there are no buttons. */
export function enableRelease() {
  isEnabled = true;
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
async function ask(task, failure, reason = "") {
  const hasOpenedAnother = watchDialog();
  const readDependants = () => findDependantsOf(task.zone, task.cancel_requested ? [task] : []);
  const [shown, capacities] = await Promise.all([readDependants(), readCapacities([task])]);
  if (hasOpenedAnother()) {
    return;
  }
  const release = releaser(task);
  const countAgain = async () =>
    shown.isExact && exceeds(await readDependants(), shown) ? MORE_HAVE_COME : undefined;
  confirm({
    verb: "Release",
    subject: () => [userText(task.id), " in ", userText(task.zone)],
    consequences: [
      ...consequences(task, shown, capacities),
      ...(task.cancel_requested ? [] : stopNotes(task.zone, (queue) => queue === task.queue)),
      ...capacityNotes(capacities),
      task.reason && note("quiet", "Last given back because: ", userText(task.reason)),
    ],
    button: task.cancel_requested ? "Release and cancel" : "Release",
    progress: "Releasing",
    write: (typed) => release(typed, task.cancel_requested ? countAgain : undefined),
    reason,
    failure,
    askAgain: (refusal, typed) => ask({ ...task, cancel_requested: true }, refusal, typed),
  });
}

/**
 * @param {Task} task @param {import("./dependants.js").Dependants} dependants
 * @param {import("./capacities.js").Capacities} capacities
 */
function consequences(task, dependants, { unusual, unread }) {
  const { state, holder, attempt, cancel_requested } = task;
  if (holder === undefined) {
    const revival = `It was given up at attempt ${attempt}. It becomes ready again, with its attempts reset.`;
    return [el("p", {}, revival)];
  }
  const locks = locksOf(task).length;
  const others = describeDependants("That", dependants);
  const freed = locks === 1 ? " becomes free at once." : " become free at once.";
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
      : el("p", {}, "The task becomes ready again."),
    others && el("p", {}, el("b", {}, others)),
    locks > 0 &&
      (unusual.length + unread === 0
        ? el("p", {}, locks === 1 ? "Its lock " : "Its locks ", ...lockNames(task), freed)
        : el("p", {}, "It lets go of ", ...lockNames(task), " at once.")),
  ];
}
