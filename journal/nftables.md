# Getting a block into nftables

*Status: stands. Subject: enforcers.*

**The problem.** A block must become a dropped packet within 100 ms at p99, with 400,000 prefixes
loaded, at up to 700 new blocks a second, on a node that has half a core for everything.

## The nft command, or netlink

Both were built. The loser is commit `676605a`. Real processes and the real kernel (7.3, nft 1.0.6),
two runs of each in turn, on 22 cores at a load of 43 to 91:

    ./repmesh bench drop --json

| elements go by | block to drop, ms: p50 | p99 | max | verdict to drop, p99 | cores for enforcing |
|---|---|---|---|---|---|
| netlink | 0.1, 0.1 | 5.3, 4.9 | 27, 32 | 87, 104 | 0.06, 0.06 |
| a run of `nft` for each batch | 22, 20 | 57, 66 | 113, 136 | 121, 131 | 0.22, 0.21 |

"Block" is when a client of the node's events hears of it, which is a little late: with netlink the
packet is often dropped first, and that counts as 0. "Verdict" is when it is posted at another node, so
that column includes the mesh and cannot be too low. The cores are those of the enforcing node less
those of a node with no enforcer. Its peak memory was 16 to 26 MiB higher in all four runs.

Both meet the target. Netlink was chosen for the CPU: the command would take nearly half of a node's
budget. The price is two classes that call libc and lay out messages by hand. Sets and rules change
only when a new prefix length turns up, so they are still left to `nft`.

## What the command cannot do at this size

Each timed once by hand, with 400,000 /24s in one hash set, at a load of 16:

| `nft ...` | seconds |
|---|---|
| `-f` with all the elements | 2.9, and 156 MiB |
| `add element`; `delete element` | 0.003; 0.024 |
| `--terse list sets` | 0.004 |
| `--terse list table`; `--terse list chain` | 6.7; 9.9 |
| `get element` | 9.2 |
| `flush set` | 2.2 |

- The first plan was to check the table's health with `--terse list table`. It prints no element, but
  reads them all. The check now counts rules and looks up one element of each set over netlink, every second.
- The first plan for a restart was one transaction that flushes the sets and refills them. In a user
  namespace, as in an unprivileged container, `nft` already failed at 20,000 elements with "Message too
  long". So spare sets are filled, the usual ones are deleted and filled anew, and the spares go, all in
  transactions of 1,000.

That rebuild took 2.0 s and 1.5 s at 400,000, and new blocks wait for it. Through `kill -9`, the restart
and the rebuild, none of 2,360 and 2,570 packets from blocked sources passed (real processes, a
throwaway script; `NftablesIT` does the same with 2,500 prefixes).

Interval sets were not tried here.
