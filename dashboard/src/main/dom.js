// Builds elements. A string always becomes a text node, so nobody's text can become markup.

import { uncover } from "./aim.js";
import { printable, time } from "./format.js";

const MAX_JSON_CHARS = 2_000;

/** @typedef {Node | string | false | undefined} Child */
/** @typedef {"good" | "fair" | "poor" | "bad" | "busy" | ""} Tone */

/**
 * @template T
 * @typedef {{title: string, cell: (row: T) => Child | Child[], isNumber?: boolean}} Column
 */

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {Partial<HTMLElementTagNameMap[NoInfer<K>]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[K]}
 */
export function el(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  fill(element, ...children);
  return element;
}

/** @param {Element} parent @param {Child[]} children */
export function fill(parent, ...children) {
  parent.replaceChildren(...children.map((child) => child || ""));
}

/** @param {string} id */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function inputById(id) {
  return /** @type {HTMLInputElement} */ (byId(id));
}

/** @type {Map<string, string>} */
const shown = new Map();

/**
 * Fills a panel unless it shows these facts already, so that refreshing keeps focus and selections.
 * @param {string} id @param {unknown} facts @param {() => Child[]} render
 */
export function show(id, facts, render) {
  const key = JSON.stringify(facts);
  if (shown.get(id) !== key) {
    shown.set(id, key);
    const panel = byId(id);
    const focused = panel.contains(document.activeElement) && identityOf(document.activeElement);
    refit(panel, () => fill(panel, ...render()));
    if (focused) {
      /** @type {HTMLElement[]} */
      const controls = Array.from(panel.querySelectorAll("a, button"));
      controls.find((it) => identityOf(it) === focused)?.focus({ preventScroll: true });
    }
  }
}

/** Tells a link or a button from the others of its panel, whichever row it is in. @param {Element | null} control */
function identityOf(control) {
  const subject = control?.getAttribute("data-subject") ?? control?.getAttribute("href");
  return JSON.stringify([subject, control?.firstChild?.textContent]);
}

addEventListener("resize", () => {
  for (const table of document.querySelectorAll("table")) {
    refit(/** @type {HTMLElement} */ (table.parentElement), () =>
      table.classList.remove("stacked"),
    );
  }
});

/**
 * Changes a panel, and stacks the cells of its table if that is too wide. Scrolled sideways, the
 * table would cut a name or a number short, and what is left would read as another.
 * @param {HTMLElement} panel @param {() => void} change
 */
function refit(panel, change) {
  // The table is shorter while it is measured, which must not move what the user is reading.
  const { scrollTop } = panel;
  const { scrollY } = window;
  panel.style.minHeight = `${panel.offsetHeight}px`;
  change();
  const table = panel.querySelector("table");
  table?.classList.toggle("stacked", table.offsetWidth > panel.clientWidth);
  panel.style.minHeight = "";
  if (panel.scrollTop !== scrollTop) {
    panel.scrollTop = scrollTop;
  }
  // A list or a page that has become too short for where it was scrolled to slides along.
  if (panel.scrollTop !== scrollTop || window.scrollY !== scrollY) {
    uncover();
  }
}

/**
 * @template T
 * @param {Column<T>[]} columns @param {(T | HTMLTableRowElement)[]} rows
 */
export function table(columns, rows) {
  const align = (/** @type {Column<T>} */ column) => ({
    className: column.isNumber ? "number" : "",
  });
  const cell = (/** @type {Column<T>} */ column, /** @type {T} */ row) => {
    const element = el("td", align(column), ...[column.cell(row)].flat());
    element.dataset.title = column.title;
    return element;
  };
  const line = (/** @type {T | HTMLTableRowElement} */ row) =>
    row instanceof HTMLTableRowElement
      ? row
      : el("tr", {}, ...columns.map((column) => cell(column, row)));
  return el(
    "table",
    {},
    el(
      "thead",
      {},
      el("tr", {}, ...columns.map((column) => el("th", align(column), column.title))),
    ),
    el("tbody", {}, ...rows.map(line)),
  );
}

/** @param {Tone} tone @param {string} text */
export function badge(tone, text) {
  return el("span", { className: `badge ${tone}` }, text);
}

/** Marks a row that the last refresh could not confirm. @param {boolean} [isOld] */
export function oldMark(isOld) {
  return (
    isOld && el("span", { className: "badge old", title: "It could not be read again." }, "old")
  );
}

/** Shows the whole of a name that a user chose, which must not reorder or hide the text around it.
 * @param {string | undefined} text */
export function userText(text) {
  return text !== undefined && el("bdi", { className: "name" }, printable(text));
}

/** Shows a payload or a result. @param {unknown} value */
export function jsonText(value) {
  const text = JSON.stringify(value);
  if (text === undefined) {
    return undefined;
  }
  const cut = text.length > MAX_JSON_CHARS ? `${text.slice(0, MAX_JSON_CHARS)}…` : text;
  return el("code", { className: "wrapped" }, printable(cut));
}

/** Shows one of the API's times in the viewer's time zone. @param {string | undefined} at */
export function moment(at) {
  return at !== undefined && el("time", { dateTime: at, title: at }, time(Date.parse(at)));
}

/** @param {"empty" | "quiet" | "problem"} kind @param {Child[]} children */
export function note(kind, ...children) {
  return el("p", { className: kind }, ...children);
}
