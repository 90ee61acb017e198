// What a supervisor does on the page.

/** @typedef {import("playwright-core").Page} Page */

/** @param {Page} page @param {string} task */
export function releaseButton(page, task) {
  return page.locator("#stranded tr", { hasText: task }).getByRole("button", { name: "Release" });
}

/** @param {Page} page @param {string} task */
export function openRelease(page, task) {
  return releaseButton(page, task).click();
}

/** @param {Page} page @param {string} name */
export function press(page, name) {
  return page.locator("dialog").getByRole("button", { name, exact: true }).click();
}
