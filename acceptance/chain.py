"""Rehearses a chain of sites on one machine, with the steps of `scripts/machines`.

Each site has three servers and a load machine on a switch, and head office has one machine. Each
is a network namespace, so this needs root, `ip` and `/dev/net/tun`. The last site is the largest.
"""

import argparse
import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from datetime import datetime, timezone
from pathlib import Path

from cluster import ROOT
from namespaces import join, namespace, run_in, within
from uplinks import Uplinks

VIEWQ = os.environ.get("VIEWQ", str(ROOT / "viewq"))
MACHINES = str(ROOT / "scripts" / "machines")
LOST_SITE = str(ROOT / "acceptance" / "lost_site.py")
OFFICE = "10.0.0.9"
WINDOWS = {
    "calm": "nothing changes",
    "server": "the largest site's busiest server is cut off",
    "directory": "the directory's sequencer is cut off",
    "directory-site": "its site loses its uplink",
    "site": "the largest site loses its uplink",
    "one-way": "that site hears the others, but is not heard",
    "lossy": "its uplink loses three packets in ten",
    "flapping": "its uplink is down for half of all seconds",
    "kill": "its busiest server is killed",
    "restart": "all its servers are killed, and started again",
    "move": "the zone of --big-zone gets a group of its own",
    "lost": "the first site with devices is destroyed, and its standby is promoted",
    "back": "the network is whole again",
}


class Chain:
    """The machines, and the processes on them. Each keeps its files in `results/HOST`."""

    def __init__(self, stack: contextlib.ExitStack, sites: int, loaded: int, results: Path) -> None:
        self._stack, self.sites, self.results = stack, sites, results
        self.cluster = str(results / "cluster")
        self._routers = [stack.enter_context(namespace()) for _ in range(sites + 1)]
        self.uplinks = stack.enter_context(contextlib.closing(Uplinks(self._routers)))
        for site, router in enumerate(self._routers):
            run_in(router, "ip link add switch type bridge")
            join(router, "switch", f"10.{site}.0.254")
        self.servers = [host for site in range(1, sites + 1) for host in servers_of(site)]
        self.loaders = [f"10.{site}.0.9" for site in range(1, sites + 1)][-loaded:]
        self._machines = {it: self._add(it) for it in [OFFICE, *self.servers, *self.loaders]}
        self.move: subprocess.Popen[bytes] | None = None
        self._nodes: dict[str, subprocess.Popen[bytes]] = {}

    def found(self, options: list[str], standby_mbit: int) -> None:
        lines = [f"office {OFFICE}"]
        lines += [f"server {it} r{it[-1]} {name_of(site_of(it))}" for it in self.servers]
        lines += [f"load {it} {site_of(it) + 1} {name_of(site_of(it))}" for it in self.loaders]
        sites = [name_of(site) for site in range(1, self.sites + 1)]
        lines += [f"standby {site} {sites[place - 1]}" for place, site in enumerate(sites)]
        hosts = self.results / "hosts"
        hosts.write_text("\n".join(lines) + "\n")
        self.ask(MACHINES, "init", self.cluster, str(hosts), *options)
        self._stack.callback(self._delete_cluster)
        for host in self.servers:
            self.serve(host)
        status = [VIEWQ, "status", "--cluster", self.cluster]
        deadline = time.monotonic() + 60 + 3 * len(self.servers)
        while self.start(OFFICE, "status.txt", *status).wait():
            if time.monotonic() > deadline:
                sys.exit(f"The cluster did not start; see {self.results / OFFICE}/status.txt.")
            time.sleep(1)
        if standby_mbit:
            self.ask(MACHINES, "standbys", self.cluster, str(standby_mbit))
        for host in self._machines:
            self.start(host, "watch.log", MACHINES, "watch", self.cluster, host)

    def serve(self, host: str) -> None:
        self._nodes[host] = self.start(host, "node.log", MACHINES, "serve", self.cluster, host)
        self._stack.callback(self.kill, host)

    def kill(self, host: str) -> None:
        self._nodes[host].kill()
        self._nodes[host].wait()

    def plug(self, host: str, *, is_in: bool) -> None:
        place = "master switch" if is_in else "nomaster"
        run_in(self._routers[site_of(host)], f"ip link set port{host[-1]} up {place}")

    def start(self, host: str, output: str, *command: str) -> subprocess.Popen[bytes]:
        directory = self.results / host
        with (directory / output).open("a") as out, (directory / "errors.log").open("a") as errors:
            line = [*within(self._machines[host]), *command]
            process = self._stack.enter_context(subprocess.Popen(line, stdout=out, stderr=errors))
        self._stack.callback(process.terminate)
        return process

    def ask(self, *command: str) -> str:
        return subprocess.check_output([*within(self._machines[OFFICE]), *command], text=True)

    def _delete_cluster(self) -> None:
        settings = Path(self.cluster, "client.toml").read_text()
        (cluster_id,) = re.findall(r'cluster_id = "(\w+)"', settings)
        for witness in Path("/dev/shm").glob(f"viewq-{cluster_id}-*"):
            witness.unlink()
        shutil.rmtree(self.cluster)

    def _add(self, host: str) -> int:
        (self.results / host).mkdir(parents=True)
        machine = self._stack.enter_context(namespace())
        cable = f"port{host[-1]} mtu 9000 type veth peer eth0 mtu 9000 netns {machine}"
        run_in(self._routers[site_of(host)], f"ip link add {cable}")
        join(machine, "eth0", host, via=f"10.{site_of(host)}.0.254")
        self.plug(host, is_in=True)
        return machine


