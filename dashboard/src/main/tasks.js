import { badge, el, table, userText } from "./dom.js";
import { releaseButton } from "./release.js";
import { isGap } from "./steady-rows.js";

/** @type {Record<string, import("./dom.js").Tone>} */
const TONES = { overdue: "poor", dead: "bad", completed: "good" };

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
    { title: "", isNumber: true, cell: releaseButton },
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

/** A task without a state is one that its worker holds. @param {Task} task */
function badges({ state = "held", holder, cancel_requested }) {
  return [
    badge(TONES[state] ?? "", state),
    cancel_requested && holder !== undefined && el("div", {}, badge("fair", "cancel requested")),
  ];
}
