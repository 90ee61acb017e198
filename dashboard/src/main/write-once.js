// The dashboard's writes. Like any client's, each keeps one operation ID through all its tries.

import { ApiError, messageOf, post, zonePath } from "./api.js";

/**
 * @typedef {object} Outcome
 * @property {"done" | "partial" | "refused" | "unsure" | "outdated" | "changed"} kind the last two
 *   mean that things are no longer as they were shown. After the last, the user is asked again
 * @property {string} text
 * @property {boolean} [mayRetry]
 */

/** @typedef {() => Promise<Outcome | undefined>} Check says why a write must not be made, if so */

/** A check has stopped a write, and no earlier try of it has been applied or ever will be. */
class Obstacle extends Error {
  /** @param {Outcome} outcome */
  constructor(outcome) {
    super(outcome.text);
    this.outcome = outcome;
  }
}

const NOT_A_NODE = "The answer was not a node's.";

let owner = "";

/** Makes a task's history say whose dashboard changed it. @param {Bearer} bearer */
export function writeAs(bearer) {
  owner = bearer.name;
}

/** A write that happens at most once, however often it is sent. */
export class WriteOnce {
  /** @type {string | undefined} */
  #operationId;
  #mayBeApplied = false;

  /** @param {string} zone @param {string} verb */
  constructor(zone, verb) {
    this.zone = zone;
    this.verb = verb;
  }

  /**
   * @template {object} T
   * @param {object} body @param {keyof T} field one that every result has
   * @param {Check} [check] is made before the write, unless an earlier try has been applied
   * @returns {Promise<T>}
   */
  async send(body, field, check) {
    if (check) {
      /** @type {T | undefined} */
      const earlier = await this.#resolve();
      if (earlier) {
        return earlier;
      }
      const outcome = await check();
      if (outcome) {
        throw new Obstacle(outcome);
      }
    }
    this.#operationId ??= await newOperationId(this.zone);
    try {
      /** @type {T} */
      const result = await post(zonePath(this.zone, this.verb), this.#operationId, body);
      if (result[field] === undefined) {
        throw new ApiError(0, NOT_A_NODE);
      }
      return result;
    } catch (error) {
      // A browser repeats a POST by itself if its connection breaks, so this may answer a second copy.
      this.#mayBeApplied ||= !(error instanceof ApiError && error.isRefusal) || error.isPassing;
      throw error;
    }
  }

  /**
   * Returns the result of an earlier try, or makes sure that none is ever applied.
   * @template T @returns {Promise<T | undefined>}
   */
  async #resolve() {
    if (!this.#mayBeApplied || !this.#operationId) {
      return undefined;
    }
    /** @type {{outcome?: string, status: number, result: T & {error?: {message: string, code: string}}}} */
    const { outcome, status, result } = await post(
      zonePath(this.zone, "resolve"),
      this.#operationId,
      {},
    );
    if (outcome === "aborted") {
      this.#operationId = undefined;
      this.#mayBeApplied = false;
      return undefined;
    }
    if (outcome !== "done") {
      throw new ApiError(0, NOT_A_NODE);
    }
    if (result.error) {
      throw new ApiError(status, result.error.message, result.error.code);
    }
    return result;
  }

  /**
   * Describes an error that is not the operation's own result.
   * @param {unknown} error @param {string} doubt @param {string} denial @returns {Outcome}
   */
  failed(error, doubt, denial) {
    if (error instanceof Obstacle) {
      return error.outcome;
    }
    const mayRetry = error instanceof ApiError && error.isPassing;
    return this.#mayBeApplied
      ? { kind: "unsure", text: `${messageOf(error)} ${doubt}`, mayRetry }
      : { kind: "refused", text: `${messageOf(error)} ${denial}`, mayRetry };
  }
}

/** @param {string} zone */
async function newOperationId(zone) {
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  // A token's name leaves room for 20 more bytes.
  const word = btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(6))));
  const worker = `${owner}/dashboard-${word}`;
  /** @type {{session: string}} */
  const { session } = await post(zonePath(zone, "sessions"), key, { worker });
  return `${session}:1`;
}
