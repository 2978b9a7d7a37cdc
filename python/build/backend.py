"""maturin, with the `ledgerline` executable added to the wheel: it packs one or the other alone."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import maturin
from maturin import *  # noqa: F403

DATA = Path("ledgerline._native.data")
# Naming both packages gives their dependencies the features that maturin's build will ask for.
BUILD = "cargo build --release --locked -p ledgerline-cli -p ledgerline-python --bin ledgerline"


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    os.environ["MATURIN_NO_MISSING_BUILD_BACKEND_WARNING"] = "1"
    command = [*BUILD.split(), "--message-format=json-render-diagnostics"]
    messages = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    (executable,) = filter(None, (json.loads(line).get("executable") for line in messages))
    try:
        (DATA / "scripts").mkdir(parents=True, exist_ok=True)
        shutil.copy(executable, DATA / "scripts")
        return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)
    finally:
        shutil.rmtree(DATA)
