// How each queue's ready tasks have changed in the last minute.

const WINDOW_MS = 65_000;
const LEAST_SPAN_MS = 15_000;

/** @type {{atMs: number, ready: Map<string, number>}[]} */
let samples = [];

/** @param {Queue} queue */
export function keyOfQueue({ zone, queue }) {
  return JSON.stringify([zone, queue]);
}

/** @param {Queue[]} queues as they have just been read */
export function noteDepths(queues) {
  // Only the wall clock counts a phone's sleep. If it is set back, the samples after it go.
  const atMs = Date.now();
  const ready = new Map(queues.map((queue) => [keyOfQueue(queue), queue.ready]));
  const recent = samples.filter((sample) => sample.atMs <= atMs && atMs - sample.atMs < WINDOW_MS);
  samples = [...recent, { atMs, ready }];
}

/** @param {Queue} queue @returns {{gain: number, spanMs: number} | undefined} if it has changed */
export function trendOf(queue) {
  const key = keyOfQueue(queue);
  const first = samples.find(({ ready }) => ready.has(key));
  const last = samples.at(-1);
  const [before, now] = [first?.ready.get(key), last?.ready.get(key)];
  const spanMs = first && last ? last.atMs - first.atMs : 0;
  return before === undefined || now === undefined || now === before || spanMs < LEAST_SPAN_MS
    ? undefined
    : { gain: now - before, spanMs };
}
