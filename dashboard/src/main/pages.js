// Divides a long list into pages.

import { el, show } from "./dom.js";
import { number } from "./format.js";

export const PAGE_ROWS = 50;

/**
 * Shows the buttons, if there is another page.
 * @param {string} id @param {string} place
 * @param {{back: false | (() => void), on: false | (() => void)}} turns
 */
export function showPager(id, place, { back, on }) {
  /** @param {string} text @param {false | (() => void)} turn */
  const button = (text, turn) =>
    el("button", { type: "button", disabled: !turn, onclick: turn || null }, text);
  show(id, [place, !back, !on], () =>
    back || on ? [button("Previous", back), el("small", {}, place), button("Next", on)] : [],
  );
}

/** The place in a list that has been fetched whole. */
export class Pages {
  #index = 0;

  /** @param {string} id the element for its buttons @param {() => void} turned */
  constructor(id, turned) {
    this.id = id;
    this.turned = turned;
  }

  /** @param {number} index */
  turnTo(index) {
    this.#index = index;
    this.turned();
  }

  /** Shows the buttons, and returns the rows of the present page. @template T @param {T[]} rows */
  select(rows) {
    const last = Math.max(0, Math.ceil(rows.length / PAGE_ROWS) - 1);
    const index = Math.min(this.#index, last);
    this.#index = index;
    const from = index * PAGE_ROWS;
    const page = rows.slice(from, from + PAGE_ROWS);
    showPager(
      this.id,
      `${number(from + 1)}–${number(from + page.length)} of ${number(rows.length)}`,
      {
        back: index > 0 && (() => this.turnTo(index - 1)),
        on: index < last && (() => this.turnTo(index + 1)),
      },
    );
    return page;
  }
}
