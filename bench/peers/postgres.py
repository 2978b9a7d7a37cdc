"""A throwaway Postgres on loopback, with its default durability and no added delay."""

import contextlib
import glob
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator


@contextlib.contextmanager
def running() -> Iterator[int]:
    """Yields the port."""
    found = [shutil.which("pg_ctl"), *glob.glob("/usr/lib/postgresql/*/bin/pg_ctl")]
    pg_ctl = next(filter(None, found), None)
    if pg_ctl is None:
        raise SystemExit("pyiceberg and ducklake need Postgres: install it, or leave them out")
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    user = "postgres" if os.geteuid() == 0 else None  # Postgres refuses to run as root.

    with tempfile.TemporaryDirectory() as folder:

        def control(*arguments: str) -> None:
            command = [pg_ctl, "--silent", "-D", f"{folder}/data", *arguments]
            subprocess.run(command, check=True, user=user, cwd=folder)

        if user:
            shutil.chown(folder, user)
        control("init", "-o", "--username=postgres --auth=trust")
        settings = f"-p {port} -k {folder} -c max_connections=1000 -c shared_buffers=2GB"
        control("start", "-l", f"{folder}/log", "-o", settings)
        try:
            yield port
        finally:
            control("stop", "-m", "immediate")
