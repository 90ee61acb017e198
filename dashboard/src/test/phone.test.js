// A finger on a small screen must free only the pallet that it was aimed at.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { boxOf, launch, openTab, sees } from "./browser.js";
import { Cluster } from "./cluster.js";
import { pressSteady, releaseButton } from "./supervising.js";

/** @typedef {import("playwright-core").Page} Page */

const PHONE = { viewport: { width: 390, height: 664 }, hasTouch: true, isMobile: true };

const browser = await launch();
const cluster = new Cluster(1, "--groups", "1");
before(() => cluster.mend());
after(() => Promise.all([browser.close(), cluster.close()]));

/** @param {import("node:test").TestContext} t @param {string} zone @param {number[]} numbers */
async function openWithStranded(t, zone, numbers) {
  for (const number of numbers) {
    cluster.strand(zone, `${zone}-${number}`, `robot-${number}`, `pallet-${number}`);
  }
  const page = await openTab(t, browser, cluster.url(1), PHONE);
  await page.clock.install();
  await page.goto(cluster.url(1));
  return page;
}

/** Stops the page's time, so that taps follow each other as quickly on any machine. @param {Page} page */
async function stopTime(page) {
  await page.clock.pauseAt((await page.evaluate(() => Date.now())) + 60_000);
}

/** Waits until the button can be pressed. @param {import("playwright-core").Locator} button */
async function aimAt(button) {
  await button.tap({ trial: true });
  return centreOf(button);
}

/** @param {import("playwright-core").Locator} button @returns {Promise<[number, number]>} */
async function centreOf(button, { scroll = false } = {}) {
  const box = await boxOf(button, { scroll });
  return [box.x + box.width / 2, box.y + box.height / 2];
}

/** Runs the page's stopped time on until the button can be pressed. @param {Page} page @param {import("playwright-core").Locator} button */
async function runUntilEnabled(page, button) {
  while (!(await button.isEnabled())) {
    await page.clock.runFor(200);
  }
}

test("no run of taps confirms a dialog unseen", async (t) => {
  const page = await openWithStranded(t, "taps", [1]);
  await aimAt(releaseButton(page, "taps-1"));
  await stopTime(page);
  const confirm = page.locator("dialog .primary");
  while (!(await confirm.isVisible())) {
    await runUntilEnabled(page, releaseButton(page, "taps-1"));
    await releaseButton(page, "taps-1").dispatchEvent("click");
  }

  for (let taps = 0; taps < 10; taps++) {
    await page.clock.runFor(150);
    await page.touchscreen.tap(...(await centreOf(confirm)));
  }

  assert.doesNotMatch(await page.locator("dialog").innerText(), /Releasing/);
  assert.equal(cluster.run("task", "taps", "taps-1").state, "overdue");
});

test("a release is reported, and a second tap opens no other task's dialog", async (t) => {
  const page = await openWithStranded(t, "twice", [1, 2]);
  await pressSteady(releaseButton(page, "twice-1"), "tap");
  const confirm = page.locator("dialog .primary");
  await aimAt(confirm);
  await stopTime(page);

  await page.touchscreen.tap(...(await centreOf(confirm)));
  await sees(page, "#notices", /twice-1 .* was released/);
  const next = releaseButton(page, "twice-2");
  await page.touchscreen.tap(...(await centreOf(next, { scroll: true })));

  assert.equal(await next.isEnabled(), false);
  assert.equal(await page.locator("dialog[open]").count(), 0);
});

test("a second tap does not hide that a release was refused", async (t) => {
  const page = await openWithStranded(t, "late", [1]);
  await pressSteady(releaseButton(page, "late-1"), "tap");
  const aim = await aimAt(page.locator("dialog .primary"));
  cluster.run("release", "late", "late-1");

  await page.touchscreen.tap(...aim);
  await sees(page, "dialog[open]", "not released");
  await page.touchscreen.tap(...aim);
  await page.keyboard.press("Escape");

  await sees(page, "#notices", /late-1 .* not released/);
});

