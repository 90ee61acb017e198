// Runs in a network namespace of its own, where a firewall can cut a node off from its peers.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { networkInterfaces } from "node:os";
import { after, before, test } from "node:test";
import { find, launch, openTab, sees } from "./browser.js";
import { Cluster } from "./cluster.js";
import { openRelease, press } from "./supervising.js";

assert.deepEqual(networkInterfaces(), {}, "Run this with 'npm test', which makes the namespace.");
execFileSync("ip", ["link", "set", "lo", "up"]);

const browser = await launch();
const cluster = new Cluster(3, "--groups", "4");
before(() => cluster.mend());
after(() => Promise.all([browser.close(), cluster.close()]));

/** @param {number} node */
function cutOff(node) {
  const { hostname } = new URL(cluster.url(node));
  const peerPorts = cluster.numbers.map((each) => Number(new URL(cluster.url(each)).port) + 2);
  const rules = ["saddr", "daddr"].flatMap((end) =>
    ["sport", "dport"].map((port) => `ip ${end} ${hostname} tcp ${port} {${peerPorts}} drop;`),
  );
  execFileSync("nft", [
    `table ip cut { chain input { type filter hook input priority 0; ${rules.join(" ")} }; }`,
  ]);
}

test("a node that is cut off claims nothing, and the others' pages serve", async (t) => {
  cluster.strand("cut", "order-1");
  const alone = await openTab(t, browser, cluster.url(3));
  await alone.goto(cluster.url(3));
  await openRelease(alone, "order-1");

  cutOff(3);
  await sees(alone, "#verdict", "n3: not ready");
  await press(alone, "Release");
  await sees(alone, "dialog", "It was not released");
  await press(alone, "Close");
  await find(alone, "pallet-7");
  await sees(alone, "#found", "Not known.");
  await sees(alone, "#stranded .problem", /./);

  const other = await openTab(t, browser, cluster.url(1));
  await other.goto(cluster.url(1));
  await sees(other, "#verdict", /none can take another failure.*n3: not ready/);
  await find(other, "pallet-7");
  await sees(other, "#found tr", /overdue.*robot-12/);
});
