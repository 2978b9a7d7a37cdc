"""A store on this machine, with a proxy on every link and a disk of its own for each node."""

import json
import os
import secrets
import shutil
import subprocess
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from .meddling import start_meddler
from .process import Process, free_addresses, go_tool, wait_until

DISK_BYTES = 16 << 30
RECOVERY_SECONDS = 180


class Network:
    """A proxy for each link from one party to another."""

    def __init__(self):
        self._links = {}

    def link(self, source, target, address, delay=0):
        """Gives the address at which the source reaches the target."""
        pipe, env = subprocess.PIPE, {"GOMAXPROCS": "2"}
        command = [go_tool("link"), address, f"{delay}s"]
        proxy = subprocess.Popen(command, stdin=pipe, stdout=pipe, env=env, text=True, bufsize=1)
        self._links[source, target] = proxy
        return proxy.stdout.readline().strip()

    def cut(self, sources, targets):
        """Holds whatever the sources send to the targets, whoever opened the connection."""
        for (opener, listener), proxy in self._links.items():
            if opener in sources and listener in targets:
                proxy.stdin.write("out\n")
            if listener in sources and opener in targets:
                proxy.stdin.write("back\n")

    def heal(self):
        for proxy in self._links.values():
            proxy.stdin.write("heal\n")

    def close(self):
        for proxy in self._links.values():
            proxy.communicate()


class Disk:
    """A node's folder. Where mounting is allowed it is a file system that can really fill up."""

    def __init__(self, path):
        path.mkdir(parents=True)
        self._path, self.data = path, path / "data"
        mount = ["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", path]
        self.can_fill = subprocess.run(mount, capture_output=True).returncode == 0

    def resize(self, size):
        remount = ["mount", "-o", f"remount,size={size}", self._path]
        return subprocess.run(remount, capture_output=True).returncode == 0

    def fill(self):
        wait_until(lambda: self.resize(shutil.disk_usage(self._path).used + (64 << 10)), 10)

    def back_up(self):
        subprocess.run(["cp", "-a", self.data, self._path / "backup"], check=True)

    def roll_back(self):
        self.wipe()
        (self._path / "backup").rename(self.data)

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=True)

    def close(self):
        if self.can_fill:
            subprocess.run(["umount", "--lazy", self._path], check=True)
        shutil.rmtree(self._path)


class Cluster(ExitStack):
    def __init__(self, binary, folder, size, profile, behind=0, meddled=False):
        """With `meddled`, each server has a meddler before it, and a clock that can be set."""
        super().__init__()
        self.meddled, self.meddlers = meddled, {}
        self.binary, self.folder, self._behind = binary, Path(folder), behind
        self.addresses = free_addresses(self)
        self._size, self._profile = size, profile
        self._env = {"LEDGERLINE_STORE_SECRET": secrets.token_hex(16)}
        self.keys = store_keys(binary, self._env["LEDGERLINE_STORE_SECRET"])
        self.nodes, self.disks = [], {}

    def start(self):
        self.folder.mkdir(parents=True, exist_ok=True)
        self.network = Network()
        self.callback(self.network.close)
        self._founders = {f"node{n + 1}": next(self.addresses) for n in range(self._size)}
        for name, address in self._founders.items():
            self._start_node(name, address, "--profile", self._profile)
        if not self.recovered():
            raise RuntimeError(f"the store did not start: see the logs in {self.folder}")

    def add_node(self):
        self._start_node(f"node{len(self.nodes) + 1}", next(self.addresses))

    def _start_node(self, name, address, *flags):
        peers = [
            target if peer == name else self.network.link(name, peer, target)
            for peer, target in self._founders.items()
        ]
        disk = self.disks[name] = Disk(self.folder / name)
        self.callback(disk.close)
        if name in self._founders:
            subprocess.run([self.binary, "store", "found", "--dir", disk.data], check=True)
        command = [self.binary, "store", "serve", "--dir", disk.data, "--listen", address, *flags]
        command += ["--peers", ",".join(peers), "--id", len(self.nodes) + 1, "--scrub-every", "3s"]
        skewable = len(self.nodes) % 3 == 1 or self._behind or self.meddled
        node = Process(name, command, self.folder, self._env, address, skewable, self._behind)
        self.callback(node.kill)
        self.nodes.append(node.start())
        self.front(name, address)

    def front(self, name, address):
        """Gives the address at which callers reach a server."""
        if self.meddled:
            self.meddlers[name] = next(self.addresses)
            self.callback(start_meddler(name, self.meddlers[name], address, self.folder).kill)
        return self.meddlers.get(name, address)

    def endpoints(self, party, delay=0):
        """The URLs by which a party reaches the store, which partitions can cut."""
        fronts = {node.name: self.meddlers.get(node.name, node.address) for node in self.nodes}
        links = (self.network.link(party, name, front, delay) for name, front in fronts.items())
        return ",".join(f"http://{link}" for link in links)

    def recovered(self):
        return wait_until(lambda: all(node.healthy() for node in self.nodes), RECOVERY_SECONDS)

    def set_cloud(self, **settings):
        headers = {
            "Authorization": f"Bearer {self.keys['admin_key']}",
            "Content-Type": "application/json",
        }

        def post(node):
            url = f"http://{node.address}/_admin/cloud"
            try:
                request = urllib.request.Request(url, json.dumps(settings).encode(), headers)
                with urllib.request.urlopen(request, timeout=15):
                    return True
            except OSError:
                return False

        if not wait_until(lambda: any(map(post, self.nodes)), RECOVERY_SECONDS):
            raise RuntimeError(f"no node accepted {settings}")


def store_keys(binary, secret):
    env = os.environ | {"LEDGERLINE_STORE_SECRET": secret}
    return json.loads(subprocess.check_output([binary, "store", "keys"], env=env))
