// Requests to the node that served this page. Paths are relative, so a proxy may add a prefix.

const TOKEN_KEY = "viewq-token";
const PATIENCE_MS = 6_000;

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
    return this.code !== "" && ![410, 500, 504].includes(this.status);
  }

  /** Whether the same request, sent again, may get another answer. */
  get isPassing() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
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

/** @template T @param {string} path @returns {Promise<T>} */
export async function get(path) {
  return JSON.parse(await send(path, {}));
}

/** Like `get`, but payloads keep their digits. @template T @param {string} path */
export async function getExactly(path) {
  const parsed = JSON.parse(await send(path, {}), (_, value, at) =>
    typeof value === "number" && at && at.source !== String(value)
      ? JSON.rawJSON(at.source)
      : value,
  );
  return /** @type {T} */ (parsed);
}

/** @template T @param {string} path @param {string} key @param {object} body @returns {Promise<T>} */
export async function post(path, key, body) {
  const headers = { "Idempotency-Key": key };
  return JSON.parse(await send(path, { method: "POST", headers, body: JSON.stringify(body) }));
}

/** @param {string} path @param {RequestInit} request */
async function send(path, request) {
  const headers = new Headers(request.headers);
  if (token.get()) {
    headers.set("Authorization", `Bearer ${token.get()}`);
  }
  let response;
  let text;
  try {
    response = await fetch(path, { ...request, headers, signal: AbortSignal.timeout(PATIENCE_MS) });
    text = await response.text();
  } catch {
    throw new ApiError(0, "The node does not answer.");
  }
  if (!response.ok) {
    const isOurs = response.headers.get("Content-Type") === "application/json";
    const { message, code } = (isOurs && JSON.parse(text).error) || {};
    throw new ApiError(response.status, message || `The answer was ${response.status}.`, code);
  }
  return text;
}
