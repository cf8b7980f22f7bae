# Leases, restarts and caps

*Status: stands. Subject: enforcers.*

**The problem.** Four devices with little in common must behave alike through restarts, failures and
bursts, and none may hold up the core.

## Choices

These were made by reasoning. Only the chosen one of each was built.

| question | chosen | rejected, and why |
|---|---|---|
| How an enforcer hears | The core's thread merges each change into a map, and never waits | The API's ring of events: a reader that falls behind needs a walk of the whole pool, on the core's thread |
| Threads | One for each enforcer | One for all: a `reload` that hangs would stop the firewall |
| Timeouts | One lease for every prefix, renewed after a third | Each block's `until`: it moves without an event, so the core would have to be asked about every block again and again |
| What a restart knows | A ledger of what was given, and a sweep once the node is fresh | The sweep alone: a node that starts cut off could not take a partner out of an old block, and bouncers would never hear of a lift that came while it was down |
| Rank under a cap | The present support, fetched 256 at a time | The support at the block: it is always just over the threshold. Asking for the decision: that reads evidence back from the disk |
| Where bouncers ask | The node's API, with keys of their own | A second server: its own limits, streaming and TLS |
| Noticing an edited allowlist | A look at the file every 250 ms | inotify: 128 instances for each user are too few for a large local cluster |

## Figures

Real processes: four nodes with 400,000 blocks, driven by a throwaway script. Two runs, on 22 cores at
a load of 55 to 78, so these are orders of magnitude.

| | |
|---|---|
| a cap of 10,000 that leaves out 390,000 | 0.02 core more on the core's thread than at a node with none, and 0.02 on its own |
| nftables, with nothing changing | under 0.001 core |
| looking at the allowlist's file, which every node does | 0.001 to 0.002 core |
| a bouncer's first pull, 51 MB | 0.6 and 0.9 s |
| `POST /v1/allowlist` until the partner's packets pass | 0.23 to 0.37 s |

## What went wrong

That last figure was 0.71 to 0.79 s at first. On any change of the allowlist, the pool built a map of
every decided prefix and looked each one up again, on the core's thread. It now keeps only those that
the change concerns (`8a17b1c`). It still walks them all once, so a change of the allowlist is the one
thing here that pauses the core, for less than that figure.

To see whether the tests with real packets can fail, the enforcer was made to sweep as soon as it
starts. `NftablesIT` and `BirdIT` failed, but `BouncerIT` passed: the node had caught up between two
polls. It now keeps the node syncing until the bouncer has polled, and fails too.

## Left open

- Reloading a list of 400,000 rewrites all of it. That is the nature of a file.
- After a lost disk, a bouncer keeps a ban that was lifted meanwhile until its lease ends. The protocol
  has no way to ask what a bouncer holds.
- Where evidence is on disk, a cap ranks by a bound that liars can raise. They cannot get anything
  blocked that way, but they can choose which real blocks a small device gets.
