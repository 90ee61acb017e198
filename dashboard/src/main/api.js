// Requests to the node that served this page. Paths are relative, so a proxy may add a prefix.

const TOKEN_KEY = "viewq-token";
const PATIENCE_MS = 6_000;

/** With these codes a node says that this copy of a request will never be applied. */
const REFUSALS = [
  ...["invalid_request", "too_large", "unauthenticated", "forbidden"],
  ...["task_not_found", "task_unavailable", "overloaded", "no_quorum", "disk_full"],
];
const DOUBTS = ["outcome_unknown", "operation_expired", "session_expired"];

/** The node's own messages for these tell a program how to retry, which a supervisor cannot use.
 * @type {Record<string, string>} */
const OUTAGES = {
  no_quorum: "The servers that have this zone cannot be reached just now.",
  overloaded: "The servers are too busy just now.",
  outcome_unknown: "The servers have not answered yet.",
};

export class ApiError extends Error {
  /** @param {number} status 0 if there was no answer @param {string} message
   * @param {string} code the API's own; empty if the answer is a proxy's */
  constructor(status, message, code = "") {
    super(message);
    this.status = status;
    this.code = code;
  }

  /** Whether a node has said that this copy of the request will never be applied. */
  get isRefusal() {
    return REFUSALS.includes(this.code);
  }

  /** Whether the same request, sent again, may get another answer. */
  get isPassing() {
    return this.code === "" || this.status === 429 || this.status >= 500;
  }
}

/** @param {unknown} error */
export function messageOf(error) {
  return error instanceof Error ? error.message : String(error);
}

/** The token stays in this tab and travels in a header, so no other page can make use of it. */
export const token = {
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (/** @type {string} */ value) => sessionStorage.setItem(TOKEN_KEY, value),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

/** @param {string} zone @param {string[]} segments */
export function zonePath(zone, ...segments) {
  const names = [zone, ...segments];
  // A browser resolves these even if they are escaped, and so would ask for something else.
  if (names.includes(".") || names.includes("..")) {
    throw new ApiError(400, 'A browser cannot ask for the name "." or "..". Use the command line.');
  }
  return `v1/zones/${names.map(encodeURIComponent).join("/")}`;
}

let nodeTimeMs = Number.NaN;

/** Returns the node's clock as of its last answer, since the browser's may be wrong. */
export function lastNodeTimeMs() {
  return nodeTimeMs;
}

/** @template T @param {string} path @param {HeadersInit} [headers]
 * @param {AbortSignal} [signal] in place of the usual patience @returns {Promise<T>} */
export async function get(path, headers, signal) {
  return send(path, { headers, signal });
}

/** Like `get`, but payloads keep their digits. @template T @param {string} path */
export async function getExactly(path) {
  const answer = await send(path, {}, (_, value, at) =>
    typeof value === "number" && at && at.source !== String(value)
      ? JSON.rawJSON(at.source)
      : value,
  );
  return /** @type {T} */ (answer);
}

/** @template T @param {string} path @param {string} key @param {object} body @returns {Promise<T>} */
export async function post(path, key, body) {
  const headers = { "Idempotency-Key": key };
  return send(path, { method: "POST", headers, body: JSON.stringify(body) });
}

/** @typedef {(key: string, value: unknown, at?: {source: string}) => unknown} Reviver */

/** @template T @param {string} path @param {RequestInit} request @param {Reviver} [reviver]
 * @returns {Promise<T>} */
async function send(path, request, reviver) {
  const headers = new Headers(request.headers);
  if (token.get()) {
    headers.set("Authorization", `Bearer ${token.get()}`);
  }
  let response;
  let text;
  try {
    response = await fetch(path, {
      ...request,
      headers,
      signal: request.signal ?? AbortSignal.timeout(PATIENCE_MS),
    });
    text = await response.text();
  } catch {
    throw new ApiError(0, "The node does not answer.");
  }
  const body = parsed(text, reviver);
  if (response.ok && body) {
    nodeTimeMs = Date.parse(response.headers.get("Date") ?? "") || nodeTimeMs;
    return body;
  }
  // A gateway's error may be JSON too, but has none of the API's codes.
  const { message, code } = body?.error ?? {};
  throw [...REFUSALS, ...DOUBTS].includes(code)
    ? new ApiError(response.status, OUTAGES[code] ?? message, code)
    : new ApiError(response.status, `The answer was ${response.status}, and may be a proxy's.`);
}

/** @param {string} text @param {Reviver} [reviver] */
function parsed(text, reviver) {
  try {
    return JSON.parse(text, reviver);
  } catch {
    return undefined;
  }
}
