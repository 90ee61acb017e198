// Two sites of one real node each.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launch, openTab, photograph, sees } from "./browser.js";
import { Cluster } from "./cluster.js";

const browser = await launch();
const sites = ["--sites", "wh01,wh02", "--site-groups", "2"];
const cluster = new Cluster(2, ...sites, "--groups", "1", "--replicas", "1");
before(() => cluster.mend());
after(() => Promise.all([browser.close(), cluster.close()]));

test("a standby's lag is shown, and a standby that falls behind is a trouble", async (t) => {
  t.after(() => cluster.mend());
  const page = await openTab(t, browser, cluster.url(1));
  await page.goto(cluster.url(1));
  await sees(page, "#verdict", "All 5 groups serving");
  assert.equal(await page.locator("#standby-card").isVisible(), false);

  cluster.run("standby", "add", "wh02", "--at", "wh01", "--mbit", "1");
  await sees(page, "#standbys", /wh02 at wh01.*current.*0\.\d s.*2\/2.*n1/);

  await cluster.kill(2);
  await sees(page, "#verdict", /The standby of wh02 is .* behind\./);
  await photograph(page, "standby");
});

test("a site's page tells its own groups from those that are out of reach", async (t) => {
  const page = await openTab(t, browser, cluster.url(2));
  await page.goto(cluster.url(2));
  await sees(page, "#verdict", "All 5 groups serving");
  await sees(page, "#groups", /wh01.*wh02.*Shared by all sites/);
  await sees(page, "#nodes", /n1 wh01.*n2 wh02/);

  await page.getByTitle("Group 5:").click();
  await sees(page, "#group", "Group 5 of wh02");

  await cluster.kill(1);
  await sees(page, "#verdict", /Serving all their zones: wh02\..*cut off from here: wh01\./);
  assert.equal(await page.locator("#groups button.bad").count(), 3);
  await photograph(page, "sites");
});
