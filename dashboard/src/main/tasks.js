import { badge, el, moment, table, userText } from "./dom.js";
import { historyButton, TONES } from "./history.js";
import { releaseButton } from "./release.js";
import { isGap } from "./steady-rows.js";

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
    { title: "Lock", cell: ({ lock }) => userText(lock) },
    { title: "Reason", cell: ({ reason }) => userText(reason) },
    ...extraColumns,
    { title: "Time", cell: latestTime },
    { title: "", isNumber: true, cell: (task) => [historyButton(task), " ", releaseButton(task)] },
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
  return at === undefined ? [] : [el("small", {}, label), " ", moment(at)];
}

/** A task without a state is one that its worker holds. @param {Task} task */
function badges({ state = "held", holder, cancel_requested }) {
  return [
    badge(TONES[state] ?? "", state),
    cancel_requested && holder !== undefined && el("div", {}, badge("fair", "cancel requested")),
  ];
}
