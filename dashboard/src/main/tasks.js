import { badge, el, table, userText } from "./dom.js";
import { releaseButton } from "./release.js";

/** @type {Record<string, import("./dom.js").Tone>} */
const TONES = { overdue: "poor", dead: "bad", completed: "good" };

/**
 * @template {Task} T
 * @param {T[]} tasks @param {import("./dom.js").Column<T>[]} extraColumns
 */
export function taskTable(tasks, extraColumns = []) {
  return table(
    [
      { title: "State", cell: badges },
      { title: "Zone", cell: ({ zone }) => userText(zone) },
      { title: "Task", cell: ({ id }) => userText(id) },
      { title: "Holder", cell: ({ holder }) => userText(holder) },
      { title: "Lock", cell: ({ lock }) => userText(lock) },
      ...extraColumns,
      { title: "", isNumber: true, cell: releaseButton },
    ],
    tasks,
  );
}

/** A task without a state is one that its worker holds. @param {Task} task */
function badges({ state = "held", holder, cancel_requested }) {
  return [
    badge(TONES[state] ?? "", state),
    cancel_requested && holder !== undefined && el("div", {}, badge("fair", "cancel requested")),
  ];
}
