// The queues that give out no task, as last listed, so that no dialog promises one to a device.

import { note, userText } from "./dom.js";

/** @type {Queue[]} */
let stopped = [];

/** @param {Queue[]} queues */
export function noteStopped(queues) {
  stopped = queues.filter(({ paused, quarantined }) => paused || quarantined);
}

/**
 * Says what keeps a zone's ready tasks from devices.
 * @param {string} zone @param {(queue: string) => boolean} isAffected
 * @param {Queue[]} [fresh] in place of the last list
 */
export function stopNotes(zone, isAffected, fresh) {
  const queues = (fresh ?? stopped).filter((it) => it.zone === zone);
  const paused = queues.filter(({ queue, paused }) => paused && isAffected(queue));
  return [
    queues.some(({ quarantined }) => quarantined) &&
      note("problem", "The zone is quarantined, so no device is given a task until viewq resume."),
    paused.length > 0 &&
      note(
        "problem",
        "No device is given a task of a paused queue:",
        ...paused.flatMap(({ queue }) => [" ", userText(queue)]),
      ),
  ];
}

/** @param {import("./task-set.js").TaskSet} set @param {Counts} counts */
export function stopNotesOf({ zone, kind, name }, counts) {
  const fresh = { ...counts, zone, queue: name, paused: counts.paused === true };
  return stopNotes(zone, () => true, kind === "queue" ? [fresh] : undefined);
}
