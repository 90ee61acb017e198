// One queue's or wave's tasks in one state, a page at a time.

import { get, messageOf, zonePath } from "./api.js";
import { inputById, note, show } from "./dom.js";
import { printable } from "./format.js";
import { PAGE_ROWS, showPager } from "./pages.js";
import { arrange, forgetRows } from "./steady-rows.js";
import { QUEUE_COLUMN, taskTable } from "./tasks.js";

/** A page can be empty and have a next, as among tasks that are being recalled. */
const MAX_EMPTY_PAGES = 20;

export class TaskPages {
  /** The cursors of the pages after the first, up to the one that is shown. @type {string[]} */
  #cursors = [];
  /** @type {{tasks: Task[], next?: string}} */
  #page = { tasks: [] };

  /** @param {import("./task-set.js").TaskSet} set @param {() => void} hurry @param {AbortSignal} abandoned */
  constructor(set, hurry, abandoned) {
    this.set = set;
    this.hurry = hurry;
    this.abandoned = abandoned;
    inputById("progress-state").onchange = () => this.#turnTo([]);
    this.#turnTo([]);
  }

  async refresh() {
    const cursors = this.#cursors;
    const state = inputById("progress-state").value;
    const [reading] = await Promise.allSettled([this.#read(state, cursors.at(-1))]);
    if (this.abandoned.aborted || cursors !== this.#cursors) {
      return;
    }
    const failure = reading.status === "rejected" ? printable(messageOf(reading.reason)) : "";
    this.#page = reading.status === "fulfilled" ? reading.value : this.#page;
    const { tasks, next } = this.#page;
    const rows = arrange(
      "progress-tasks",
      tasks.map((task) => ({
        ...task,
        payload: undefined,
        zone: this.set.zone,
        isOld: failure !== "",
      })),
    );
    show("progress-tasks", [rows, failure, state, !next], () => [
      failure && note("problem", `Not known. ${failure}`),
      rows.length > 0
        ? taskTable(rows, false, this.set.kind === "tag" ? [QUEUE_COLUMN] : [])
        : !failure &&
          note("empty", next || cursors.length > 0 ? "None on this page." : `No task is ${state}.`),
    ]);
    showPager("progress-pages", `Page ${cursors.length + 1}`, {
      back: cursors.length > 0 && (() => this.#turnTo(this.#cursors.slice(0, -1))),
      on: next !== undefined && (() => this.#turnTo([...this.#cursors, this.#page.next ?? ""])),
    });
  }

  /** @param {string[]} cursors */
  #turnTo(cursors) {
    this.#cursors = cursors;
    this.#page = { tasks: [] };
    forgetRows("progress-tasks");
    show("progress-tasks", "looking", () => [note("empty", "Looking…")]);
    showPager("progress-pages", "", { back: false, on: false });
    this.hurry();
  }

  /** @param {string} state @param {string} [after] @returns {Promise<{tasks: Task[], next?: string}>} */
  async #read(state, after, triesLeft = MAX_EMPTY_PAGES) {
    const query = new URLSearchParams({ state, limit: String(PAGE_ROWS), ...(after && { after }) });
    /** @type {{tasks: Task[], next?: string}} */
    const page = await get(
      `${zonePath(this.set.zone, `${this.set.kind}s`, this.set.name, "tasks")}?${query}`,
      { "Viewq-Episodes": "true" },
    );
    return page.tasks.length === 0 && page.next && triesLeft > 0
      ? this.#read(state, page.next, triesLeft - 1)
      : page;
  }
}
