# B2: watched reads made blocks late on full cores

**Found by** the maintainer, on real processes, while measuring what the fixes cost. **[S7's fix](s7-hung-disk.md) caused it.**

**How it showed.** `./repmesh bench burst --nodes 100 --seed 11 --seconds 40 --warmup 70`, on 32 cores that it fills, with no fault. `237feff` kept every promise in three runs of three.
`9704369d` made blocks and lifts over 10 s late in all three.

**Cause.** A mesh that is a little late reads its recent pages and drafts back, for excerpts, inventories and retries: 50 to 130 reads a second at a node.
Each was a handover to another thread, or five system calls through method handles that were first linked at that moment. In a run of 44 nodes on 8 cores
that took 2 to 23% of the core thread's time. So the mesh got later, and read more. With only the watch taken out, three runs of three kept every promise. With only [B1's backoff](b1-short-of-cpu.md) taken out, all three were worse.

**Fix.** The journal keeps the last 4 MiB that it has made durable in memory (`RecentItems`). Those reads need no thread, no system call and no timer, on any file system. All others are watched as before, and the system calls are now exact ones.

**Test.** `RecentItemsTest`, which fails with nothing kept. The older tests of the store keep nothing in memory, so that their reads still meet the planted hangs and damage.

**Run again,** on `7123ae6f`: three runs of three kept every promise. **The margin is thin:** the slowest block took 6.3 to 7.8 s, against 2.0 to 2.5 s on `237feff` and 2.3 to 4.4 s with no watch at all.
What takes the rest was not traced. [The figures](../cost-of-the-fixes.md#a-hundred-real-nodes) are with the other costs. An independent tester tried rot, full disks, hung syncs and kills on the fix, and lost nothing. No read was hung.

**Cost.** Up to 4 MiB of heap. Damage to a record that is still in memory is not noticed until it has left, and the good copy is given meanwhile.
