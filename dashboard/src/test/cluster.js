// A temporary cluster of real processes on loopback.

import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

export const PATIENCE_MS = 120_000;

const VIEWQ = join(import.meta.dirname, "../../../viewq");

/** Clusters of one test file may run together, so each takes the next hundred ports. */
let clustersMade = 0;

// Below the range that outgoing connections take their ports from.
const FIRST_PORT = Number(process.env.FIRST_PORT ?? randomInt(10_000, 30_000));

export class Cluster {
  #scratch = mkdtempSync(join(tmpdir(), "viewq-"));
  /** @type {Map<number, import("node:child_process").ChildProcess>} */
  #processes = new Map();
  #firstPort = FIRST_PORT + 100 * clustersMade++;
  directory = join(this.#scratch, "site");

  /** Nodes are known by their numbers, from 1. @param {number} size @param {string[]} options */
  constructor(size, ...options) {
    this.scheme = options.includes("--secure") ? "https" : "http";
    this.numbers = Array.from({ length: size }, (_, index) => index + 1);
    const nodes = this.numbers.map((node) => new URL(this.url(node)).host);
    viewq("init", this.directory, "--nodes", nodes.join(), ...options);
  }

  /** @param {number} node */
  url(node) {
    return `${this.scheme}://127.0.0.${node}:${this.#firstPort + 10 * node}/`;
  }

  /** Starts or wakes every node, and waits until all are ready. */
  async mend() {
    for (const node of this.numbers) {
      if (!this.#processes.get(node)?.kill("SIGCONT")) {
        const env = { ...process.env, VIEWQ_JAVA_OPTS: "-Xmx512m -Dviewq.log=error" };
        const home = join(this.directory, `n${node}`);
        this.#processes.set(node, spawn(VIEWQ, ["node", home], { env, stdio: ["ignore", 2, 2] }));
      }
    }
    const deadline = Date.now() + PATIENCE_MS;
    while (!this.#isReady()) {
      if (Date.now() > deadline) {
        throw new Error("The cluster did not become ready.");
      }
      await setTimeout(200);
    }
  }

  /** @param {number[]} nodes */
  async kill(...nodes) {
    for (const node of nodes) {
      const running = this.#processes.get(node);
      this.#processes.delete(node);
      if (running?.kill("SIGKILL")) {
        await once(running, "exit");
      }
    }
  }

  /** @param {number} node */
  silence(node) {
    this.#processes.get(node)?.kill("SIGSTOP");
  }

  /** Gives this cluster, which has not started, the other's data. @param {Cluster} other */
  restoreFrom(other) {
    const backup = join(this.#scratch, "backup");
    other.run("backup", backup);
    viewq("restore", backup, this.directory);
  }

  /** Runs a command on this cluster, and returns its JSON. @param {string[]} command */
  run(...command) {
    return JSON.parse(viewq(...command, "--cluster", this.directory, "--json"));
  }

  /** Leaves a task with its holder, past its lease. @param {string} zone @param {string} task */
  strand(zone, task, worker = "robot-12", lock = "pallet-7") {
    const payload = '{"kg": 1.10, "sscc": 12345678901234567890}';
    this.run("enqueue", zone, "pick", payload, "--id", task, "--lock", lock);
    this.run("claim", zone, "--task", task, "--worker", worker, "--lease", "1ms");
  }

  /** @param {string} role @param {string[]} options */
  token(role, ...options) {
    return viewq("token", this.directory, "--role", role, "--name", "dana", ...options);
  }

  async close() {
    await this.kill(...this.numbers);
    rmSync(this.#scratch, { recursive: true });
  }

  #isReady() {
    try {
      /** @type {{nodes: {state: string}[]}} */
      const { nodes } = this.run("status");
      return nodes.every(({ state }) => state === "ready");
    } catch {
      return false;
    }
  }
}

/** @param {string[]} command */
function viewq(...command) {
  return execFileSync(VIEWQ, command, { encoding: "utf8", stdio: "pipe" });
}