def servers_of(site: int) -> list[str]:
    return [f"10.{site}.0.{number}" for number in (1, 2, 3)]


def site_of(host: str) -> int:
    return int(host.split(".")[1])


def name_of(site: int) -> str:
    return f"wh{site:02}"


def begin(window: str, chain: Chain, victims: dict[str, str]) -> None:
    def mark(*sides: str) -> None:
        chain.start(OFFICE, "windows", MACHINES, "mark", window, *sides).wait()
        time.sleep(0.2)  # Waits are kept by the 100 ms in which they began.

    host = victims["directory" if window.startswith("directory") else "machine"]
    site = site_of(host)
    match window:
        case "server" | "directory":
            mark(host)
            chain.plug(host, is_in=False)
        case "site" | "directory-site" | "one-way" | "lossy" | "flapping":
            mark(",".join([*servers_of(site), f"10.{site}.0.9"]))
            chain.uplinks.drops = lambda *ends: site in ends and is_lost(window, ends[0] == site)
        case "kill":
            mark(host)
            chain.kill(host)
        case "restart":
            mark(*servers_of(site))
            for step, server in itertools.product((chain.kill, chain.serve), servers_of(site)):
                step(server)
        case "move":
            mark()
            move = ["zone", "move", f"{name_of(site)}-big-1", "--cluster", chain.cluster]
            chain.move = chain.start(OFFICE, "move.txt", VIEWQ, *move)
        case "lost":
            mark(",".join(servers_of(site_of(chain.loaders[0]))))
            destroy_and_promote(chain, site_of(chain.loaders[0]))
        case "back":
            mark()
            chain.uplinks.drops = lambda _source, _target: False
            chain.plug(victims["machine"], is_in=True)
            chain.plug(victims["directory"], is_in=True)
        case _:
            mark()


def destroy_and_promote(chain: Chain, site: int) -> None:
    for server in servers_of(site):
        chain.plug(server, is_in=False)
        chain.kill(server)
    promote = ["standby", "promote", name_of(site), "--yes", "--cluster", chain.cluster]
    chain.start(OFFICE, "promote.txt", VIEWQ, *promote)


def is_lost(window: str, is_outbound: bool) -> bool:
    match window:
        case "one-way":
            return is_outbound
        case "lossy":
            return random.random() < 0.3
        case "flapping":
            return random.Random(int(time.time())).random() < 0.5
        case _:
            return True


def fleets(chain: Chain, options: argparse.Namespace) -> list[tuple[str, str, list[str]]]:
    """Returns each bench's host, name and command."""
    common = ["--load", "warehouse", "--payload", "40", "--backlog-name", "chain"]
    size = f"--zones {options.zones} --devices {options.devices} --rate {options.rate}"
    size += f" --backlog {options.backlog}"
    benches = [
        (host, "load", [MACHINES, "load", chain.cluster, host, *common, *size.split()])
        for host in chain.loaders
    ]
    if options.big_zone:
        site = ["--site", f"{name_of(chain.sites)}-big", "--zones", "1", *options.big_zone.split()]
        bench = [VIEWQ, "bench", "--cluster", chain.cluster, "--json", *common, *site]
        benches.append((chain.loaders[-1], "load-big", bench))
    return benches


