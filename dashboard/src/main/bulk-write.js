// A write to all of a wave's or a queue's tasks, which the cluster refuses if more have come.

import { ApiError } from "./api.js";
import { WriteOnce } from "./write-once.js";

/** @typedef {import("./write-once.js").Outcome} Outcome */
/** @typedef {{cancelled: number, cancel_requested: number, released: number}} Result */

const RETRY_MS = 500;

/** @type {Outcome} */
export const MORE_HAVE_COME = {
  kind: "changed",
  text: "Nothing was changed, because more such tasks have come since these were counted. If they keep coming, stop their source, or use the command line.",
};

export class BulkWrite {
  #write;
  #where;

  /**
   * @param {import("./task-set.js").TaskSet} set @param {string} verb
   * @param {Pick<Counts, "arrivals" | "deaths">} expected as they were read for the dialog
   */
  constructor(set, verb, expected) {
    this.#write = new WriteOnce(set.zone, verb);
    this.#where = { [set.kind]: set.name, ...expected };
  }

  /**
   * Repeats it until it has ended. A large one outlasts its request, and goes on.
   * @param {object} body @param {keyof Result} field @param {(result: Result) => string} describe
   * @param {import("./write-once.js").Check} check @returns {Promise<Outcome>}
   */
  async finish(body, field, describe, check) {
    for (;;) {
      try {
        const result = await this.#write.send({ ...body, where: this.#where }, field, check);
        return { kind: "done", text: describe(result) };
      } catch (error) {
        const code = error instanceof ApiError ? error.code : "";
        if (code === "task_unavailable") {
          return MORE_HAVE_COME;
        }
        if (code === "outcome_unknown") {
          await new Promise((rested) => setTimeout(rested, RETRY_MS));
        } else {
          return this.#write.failed(
            error,
            "It may have begun, and then goes on by itself.",
            "Nothing was changed.",
          );
        }
      }
    }
  }
}
