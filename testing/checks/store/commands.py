"""The store check, whole on one machine or in parts on several."""

from .. import options as shared
from .. import record
from ..rig import faults
from ..rig.cluster import Cluster
from ..rig.process import Process
from . import hostile, load
from .verify import verify

FOR_EVER = 10**7


def add_commands(command):
    whole = command("store", run_whole)
    shared.add_rig(whole, faults.STORE + faults.SLOW, store_skew=300)
    whole.add_argument("--processes", type=int, default=4)
    clients = command("store-load", run_load)
    shared.add_target(clients)
    for parser in (whole, clients):
        parser.add_argument("--seconds", type=float, default=60)
        parser.add_argument("--clients", type=int, default=8, help="in each process")
        parser.add_argument("--large", type=float, default=0, help="share of puts of 100 to 600 KB")
    clients.add_argument("--read-back", action="store_true", help="end by reading every key")
    shared.add_records(command("store-verify", run_verify))


def note_damage(nodes, recorder):
    """The other replicas cover for a node that has harmed its own folder, so no call shows it."""
    for node in nodes:
        for line in node.log.read_text(errors="replace").splitlines():
            if "is damaged" in line or "cannot be read" in line:
                recorder.note("trouble", checker="undamaged", evidence=f"{node.name}: {line}")


def run_whole(options):
    """Starts a store, loads it, deals it faults, and checks the record."""

    def check(folder):
        recorder = record.Recorder(folder, "rig")
        with Cluster(options.binary, folder, options.nodes, options.profile) as cluster:
            cluster.start()
            endpoints = ",".join(f"http://{node.address}" for node in cluster.nodes)
            hostile.probe(endpoints.split(",")[0], cluster.keys, recorder)
            flags = ["--endpoints", endpoints, "--out", folder, "--clients", options.clients]
            flags += ["--large", options.large]
            command, env = shared.child(cluster.keys, "store-load", *flags, "--seconds", FOR_EVER)
            clients = [
                Process(f"client{n}", command, folder, env).start()
                for n in range(options.processes)
            ]
            dealer = faults.Faults(cluster, recorder, options, clients=clients)
            dealer.run(options.faults.replace(",", " ").split(), options.seconds)
            for client in clients:
                client.kill()
            load.read_back(endpoints, cluster.keys, folder, record.load([folder]))
            if "disk" not in options.faults:
                note_damage(cluster.nodes, recorder)
        return verify(record.load([folder]))

    return shared.in_folder(options, check)


def run_load(options):
    """Loads any S3 with a bucket named corvid, and records the calls."""
    keys, until = shared.keys(options), record.now() + options.seconds
    load.run(options.endpoints, keys, options.out, options.clients, until, options.large)
    if options.read_back:
        load.read_back(options.endpoints, keys, options.out, record.load([options.out]))


def run_verify(options):
    """Checks the records of `store-load`."""
    return verify(record.load(options.records), options.clock_error).show()