def mark_tasks(chain: Chain, zones: int) -> subprocess.Popen[bytes]:
    site = site_of(chain.loaders[0])
    nodes = ",".join(f"{server}:7400" for server in servers_of(site))
    names = [f"{name_of(site)}-marked-{number}" for number in range(zones)]
    command = [sys.executable, LOST_SITE, chain.cluster, nodes, *names]
    return chain.start(chain.loaders[0], "lost.txt", *command)


def rehearse(chain: Chain, options: argparse.Namespace) -> None:
    chain.found(options.init.split(), options.standby_mbit)
    brief = ["--warmup", "1ms", "--duration", "1s"]
    loading = [
        chain.start(host, f"backlog-of-{name}.json", *command, *brief)
        for host, name, command in fleets(chain, options)
    ]
    if any(process.wait() for process in loading):
        sys.exit(f"The backlog did not load; see {chain.results}/*/errors.log.")

    start = time.time() + options.lead
    length = options.period * len(options.windows)
    measure = f"--scenario external --warmup 1s --duration {length}s"
    measure += f" --trials {len(options.windows)}"
    measure += f" --measure-from {datetime.fromtimestamp(start, timezone.utc):%FT%T.%fZ}"
    benches = [
        chain.start(host, f"{name}.json", *command, *measure.split())
        for host, name, command in fleets(chain, options)
    ]
    office_length = length
    if "lost" in options.windows:
        # The checks of head office and of that site's fleet allow no loss, so they take no part.
        office_length = options.period * (options.windows.index("lost") - 1)
        benches[0] = mark_tasks(chain, options.zones)
    office = f"bench --scenario {options.office} --zones {options.zones} --payload 40"
    office += f" --rate {options.rate // 10} --duration {options.lead + office_length}s --cluster"
    benches.append(chain.start(OFFICE, "office.txt", VIEWQ, *office.split(), chain.cluster))
    time.sleep(options.lead / 2)
    chain.start(OFFICE, "before", MACHINES, "views", chain.cluster).wait()
    lines = chain.ask(MACHINES, "victims", chain.cluster).splitlines()
    victims = dict(line.split(maxsplit=1) for line in lines)
    if time.time() > start:
        print(f"LATE: the windows begin {time.time() - start:.0f} s late; raise --lead.")
    for number, window in enumerate(options.windows):
        time.sleep(max(0, start + number * options.period - time.time()))
        begin(window, chain, victims)
    time.sleep(max(0, start + length - time.time()))
    if chain.move and chain.move.poll() != 0:
        sys.exit(f"The move failed, or outlasted the windows; see {chain.results / OFFICE}.")
    for process in benches:
        process.wait()
    chain.start(OFFICE, "after", MACHINES, "views", chain.cluster).wait()


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="windows:\n" + "\n".join(f"  {name:16}{what}" for name, what in WINDOWS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("results", type=Path, help="a new directory")
    parser.add_argument("windows", nargs="+", choices=WINDOWS, metavar="window")
    for name, default, meaning in [
        ("sites", 4, "at least 3"),
        ("loaded", 4, "how many of them have devices"),
        ("zones", 8, "in each site"),
        ("devices", 2_000, "in all"),
        ("rate", 2_400, "operations a second in all; head office adds a tenth as many tasks"),
        ("backlog", 100_000, "tasks in all"),
        ("lead", 30, "seconds for the devices to connect and warm up"),
        ("period", 20, "seconds of each window"),
        ("init", "--groups 4 --site-groups 4", "options of viewq init"),
        ("standby-mbit", 0, "what each site's standby may pull; 0 for no standbys"),
        ("office", "head-office", "its scenario"),
        ("big-zone", "", "options of a further bench, with one zone in the largest site"),
    ]:
        described = f"{meaning} (default: %(default)r)"
        parser.add_argument(f"--{name}", type=type(default), default=default, help=described)
    options = parser.parse_args()
    if options.results.exists():
        parser.error(f"{options.results} exists; name a new directory")
    if "lost" in options.windows and not options.standby_mbit:
        parser.error("the window 'lost' needs --standby-mbit")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        chain = Chain(stack, options.sites, options.loaded, options.results.resolve())
        rehearse(chain, options)
    # The cluster's directory is gone by now, but its list of hosts is among the results.
    return subprocess.call([MACHINES, "report", chain.results, chain.results])


if __name__ == "__main__":
    sys.exit(main())