test("a row stays under the finger when others come and go", async (t) => {
  const page = await openWithStranded(t, "rows", [2, 3, 4]);
  const aim = await aimAt(releaseButton(page, "rows-3"));

  cluster.run("release", "rows", "rows-2");
  cluster.strand("a-zone-before", "rows-0");
  cluster.strand("a-zone-before", "rows-1", "robot-1", "pallet-1");
  await sees(page, "#stranded tr", "rows-1");

  assert.deepEqual(await aimAt(releaseButton(page, "rows-3")), aim);
});

test("no row slides under the finger when the last one leaves", async (t) => {
  const page = await openWithStranded(t, "z-last", [1, 2, 3, 4, 5, 6, 7, 8]);
  await aimAt(releaseButton(page, "z-last-8"));
  await page.locator("#stranded").evaluate((list) => list.scrollTo(0, list.scrollHeight));
  const neighbour = releaseButton(page, "z-last-7");
  const place = await centreOf(neighbour);

  cluster.run("release", "z-last", "z-last-8");
  await releaseButton(page, "z-last-8").waitFor({ state: "detached" });
  assert.deepEqual(await centreOf(neighbour), place);

  await stopTime(page);
  while (await page.locator("#stranded .gap").count()) {
    await page.clock.runFor(200);
  }
  assert.equal(await neighbour.isEnabled(), false, "it slid when the gap closed");
});

test("tasks that leave make no blank rows unless one in view would move", async (t) => {
  const page = await openWithStranded(t, "blank", [1, 2, 3]);
  await page.locator("#stranded-filter").fill("blank-");
  await aimAt(releaseButton(page, "blank-1"));

  cluster.run("release", "blank", "blank-3");
  await releaseButton(page, "blank-3").waitFor({ state: "detached" });

  assert.equal(await page.locator("#stranded .gap").count(), 0);
});

test("no row slides as its task grows older", async (t) => {
  const page = await openWithStranded(t, "older", [1]);
  await aimAt(releaseButton(page, "older-1"));

  for (let width = 320; width <= 430; width += 10) {
    await page.setViewportSize({ ...PHONE.viewport, width });
    const heights = await page.locator("#stranded").evaluate((list) =>
      ["9 s ", "119 s ", "119 min ", "100 days "].map((text) => {
        for (const age of list.querySelectorAll("[data-since]")) {
          age.textContent = text;
        }
        return list.scrollHeight;
      }),
    );
    assert.equal(new Set(heights).size, 1, `heights of ${heights} at a width of ${width}`);
  }
});

test("a row that is pushed along cannot be pressed at once", async (t) => {
  const page = await openWithStranded(t, "pushed", [1]);
  await aimAt(releaseButton(page, "pushed-1"));
  await stopTime(page);
  await runUntilEnabled(page, releaseButton(page, "pushed-1"));

  await page.locator("#verdict").evaluate((verdict) => verdict.append("More trouble. ".repeat(9)));

  assert.equal(await releaseButton(page, "pushed-1").isEnabled(), false);
});

test("a task whose group does not answer is not said to have left the list", async (t) => {
  const page = await openWithStranded(t, "silent", [1, 2]);
  await sees(page, "#stranded tr", "silent-2");

  await page.route("**/v1/tasks?*", async (route) => {
    /** @type {{tasks: Task[]}} */
    const { tasks } = await (await route.fetch()).json();
    const rest = tasks.filter(({ id }) => id !== "silent-2");
    await route.fulfill({ json: { tasks: rest, unavailable_groups: [1] } });
  });

  await releaseButton(page, "silent-2").waitFor({ state: "detached" });
  await sees(page, "#stranded tr:has(.old)", "silent-2");
  await sees(page, "#stranded .problem", "1 group could not answer");
  assert.doesNotMatch(await page.locator("#stranded").innerText(), /has left/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
