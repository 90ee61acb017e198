// Runs in a network namespace of its own, where a firewall can cut a node off from its peers.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { networkInterfaces } from "node:os";
import { after, test } from "node:test";
import { find, launch, openTab, sees } from "./browser.js";
import { Cluster } from "./cluster.js";
import { openRelease, press } from "./supervising.js";

assert.deepEqual(networkInterfaces(), {}, "Run this with 'npm test', which makes the namespace.");
execFileSync("ip", ["link", "set", "lo", "up"]);

const browser = await launch();
after(() => browser.close());

/** @param {import("node:test").TestContext} t @param {number} groups */
async function threeNodes(t, groups) {
  const cluster = new Cluster(3, "--groups", String(groups));
  t.after(() => cluster.close());
  await cluster.mend();
  return cluster;
}

/**
 * Drops what peers send each other until the test ends, if it fits one of the matches.
 * @param {import("node:test").TestContext} t @param {Cluster} cluster @param {string[]} matches
 */
function dropPeerPackets(t, cluster, matches) {
  const peerPorts = cluster.numbers.map((each) => Number(new URL(cluster.url(each)).port) + 2);
  const rules = matches.flatMap((match) =>
    ["sport", "dport"].map((port) => `${match} tcp ${port} {${peerPorts}} drop;`),
  );
  execFileSync("nft", [
    `table ip cut { chain input { type filter hook input priority 0; ${rules.join(" ")} }; }`,
  ]);
  t.after(() => execFileSync("nft", ["delete table ip cut"]));
}

test("a node that is cut off claims nothing, and the others' pages serve", async (t) => {
  const cluster = await threeNodes(t, 4);
  cluster.strand("cut", "order-1");
  const alone = await openTab(t, browser, cluster.url(3));
  await alone.goto(cluster.url(3));
  await openRelease(alone, "order-1");

  dropPeerPackets(t, cluster, ["ip saddr 127.0.0.3", "ip daddr 127.0.0.3"]);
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

test("a broken link between two followers uses up their group's spare failure", async (t) => {
  const cluster = await threeNodes(t, 1);
  const page = await openTab(t, browser, cluster.url(1));
  await page.goto(cluster.url(1));
  await sees(page, "#verdict", "can take 1 more failure");
  const { sequencer } = cluster.run("status").groups[0];
  const followers = cluster.numbers.filter((node) => `n${node}` !== sequencer);
  const ends = followers.map((node) => `127.0.0.${node}`);

  dropPeerPackets(t, cluster, [`ip saddr {${ends}} ip daddr {${ends}}`]);

  await sees(page, "#verdict", /none can take another failure.*n\d: (cut off from n\d|not ready)/);
  // What ViewqGroupsAtRisk goes by. A failover would have left one of the two not ready instead.
  const sign = /^viewq_group_(suspected_members\S+ 1|ready\S+ 0)/m;
  const scrape = async (/** @type {number} */ node) =>
    (await page.request.get(`${cluster.url(node)}metrics`)).text();
  assert.match((await Promise.all(cluster.numbers.map(scrape))).join(""), sign);
});
