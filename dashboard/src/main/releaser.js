import { ApiError, get, zonePath } from "./api.js";
import { WriteOnce } from "./write-once.js";

/** @typedef {import("./write-once.js").Outcome} Outcome */

/**
 * Returns a function that releases the task at most once, however often it is called, and only if
 * it is still what the supervisor saw.
 * @param {Task} task
 * @returns {(reason: string, check?: import("./write-once.js").Check) => Promise<Outcome>} never rejects
 */
export function releaser(task) {
  const { zone, id, state, holder, attempt, episode, cancel_requested = false } = task;
  const expect = { state, holder, attempt, episode, cancel_requested };
  const write = new WriteOnce(zone, "release");
  return async (reason, check) => {
    try {
      /** @type {{state: string}} */
      const result = await write.send({ task: id, reason: reason || null, expect }, "state", check);
      return done(result.state);
    } catch (error) {
      // These two are the operation's own result, which every earlier copy has had too.
      const code = error instanceof ApiError ? error.code : "";
      if (code === "task_unavailable" && (await wouldNowCancel(task))) {
        return {
          kind: "changed",
          text: "It was not released, because its cancellation has been requested since it was shown.",
        };
      }
      return code === "task_unavailable" || code === "task_not_found"
        ? {
            kind: "outdated",
            text: "The task has changed since it was shown. It was not released.",
          }
        : write.failed(error, "It may have been released.", "It was not released.");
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

/** @param {string} state @returns {Outcome} */
function done(state) {
  return {
    kind: "done",
    text:
      state === "cancelled"
        ? "It was taken from its holder and cancelled, because that had been requested."
        : `It was released, and became ${state}.`,
  };
}
