// A press must land on what the user aimed at. So a button that has only just come under the
// finger or the pointer is disabled for a moment.

const SETTLE_MS = 800;

/** @type {Map<string, {place: string, sinceMs: number}>} */
let places = new Map();
let timer = 0;

new MutationObserver(guardButtons).observe(document.body, { childList: true, subtree: true });

/** Guards a button of a list. @param {HTMLButtonElement} button @param {string} subject */
export function guarded(button, subject) {
  button.dataset.subject = subject;
  return button;
}

/** Treats all the lists' buttons as new, as when a dialog stops covering them, or they slide. */
export function uncover() {
  places.clear();
  guardButtons();
}

/**
 * Enables the button once its dialog has been left alone for a moment, so that no run of taps
 * confirms what nobody has seen.
 * @param {HTMLButtonElement} button @param {HTMLElement} dialog
 */
export function armLater(button, dialog) {
  let arming = 0;
  const arm = () => {
    dialog.onpointerdown = null;
    button.disabled = false;
  };
  const wait = () => {
    clearTimeout(arming);
    arming = window.setTimeout(() => button.isConnected && arm(), SETTLE_MS);
  };
  button.disabled = true;
  dialog.onpointerdown = wait;
  wait();
}

function guardButtons() {
  const nowMs = performance.now();
  const before = places;
  /** @type {HTMLButtonElement[]} */
  const buttons = Array.from(document.querySelectorAll("button[data-subject]"));
  places = new Map();
  const unsettled = buttons.filter((button) => {
    const key = `${button.closest("[id]")?.id} ${button.dataset.subject}`;
    const place = placeOf(button);
    const last = before.get(key);
    const sinceMs = last?.place === place ? last.sinceMs : nowMs;
    places.set(key, { place, sinceMs });
    return nowMs - sinceMs < SETTLE_MS;
  });
  for (const button of buttons) {
    button.disabled = unsettled.includes(button);
  }
  clearTimeout(timer);
  if (unsettled.length > 0) {
    timer = window.setTimeout(guardButtons, SETTLE_MS / 4);
  }
}

/** Scrolling, which the user does, changes no place. @param {HTMLElement} element @returns {string} */
function placeOf(element) {
  const parent = /** @type {HTMLElement | null} */ (element.offsetParent);
  return `${element.offsetTop} ${parent ? placeOf(parent) : ""}`;
}
