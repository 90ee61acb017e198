// Takes back a wave's or a queue's overdue tasks. Each has its own release, which the cluster
// refuses unless the task is as it was shown. So no device that the dialog did not name loses one.

import { get, zonePath } from "./api.js";
import { MORE_HAVE_COME } from "./bulk-write.js";
import { capacityNotes, readCapacities } from "./capacities.js";
import { describeDependants, exceeds, findDependantsOf } from "./dependants.js";
import { badge, el, note, userText } from "./dom.js";
import { counted, number } from "./format.js";
import { releaser } from "./releaser.js";
import { distinct } from "./steady-rows.js";
import { stopNotesOf } from "./stopped-queues.js";
import { sweep } from "./sweep.js";

/** @typedef {import("./task-set.js").TaskSet} TaskSet */

const MOST_SHOWN = 1_000;
const MOST_SEARCHED = 100_000;

/**
 * @param {TaskSet} set @param {Counts} counts @param {boolean} isRepeated
 * @returns {Promise<import("./bulk.js").Plan>}
 */
export async function planTakeBack(set, counts, isRepeated) {
  const overdue = await readOverdue(set);
  // Those that it cancels go first, while the count of their dependants is fresh.
  const cancelling = overdue.filter((task) => task.cancel_requested);
  const tasks = [...cancelling, ...overdue.filter((task) => !task.cancel_requested)];
  const unlisted = counts.overdue - tasks.length;
  const [shown, capacities] = await Promise.all([
    findDependantsOf(set.zone, cancelling),
    readCapacities(tasks),
  ]);
  const isOpenEnded = isRepeated && !shown.isExact;
  return {
    size: tasks.length,
    consequences: [
      el(
        "p",
        {},
        el("b", {}, `Devices may still be carrying out ${counted(tasks.length, "overdue task")}.`),
        " Make sure that they have all stopped.",
      ),
      el("ul", { className: "wrapped" }, ...tasks.map(lineOf)),
      unlisted > 0 && note("problem", `${number(unlisted)} more are not listed, and stay held.`),
      cancelling.length > 0 &&
        el(
          "p",
          {},
          el(
            "b",
            {},
            `${counted(cancelling.length, "task")} will be cancelled, because that was requested. ${describeDependants("That", shown)}`.trim(),
          ),
          isOpenEnded && " Any that are added meanwhile are treated alike.",
        ),
      el(
        "p",
        {},
        cancelling.length < tasks.length &&
          `${cancelling.length > 0 ? "Each other" : "Each"} task becomes ready again. `,
        "They let go of their locks at once.",
      ),
      ...stopNotesOf(set, counts),
      ...capacityNotes(capacities),
    ],
    reachesFurther: async () =>
      !isOpenEnded && exceeds(await findDependantsOf(set.zone, cancelling), shown),
    write: releaserOfAll(tasks, cancelling.length, shown),
  };
}

/** @param {Task} task */
function lineOf({ holder, id, cancel_requested }) {
  const mark = cancel_requested ? [" ", badge("fair", "will be cancelled")] : [];
  return el("li", {}, userText(holder), " holds ", userText(id), ...mark);
}

/** @param {TaskSet} set @returns {Promise<Task[]>} */
async function readOverdue({ zone, kind, name }) {
  if (kind === "queue") {
    /** @type {{tasks: Task[]}} */
    const { tasks } = await get(
      `${zonePath(zone, "queues", name, "tasks")}?state=overdue&limit=${MOST_SHOWN}`,
      { "Viewq-Episodes": "true" },
    );
    return tasks.map((task) => ({ ...task, zone }));
  }
  const query = { state: "overdue", zone_prefix: zone };
  /** @type {import("./sweep.js").Swept<Task>} */
  const { items } = await sweep("tasks", query, MOST_SEARCHED, new AbortController().signal);
  return distinct(items.filter((it) => it.zone === zone && it.tag === name)).slice(0, MOST_SHOWN);
}

/**
 * Returns a function that stops at a failure, and goes on from that task if it is called again.
 * @param {Task[]} tasks @param {number} cancelling how many of the first a release cancels
 * @param {import("./dependants.js").Dependants} dependants @returns {import("./bulk.js").Plan["write"]}
 */
function releaserOfAll(tasks, cancelling, dependants) {
  const releases = tasks.map(releaser);
  const tally = { released: 0, cancelled: 0, changed: 0 };
  let next = 0;
  const summary = () => summaryOf(tally, cancelling, dependants);
  return async (reason, check, report) => {
    /** @type {{obstacle?: import("./write-once.js").Outcome} | undefined} */
    let checked;
    const checkOnce = async () => {
      checked = { obstacle: await check() };
      return checked.obstacle;
    };
    for (const release of releases.slice(next)) {
      report(`Releasing task ${number(next + 1)} of ${number(tasks.length)}`);
      const outcome = await release(reason, checked ? undefined : checkOnce);
      if (outcome === checked?.obstacle) {
        const cause =
          outcome === MORE_HAVE_COME
            ? "more such tasks have come"
            : "the rest could not be counted";
        return next === 0
          ? outcome
          : { ...outcome, text: `${summary()} It stopped, because ${cause}.` };
      }
      if (outcome.kind === "done") {
        tally[next < cancelling ? "cancelled" : "released"]++;
      } else if (outcome.kind === "changed" || outcome.kind === "outdated") {
        tally.changed++;
      } else {
        const place = `${summary()} It stopped at task ${number(next + 1)} of the list.`;
        return { ...outcome, text: `${place} ${outcome.text}` };
      }
      next++;
    }
    return { kind: tally.changed > 0 ? "partial" : "done", text: summary() };
  };
}

/**
 * @param {{released: number, cancelled: number, changed: number}} tally @param {number} cancelling
 * @param {import("./dependants.js").Dependants} dependants those of all that were to be cancelled
 */
function summaryOf({ released, cancelled, changed }, cancelling, dependants) {
  const isExact = dependants.isExact && cancelled === cancelling;
  const others = (/** @type {import("./dependants.js").Reach} */ { most }) =>
    Number.isFinite(most)
      ? `${isExact ? "" : "up to "}${counted(most, "other task")}`
      : "all tasks";
  const alongWith = `, with ${others(dependants.cancelled)} waiting for that`;
  return [
    `${counted(released, "overdue task")} released.`,
    cancelled > 0 &&
      `${number(cancelled)} cancelled as requested${dependants.cancelled.most > 0 ? alongWith : ""}.`,
    cancelled > 0 &&
      dependants.started.most > 0 &&
      `That started ${others(dependants.started)} set to continue.`,
    changed > 0 && `${number(changed)} had changed meanwhile, and stayed as they were.`,
  ]
    .filter(Boolean)
    .join(" ");
}
