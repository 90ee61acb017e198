// What a supervisor does on the page.

/** @typedef {import("playwright-core").Page} Page */

/** A refresh may move a button under one press. A page that does so again cannot be used. */
const MOST_PRESSES = 2;

/** @param {Page} page @param {string} task */
export function releaseButton(page, task) {
  return page.locator("#stranded tr", { hasText: task }).getByRole("button", { name: "Release" });
}

/** @param {Page} page @param {string} task */
export function openRelease(page, task) {
  return pressSteady(releaseButton(page, task), "click");
}

/**
 * Presses a button that the page disables whenever it moves. That can happen after Playwright has
 * found it enabled, and only then is the press repeated. One that is lost otherwise fails the test.
 * @param {import("playwright-core").Locator} button @param {"tap" | "click"} how
 */
export async function pressSteady(button, how) {
  const seen = await button.evaluateHandle(({ dataset: { subject } }) => {
    const press = { hasLanded: false, wasGuarded: false };
    const isGuarded = () =>
      Array.from(document.querySelectorAll("button")).some(
        (it) => subject && it.dataset.subject === subject && it.disabled,
      );
    const begin = () => {
      press.wasGuarded = isGuarded();
    };
    const land = (/** @type {Event} */ { target }) => {
      press.hasLanded ||= target instanceof Element && target.closest("button") !== null;
    };
    addEventListener("pointerdown", begin, true);
    addEventListener("click", land, true);
    new MutationObserver(() => {
      press.wasGuarded ||= isGuarded();
    }).observe(document.body, { subtree: true, attributeFilter: ["disabled"] });
    return press;
  });
  for (let presses = 1; presses <= MOST_PRESSES; presses++) {
    await button[how]();
    await button.page().waitForFunction((it) => it.hasLanded || it.wasGuarded, seen);
    if ((await seen.jsonValue()).hasLanded) {
      return;
    }
  }
  throw new Error(`the page disabled the button under each of ${MOST_PRESSES} presses`);
}

/** @param {Page} page @param {string} name */
export function press(page, name) {
  return page.locator("dialog").getByRole("button", { name, exact: true }).click();
}
