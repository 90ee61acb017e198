import { lastNodeTimeMs } from "./api.js";
import { badge, el, moment, oldMark, table, userText } from "./dom.js";
import { duration } from "./format.js";
import { awaited, historyButton, TONES } from "./history.js";
import { lockNames, locksOf } from "./locks.js";
import { releaseButton } from "./release.js";
import { isGap } from "./steady-rows.js";
import { setLink } from "./task-set.js";

const TICK_MS = 1_000;

/** @type {import("./dom.js").Column<Task>} */
export const QUEUE_COLUMN = {
  title: "Queue",
  cell: ({ zone, queue }) => setLink({ zone, kind: "queue", name: queue }),
};

// The text changes in place, so that a row need not be drawn anew under a finger.
setInterval(() => {
  /** @type {NodeListOf<HTMLElement>} */
  const ages = document.querySelectorAll("[data-since]");
  for (const { firstChild, dataset } of ages) {
    /** @type {Text} */ (firstChild).data = ageOf(dataset.since ?? "");
  }
}, TICK_MS);

/**
 * @param {(Task | import("./steady-rows.js").Gap)[]} rows
 * @param {boolean} isPartial whether a task that is missing may still belong here
 * @param {import("./dom.js").Column<Task>[]} extraColumns
 */
export function taskTable(rows, isPartial, extraColumns = []) {
  /** @type {import("./dom.js").Column<Task>[]} */
  const columns = [
    { title: "State", cell: badges },
    { title: "Zone", cell: ({ zone }) => userText(zone) },
    { title: "Task", cell: ({ id }) => userText(id) },
    { title: "Holder", cell: ({ holder }) => userText(holder) },
    {
      title: "Lock",
      cell: (task) => locksOf(task).length > 0 && el("span", {}, ...lockNames(task)),
    },
    {
      title: "Reason",
      cell: (task) =>
        task.state === "blocked" ? ["waits for ", awaited(task)] : userText(task.reason),
    },
    {
      title: "Wave",
      cell: ({ zone, tag }) => tag !== undefined && setLink({ zone, kind: "tag", name: tag }),
    },
    ...extraColumns,
    { title: "Time", cell: latestTime },
    {
      title: "",
      isNumber: true,
      cell: (task) => [historyButton(task), " ", !task.isOld && releaseButton(task)],
    },
  ];
  const absence = isPartial ? "Not known: this list is incomplete." : "A task has left this list.";
  return table(
    columns,
    rows.map((row) => (isGap(row) ? gapRow(row.gapPx, columns.length, absence) : row)),
  );
}

/** @param {number} heightPx @param {number} colSpan @param {string} text */
function gapRow(heightPx, colSpan, text) {
  const row = el("tr", { className: "gap" }, el("td", { colSpan }, text));
  row.style.height = `${heightPx}px`;
  return row;
}

/** The time that says most about a task in its state. Its history has the others. @param {Task} task */
function latestTime({ state = "", enqueued_at, claimed_at, due_at, finished_at }) {
  /** @type {Record<string, [string, string | undefined]>} */
  const times = {
    delayed: ["due", due_at],
    claimed: ["claimed", claimed_at],
    overdue: ["since", due_at],
    dead: ["last claimed", claimed_at],
    completed: ["finished", finished_at],
    cancelled: ["finished", finished_at],
  };
  const [label, at] = times[state] ?? ["enqueued", enqueued_at];
  if (at === undefined) {
    return [];
  }
  return [state === "overdue" && overdueFor(at), el("small", {}, label), " ", moment(at)];
}

/** @param {string} dueAt */
function overdueFor(dueAt) {
  const age = el("b", { className: "overdue-for" }, ageOf(dueAt));
  age.dataset.since = dueAt;
  return age;
}

/** @param {string} at */
function ageOf(at) {
  const ageMs = lastNodeTimeMs() - Date.parse(at);
  return Number.isNaN(ageMs) ? " " : `${duration(Math.max(0, ageMs))} `;
}

/** A task without a state is one that its worker holds. @param {Task} task */
function badges({ state = "held", holder, cancel_requested, crash_looping, resumed, isOld }) {
  return [
    badge(TONES[state] ?? "", state),
    oldMark(isOld),
    crash_looping && el("div", {}, badge("bad", `crash loop: resumed ${resumed} times`)),
    cancel_requested && holder !== undefined && el("div", {}, badge("fair", "cancel requested")),
  ];
}
