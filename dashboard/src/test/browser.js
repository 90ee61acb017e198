import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { chromium } from "playwright-core";
import { PATIENCE_MS } from "./cluster.js";

/** @typedef {import("playwright-core").Page} Page */

export function launch() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({
    executablePath,
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.*",
    ],
  });
}

/**
 * Opens a tab that fails the test on a script error, a breach of the policy or a foreign request.
 * @param {import("node:test").TestContext} test @param {import("playwright-core").Browser} browser
 * @param {string} origin @param {import("playwright-core").BrowserContextOptions} device
 */
export async function openTab(test, browser, origin, device = {}) {
  const page = await browser.newPage({
    viewport: { width: 1360, height: 1000 },
    ignoreHTTPSErrors: true,
    ...device,
  });
  page.setDefaultTimeout(PATIENCE_MS);
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (line) => /Policy|Trusted/.test(line.text()) && faults.push(line.text()));
  page.on("request", (request) => request.url().startsWith(origin) || faults.push(request.url()));
  test.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  return page;
}

/** Waits until the element shows the text. @param {Page} page @param {string} selector @param {string | RegExp} hasText */
export async function sees(page, selector, hasText) {
  try {
    await page.locator(selector).filter({ hasText }).first().waitFor();
  } catch (error) {
    const shown = await page.locator(`${selector}, #notices`).allTextContents();
    assert.fail(`${error}\nInstead the page has ${JSON.stringify(shown).slice(0, 2_000)}`);
  }
}

/**
 * Measures an element, which a refresh may replace between being found and being measured.
 * @param {import("playwright-core").Locator} element
 * @returns {Promise<{x: number, y: number, width: number, height: number}>}
 */
export async function boxOf(element, { scroll = false } = {}) {
  const box = await element.evaluate((found, mayScroll) => {
    if (mayScroll) {
      found.scrollIntoView({ block: "center", behavior: "instant" });
    }
    return found.isConnected && found.getBoundingClientRect().toJSON();
  }, scroll);
  assert.notEqual(box.width, 0, `${element} is hidden`);
  return box || boxOf(element, { scroll });
}

/** Saves a picture if SCREENSHOTS names a folder. @param {Page} page @param {string} name */
export async function photograph(page, name) {
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
  }
}

/** @param {Page} page @param {string} name @param {string} zone */
export async function find(page, name, zone = "") {
  await page.getByLabel("Task, worker or lock").fill(name);
  await page.getByLabel("Zone", { exact: true }).fill(zone);
  await page.getByRole("button", { name: "Find" }).click();
}

/** Makes the page believe that its tab is hidden, or seen again. @param {Page} page @param {boolean} hidden */
export function setHidden(page, hidden) {
  return page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, hidden);
}
