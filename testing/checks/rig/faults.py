"""The faults. Each is a method that does its harm, waits, and undoes it."""

import itertools
import os
import random
import signal
import time
from collections import defaultdict
from time import monotonic

from .. import record
from . import meddling
from .cluster import DISK_BYTES
from .process import FAKETIME, wait_until

STORE = [
    "kill_node", "freeze_node", "kill_all_nodes", "partition", "one_way_partition", "cut_one_link",
    "empty_disk", "old_disk", "old_disk_without_witness", "corrupt_disk", "full_disk",
    "skew_node", "lost_replies", "late_puts", "refusals", "slow_spell", "outage",
]  # fmt: skip
SLOW = ["replace_dead_node", "add_node"]
LAKE = [
    "kill_client", "freeze_client", "kill_relay", "freeze_relay", "kill_all_but_the_store",
    "cut_off_relay", "cut_off_clients", "skew_client", "lagging_listing", "frozen_listing",
]  # fmt: skip
SERVERS = ["kill_server", "freeze_server", "stop_server"]
CLOCKS = ["wrong_node_clock", "wrong_client_clock", "wrong_server_clock"]
MEDDLING = [
    *CLOCKS, "wrong_reply", "store_requests_twice", "calls_twice", "denials", "denials_everywhere",
    "impostor",
]  # fmt: skip
GATEWAY = ["no_route", "redirects", "lost_answers"]
RESTARTS = ["corrupt_disk_and_kill_all"]
LEAP_SECONDS = 570
DRAIN_SECONDS = 60  # three times what docs/operations.md asks for
HOLD_SECONDS = 300  # that the last calm waits for late notes


