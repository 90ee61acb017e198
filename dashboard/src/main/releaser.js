// The dashboard's only write. Like any client's, it keeps one operation ID through all its tries.

import { ApiError, get, messageOf, post, zonePath } from "./api.js";

/**
 * @typedef {object} Outcome
 * @property {"done" | "refused" | "unsure" | "cancel_requested"} kind the last means that it
 *   was refused, because it would now have cancelled the task
 * @property {string} text
 * @property {boolean} [mayRetry]
 */

/**
 * Returns a function that releases the task at most once, however often it is called, and only if
 * it is still what the supervisor saw.
 * @param {Task} task @returns {(reason: string) => Promise<Outcome>} never rejects
 */
export function releaser(task) {
  const { zone, id, state, holder, attempt, episode, cancel_requested = false } = task;
  const expect = { state, holder, attempt, episode, cancel_requested };
  /** @type {string | undefined} */
  let operationId;
  let mayBeApplied = false;
  return async (reason) => {
    let isSent = false;
    try {
      operationId ??= await newOperationId(zone);
      isSent = true;
      const body = { task: id, reason: reason || null, expect };
      return done(await post(zonePath(zone, "release"), operationId, body));
    } catch (error) {
      const isRefusal = error instanceof ApiError && error.isRefusal;
      if (isRefusal && error.code === "task_unavailable" && (await wouldNowCancel(task))) {
        return {
          kind: "cancel_requested",
          text: "It was not released, because its cancellation has been requested since it was shown.",
        };
      }
      // A browser repeats a POST by itself if its connection breaks, so this may answer a second copy.
      mayBeApplied ||= isSent && (!isRefusal || error.isPassing);
      return failed(error, mayBeApplied);
    }
  };
}

/** A refusal does not say what has changed, so the task is read anew. @param {Task} task */
async function wouldNowCancel({ zone, id, holder, cancel_requested }) {
  try {
    /** @type {Task} */
    const now = await get(zonePath(zone, "tasks", id));
    return !cancel_requested && now.cancel_requested === true && now.holder === holder;
  } catch {
    return false;
  }
}

/** @param {{state?: string}} result @returns {Outcome} */
function done({ state }) {
  if (state === undefined) {
    throw new ApiError(0, "The answer was not a node's.");
  }
  return {
    kind: "done",
    text:
      state === "cancelled"
        ? "It was taken from its holder and cancelled, because that had been requested."
        : `It was released, and became ${state}.`,
  };
}

/** @param {unknown} error @param {boolean} mayBeApplied @returns {Outcome} */
function failed(error, mayBeApplied) {
  // These are the operation's own result, which every earlier copy has had too.
  if (error instanceof ApiError && ["task_unavailable", "task_not_found"].includes(error.code)) {
    return {
      kind: "refused",
      text: "The task has changed since it was shown. It was not released.",
    };
  }
  const mayRetry = error instanceof ApiError && error.isPassing;
  return mayBeApplied
    ? { kind: "unsure", text: `${messageOf(error)} It may have been released.`, mayRetry }
    : { kind: "refused", text: `${messageOf(error)} It was not released.`, mayRetry };
}

/** @param {string} zone */
async function newOperationId(zone) {
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  /** @type {{session: string}} */
  const { session } = await post(zonePath(zone, "sessions"), key, {});
  return `${session}:1`;
}
