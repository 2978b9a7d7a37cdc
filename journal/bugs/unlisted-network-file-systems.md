# A network file system of an unlisted kind was taken

**Found by** an independent test of the admitted bugs, run by a model.

**Showed.** From reading: Ceph, Lustre, 9p and blobfuse2 were not refused.

**Cause.** The list named the kinds to refuse.

**Fix.** It names the kinds to take: those of disks, memory, images and containers. A folder is looked into first, so that an automounter shows its real kind. The tests give a process another table of mounts; no real network file system was tried.

**Test.** `python/tests/storage/test_mounts.py`.

**Cost.** Any other kind needs `LEDGERLINE_ONE_MACHINE=1`, as does the 9p by which WSL shows the drives of Windows.

**Left.** Nothing is refused off Linux. A host's folder that a container sees through virtiofs is taken, whatever lies behind it.