class Faults:
    def __init__(self, cluster, recorder, options, relays=(), clients=(), sites=(), servers=()):
        self.cluster, self.network, self.nodes = cluster, cluster.network, cluster.nodes
        self.relays, self.clients, self.sites = list(relays), list(clients), list(sites)
        self.recorder, self.options = recorder, options
        self.random = random.Random(options.seed)
        self.servers, self._frozen = list(servers), {}
        self._held, self._must_hold, self._is_holding = [], None, False
        self._errors = defaultdict(lambda: itertools.cycle(meddling.WRONG_BY))

    def run(self, names, seconds):
        """Deals the faults in shuffled rounds: the first round whole, and more until the time."""
        until = monotonic() + seconds
        names = [name for name in names if self._possible(name)]
        deck = self.random.sample(names, len(names))
        while deck or monotonic() < until:
            self._wait(self.options.calm)
            if names:
                name = deck.pop() if deck else self.random.choice(names)
                print(f"fault: {name}", flush=True)
                self.recorder.note("fault", name=name)
                getattr(self, name)()
            if not self._recover():
                break
            self.recorder.note("healed", thaw=max(self._frozen.values(), default=0) - monotonic())

    def hold_while(self, processes, condition):
        """Has the processes frozen whenever the condition holds, during every wait from now on."""
        self._held, self._must_hold = processes, condition

    def _hold(self):
        was_holding, self._is_holding = self._is_holding, bool(self._held) and self._must_hold()
        if self._is_holding != was_holding:
            self.recorder.note("held" if self._is_holding else "released")
        for process in self._held if self._is_holding else []:
            process.freeze()
            self._frozen[process] = max(self._frozen.get(process, 0), monotonic() + 1)

    def wait_until(self, condition, seconds):
        def is_met():
            self._wait(0.05)
            return condition()

        return wait_until(is_met, seconds)

    def thaw_all(self):
        """Waits out the freezes that were faults. What is held stays so while it must."""
        over = max(self._frozen.values(), default=0)
        while any(due <= over for due in self._frozen.values()):
            self._wait(0.1)

    def rest(self, seconds):
        """The last calm. Only time without a hold counts, so clients meet all of its cleanup."""
        deadline = monotonic() + seconds + HOLD_SECONDS
        while seconds > 0 and (began := monotonic()) < deadline:
            self._wait(0.1)
            if not any(process in self._frozen for process in self._held):
                seconds -= monotonic() - began
        if seconds > 0:
            self.recorder.note("held to the end")

    def _possible(self, name):
        if name in SERVERS and name != "stop_server" and not self.servers:
            return False
        lacking = dict.fromkeys(["skew_node", "skew_client", *CLOCKS], not FAKETIME)
        lacking["full_disk"] = not all(disk.can_fill for disk in self.cluster.disks.values())
        if lacking.get(name):
            if os.environ.get("CI"):
                raise SystemExit(
                    f"{name} cannot be dealt without libfaketime or the right to mount"
                )
            print(f"left out, for want of libfaketime or the right to mount: {name}")
        return not lacking.get(name)

    def _recover(self):
        for process in self.nodes + self.relays + self.clients + self.servers:
            if process.exit_code():
                self.recorder.note("trouble", checker="no crash", evidence=process.last_words())
                process.start()
        if self.cluster.recovered():
            return True
        sick = [node.name for node in self.nodes if not node.healthy()]
        self.recorder.note("trouble", checker="recovers", evidence=f"{sick} stayed unhealthy")
        return False

    def _wait(self, seconds=None):
        end = monotonic() + (seconds or self.random.uniform(0.5, 1.5) * self.options.spell)
        while monotonic() < end:
            time.sleep(0.05)
            self._hold()
            for process in [process for process, due in self._frozen.items() if due < monotonic()]:
                del self._frozen[process]
                process.thaw()

    def _restart(self, processes, meanwhile=lambda: None):
        for process in processes:
            if process.exit_code():
                self.recorder.note("trouble", checker="no crash", evidence=process.last_words())
            process.kill()
        meanwhile()
        for process in processes:
            process.start()

    def _pick(self):
        node = self.random.choice(self.nodes)
        return node, self.cluster.disks[node.name]

    def _split(self, ones, others, both_ways):
        self.network.cut(ones, others)
        if both_ways:
            self.network.cut(others, ones)
        self._wait()
        self.network.heal()

    def _sides(self):
        names = self.random.sample([node.name for node in self.nodes], len(self.nodes))
        middle = self.random.randrange(1, len(names))
        return names[:middle], names[middle:]

    def _cloud(self, **settings):
        self.cluster.set_cloud(**settings)
        self._wait()
        self.cluster.set_cloud(heal=True)

    def kill_node(self):
        self._restart([self._pick()[0]], self._wait)

    def kill_all_nodes(self):
        self._restart(self.nodes)

    def freeze_node(self):
        node, _ = self._pick()
        node.freeze()
        self._wait(self.options.freeze)
        node.thaw()

    def partition(self):
        self._split(*self._sides(), both_ways=True)

    def one_way_partition(self):
        self._split(*self._sides(), both_ways=False)

    def cut_one_link(self):
        ones, others = self._sides()
        self._split(ones[:1], others[:1], both_ways=True)

    def empty_disk(self):
        node, disk = self._pick()
        self._restart([node], disk.wipe)

    def _back_up(self, node):
        node.freeze()
        time.sleep(0.2)
        self.cluster.disks[node.name].back_up()
        node.thaw()

    def old_disk(self):
        node, disk = self._pick()
        self._back_up(node)
        self._wait()
        self._restart([node], disk.roll_back)

    def old_disk_without_witness(self):
        """Two replicas take writes. One forgets them, and the other is out of reach."""
        forgetful, witness, behind = self.random.sample(self.nodes, 3)
        self._back_up(forgetful)
        self._isolate(behind)
        self._wait(3 + self.options.spell)
        witness.freeze()
        self._restart([forgetful], self.cluster.disks[forgetful.name].roll_back)
        self.network.heal()
        self._wait(3 + self.options.spell)
        witness.thaw()

    def _isolate(self, node):
        others = [other.name for other in self.nodes if other is not node]
        self.network.cut([node.name], others)
        self.network.cut(others, [node.name])

    def corrupt_disk(self):
        node, disk = self._pick()

        def flip_bytes():
            files = [path for path in disk.data.rglob("*") if path.is_file()]
            sizes = [path.stat().st_blocks for path in files]
            for path in self.random.choices(files, sizes, k=8):
                written = path.read_bytes().rstrip(b"\0")
                if written:
                    at = self.random.randrange(len(written))
                    with path.open("r+b") as file:
                        file.seek(at)
                        file.write(bytes([written[at] ^ 0x55]))

        self._restart([node], flip_bytes)
        self._wait(7)  # two scrubs, so that the next fault does not hit a second replica

    def corrupt_disk_and_kill_all(self):
        """Nobody is up to help the node that finds its objects damaged."""
        _, disk = self._pick()

        def flip_last_bytes():
            paths = (disk.data / "data" / "objects").rglob("*")
            if not (files := [path for path in paths if path.is_file() and path.stat().st_size]):
                raise RuntimeError(f"{disk.data} has no objects to damage")
            for path in files:
                with path.open("r+b") as file:
                    file.seek(-1, os.SEEK_END)
                    [last] = file.read()
                    file.seek(-1, os.SEEK_END)
                    file.write(bytes([last ^ 1]))

        self._restart(self.nodes, flip_last_bytes)
        self._wait(7)

    def full_disk(self):
        disks = list(self.cluster.disks.values())
        full = self.random.sample(disks, self.random.choice([1, len(disks)]))
        for disk in full:
            disk.fill()
        self._wait()
        for disk in full:
            disk.resize(DISK_BYTES)

    def skew_node(self):
        seconds = self.random.choice([-1, 1]) * self.options.store_skew
        self.recorder.note("store skew", seconds=seconds)
        self.random.choice([node for node in self.nodes if node.clock]).skew(seconds)
        self._wait()

    def replace_dead_node(self):
        node, disk = self._pick()
        self._restart([node], lambda: (disk.wipe(), self._wait(45)))

    def add_node(self):
        self.cluster.add_node()
        self._wait()

    def lost_replies(self):
        self._cloud(lost_replies=0.3)

    def late_puts(self):
        self._cloud(late_puts=0.2, late_put_ms=int(self.random.uniform(0.1, 8) * 1000))

    def refusals(self):
        self._cloud(conflicts=0.3, throttles=0.2)

    def slow_spell(self):
        self._cloud(extra_delay_ms=self.random.choice([300, 2500]))

    def outage(self):
        self._cloud(outage=True)

    def long_outage(self):
        self.cluster.set_cloud(outage=True)
        self._wait(self.options.freeze)
        self.cluster.set_cloud(heal=True)

    def freeze_store(self):
        for node in self.nodes:
            node.freeze()
        self._wait(self.options.freeze)
        for node in self.nodes:
            node.thaw()

    def lagging_listing(self):
        self.cluster.set_cloud(listing_lag_ms=self.random.choice([5_000, 30_000]))

    def frozen_listing(self):
        self.cluster.set_cloud(freeze_listing=True)
        self._wait(3 * self.options.spell)
        self.cluster.set_cloud(heal=True)

    def _some_clients(self):
        return self.random.sample(self.clients, max(1, len(self.clients) // 4))

    def _freeze_through_other_faults(self, processes):
        for process in processes:
            process.freeze()
            self._frozen[process] = monotonic() + self.options.freeze

    def kill_client(self):
        self._restart(self._some_clients())

    def freeze_client(self):
        self._freeze_through_other_faults(self._some_clients())

    def kill_relay(self):
        self._restart([self.random.choice(self.relays)], self._wait)

    def freeze_relay(self):
        self._freeze_through_other_faults([self.random.choice(self.relays)])

    def kill_all_but_the_store(self):
        self._restart(self.relays + self.clients + self.servers)

    def kill_server(self):
        self._restart([self.random.choice(self.servers)], self._wait)

    def freeze_server(self):
        self._freeze_through_other_faults([self.random.choice(self.servers)])

    def stop_server(self):
        server = self.random.choice(self.relays + self.servers)
        if not server.stop(DRAIN_SECONDS):
            self.recorder.note("trouble", checker="no hang", evidence=f"{server.name} ignored TERM")
        elif server.exit_code() == -signal.SIGTERM:  # too young to have a handler
            server.kill()
        self._restart([server])

    def leap(self):
        """Nine and a half minutes pass at once, for a store whose clocks began that far behind.

        Clients die with their transactions open. To relays and zombies it is as if their machines
        had been suspended. One relay, and most zombies, sleep on while the lake log is trimmed.
        """
        self.recorder.note("fault", name="leap")
        self.freeze_relay()

        def meanwhile():
            self._wait(5)  # for the auditors, since all short-lived versions are about to expire
            for node in self.nodes:
                node.freeze()
                node.behind = 0
                node.skew(0)
            record.set_behind(0)
            time.sleep(1.5)  # libfaketime's cache
            for node in self.nodes:
                node.thaw()

        self._restart(self.clients + self.servers, meanwhile)

    def _cut_off(self, party, others):
        sides = self.random.sample([[party], others], 2)
        self._split(*sides, both_ways=self.random.random() < 0.5)

    def cut_off_relay(self):
        relay = self.random.choice(self.relays)
        self._cut_off(relay.name, self.random.choice([["anyone"], self._node_names()]))

    def cut_off_clients(self):
        self._cut_off(self.random.choice(self.sites), self._node_names())

    def _node_names(self):
        return [node.name for node in self.nodes]

    def skew_client(self):
        for process in self.clients + self.relays:
            if process.clock:
                process.skew(self.random.choice([-600, -90, -20, 20, 90, 600]))
        self._wait()

    def _wrong_clock(self, kind, processes):
        clock = self.random.choice(processes).clock
        with meddling.wrong_clock(self.recorder, clock, next(self._errors[kind])):
            self._wait(3 * self.options.spell)

    def wrong_node_clock(self):
        self._wrong_clock("node", self.nodes)

    def wrong_client_clock(self):
        self._wrong_clock("client", [client for client in self.clients if client.clock])

    def wrong_server_clock(self):
        self._wrong_clock("server", self.relays + self.servers)

    def _meddlers(self, servers):
        return [self.cluster.meddlers[server.name] for server in servers]

    def wrong_reply(self):
        """One reply at a time: four about the store's clock, and then one about any object."""
        for key in ["/probes/"] * 4 + [""]:
            [meddler] = self._meddlers([self.random.choice(self.nodes)])
            seconds = self.random.choice([365 * 24 * meddling.HOUR, *meddling.WRONG_BY])
            with meddling.wrong_reply(self.recorder, meddler, seconds, key):
                self._wait()

    def store_requests_twice(self):
        with meddling.twice(self.recorder, self._meddlers(self.nodes), share=0.5):
            self._wait(2 * self.options.spell)

    def calls_twice(self):
        """To relays and catalogs. It lasts longer, as an engine's large commits are few."""
        with meddling.twice(self.recorder, self._meddlers(self.relays + self.servers)):
            self._wait(5 * self.options.spell)

    def denials(self):
        with meddling.denials(self.recorder, self._meddlers([self.random.choice(self.nodes)])):
            self._wait()

    def denials_everywhere(self):
        with meddling.denials_everywhere(self.recorder, self._meddlers(self.nodes)):
            self._wait()

    def no_route(self):
        with meddling.no_route(self.recorder, self._meddlers(self.nodes)):
            self._wait()

    def redirects(self):
        with meddling.redirects(self.recorder, self._meddlers(self.nodes)):
            self._wait()

    def lost_answers(self):
        """Relays and catalogs do what they are asked, and their callers never hear of it."""
        with meddling.lost_answers(self.recorder, self._meddlers(self.relays + self.servers)):
            self._wait(3 * self.options.spell)

    def impostor(self):
        relay = self.random.choice(self.relays)
        with meddling.impostor(self.recorder, *self._meddlers([relay])):
            self._restart([relay], self._wait)
            wait_until(relay.healthy, DRAIN_SECONDS)
