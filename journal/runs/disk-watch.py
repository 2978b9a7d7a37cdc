"""Shows what the disk does, every two seconds, while a command or a plain writer runs.

disk-watch.py COMMAND...        also shows who wrote, and where the store's threads waited
disk-watch.py fresh|again|freed writes 1 MiB files at 600 MB/s: new, the same, or soon removed
"""

import collections
import glob
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time

done = threading.Event()


def read(path: str) -> str:
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def counters() -> list[int]:
    stolen = read("/proc/stat").split()[8]
    return [int(word) for word in [*read("/sys/block/vda/stat").split(), stolen]]


def watch_disk() -> None:
    before, lines = counters(), ["MB/s writes/s ms|discard MB/s ms|flush/s ms|read MB/s|stolen"]
    while not done.wait(2):
        now = counters()
        d, before = [b - a for a, b in zip(before, now, strict=True)], now
        if d[6] > 160_000:
            lines.append(
                f"{d[6] // 4096} {d[4] // 2} {d[7] / max(d[4], 1):.1f}"
                f"|{d[13] // 4096} {d[14] / max(d[11], 1):.0f}"
                f"|{d[15] // 2} {d[16] / max(d[15], 1):.1f}|{d[2] // 4096}|{d[-1] // 200}"
            )
    print("\n".join(lines))


def watch_threads() -> None:
    waits: collections.Counter[str] = collections.Counter()
    wrote: dict[str, tuple[str, int]] = {}
    nodes: list[str] = []
    while not done.wait(0.1):
        if len(nodes) < 5:
            nodes = [p for p in glob.glob("/proc/[0-9]*") if "--peers" in read(p + "/cmdline")]
        for task in (task for node in nodes for task in glob.glob(node + "/task/*")):
            name, _, rest = read(task + "/stat").partition("(")[2].partition(") ")
            if io := read(task + "/io").split():
                wrote[task] = (name, int(io[11]))
            if rest.startswith("D"):
                waits[name[:7] + ":" + read(task + "/wchan")[:22]] += 1
    sums: collections.Counter[str] = collections.Counter()
    for name, count in wrote.values():
        sums[name[:7]] += count >> 20
    print(*(f"{name}={count}MB" for name, count in sums.most_common(5)))
    print(*(f"{name}={count}" for name, count in waits.most_common(10)))


def write(folder: str, how: str, began: float) -> None:
    block = os.urandom(1 << 20)
    for number in range(10**9):
        time.sleep(max(0, began + number / 75 - time.time()))
        if time.time() > began + 36:
            return
        file = os.open(
            f"{folder}/{number % 32 if how == 'again' else number}", os.O_WRONLY | os.O_CREAT
        )
        os.write(file, block)
        os.fdatasync(file)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(file)
        if how == "freed" and number >= 32:
            os.unlink(f"{folder}/{number - 32}")


def run(*threads: threading.Thread) -> None:
    for thread in threads:
        thread.start()


run(threading.Thread(target=watch_disk))
if sys.argv[1] in ("fresh", "again", "freed"):
    folders = [tempfile.mkdtemp() for _ in range(8)]
    writers = [
        threading.Thread(target=write, args=(it, sys.argv[1], time.time())) for it in folders
    ]
    run(*writers)
    for writer in writers:
        writer.join()
    done.set()
    for folder in folders:
        shutil.rmtree(folder)
else:
    run(threading.Thread(target=watch_threads))
    subprocess.run(sys.argv[1:], check=False)
    done.set()
