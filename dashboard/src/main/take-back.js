// Takes back a wave's or a queue's overdue tasks. Each has its own release, which the cluster
// refuses unless the task is as it was shown. So no device that the dialog did not name loses one.

import { get, zonePath } from "./api.js";
import { el, note, userText } from "./dom.js";
import { counted, number } from "./format.js";
import { releaser } from "./releaser.js";
import { distinct } from "./steady-rows.js";
import { sweep } from "./sweep.js";

/** @typedef {import("./task-set.js").TaskSet} TaskSet */
/** @typedef {import("./write-once.js").Outcome} Outcome */

const MOST_SHOWN = 1_000;
const MOST_SEARCHED = 100_000;

/** @param {TaskSet} set @param {Counts} counts @returns {Promise<import("./bulk.js").Plan>} */
export async function planTakeBack(set, counts) {
  const tasks = await readOverdue(set);
  const unlisted = counts.overdue - tasks.length;
  return {
    size: tasks.length,
    consequences: [
      el(
        "p",
        {},
        el("b", {}, `Devices may still be carrying out ${counted(tasks.length, "overdue task")}.`),
        " Make sure that they have all stopped.",
      ),
      el(
        "ul",
        { className: "wrapped" },
        ...tasks.map(({ holder, id }) => el("li", {}, userText(holder), " holds ", userText(id))),
      ),
      unlisted > 0 && note("problem", `${number(unlisted)} more are not listed, and stay held.`),
      el(
        "p",
        {},
        "Each task becomes ready for another device, and its lock becomes free at once.",
        tasks.some((task) => task.cancel_requested) &&
          " One whose cancellation was requested is cancelled, with all that wait for it.",
      ),
    ],
    write: releaserOfAll(tasks),
  };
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
 * @param {Task[]} tasks @returns {(reason: string) => Promise<Outcome>}
 */
function releaserOfAll(tasks) {
  const releases = tasks.map(releaser);
  let released = 0;
  let changed = 0;
  return async (reason) => {
    for (const release of releases.slice(released + changed)) {
      const outcome = await release(reason);
      if (outcome.kind === "done") {
        released++;
      } else if (outcome.kind === "changed" || outcome.kind === "outdated") {
        changed++;
      } else {
        const place = `It stopped at task ${released + changed + 1} of the list, with ${number(released)} released.`;
        return { ...outcome, text: `${place} ${outcome.text}` };
      }
    }
    const spared =
      changed > 0 ? ` ${number(changed)} had changed meanwhile, and stayed as they were.` : "";
    return {
      kind: changed > 0 ? "partial" : "done",
      text: `${counted(released, "overdue task")} released.${spared}`,
    };
  };
}
