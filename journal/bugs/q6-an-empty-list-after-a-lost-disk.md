# Q6: after a lost disk the list was empty

**Found by** an independent tester of the clients and connectors, on real processes.

**How it showed.** A wiped node answered `GET /v1/enforcers/list` with 200 and nothing while it was `syncing`. It also wrote an empty list file, and ran `reload`.

**Cause.** With no ledger the enforcer knew of nothing, and gave that out as the whole.

**Fix.** The [second ledger](q2-an-old-copy-flushed-the-firewall.md) outlasts the data folder. If both are lost, the route answers 503 until the node has caught up, or a lease has passed.

**Test.** `EnforcingApiTest.aNodeWithNoLedgerHandsOutNoListBeforeItHasCaughtUp`, and Q2's.

## If the list file is lost too

Found by reading. On a new machine the file started empty, and `reload` ran. And once any ledger had been written, a restart gave out a partial list as the whole.

**Fix.** With no ledger and no file, no empty file is written until the node has caught up, a lease has passed, or a network is allowed. If there is a `reload`, no file is. A ledger that was begun from nothing says so, until the node has caught up.

**Test.** `EnforcerTest.onANewMachineNoEmptyListIsWrittenBeforeTheNodeHasCaughtUp`, and the two after it.

**Cost.** A new list appears only once the node has caught up. With a `reload`, its blocks wait for that too, and after 10 s the status says so. A file that is made by hand before the start avoids the wait.

## Left: Q6-watched

With no `reload`, the first block makes the file. A program that watches it and passes it on to another machine flushes the other blocks there, until the node has caught up.

`allow add` makes the file too, and runs `reload` on it, even if it is empty (found by reading). That is chosen: only a new list can free the network, and the node cannot name the other lines. `EnforcerTest.unlessANetworkIsAllowed` shows it.

**Tried, and left out:** holding back every new file. A new node that is cut off then enforces none of its own sensor's blocks for a lease, and `aListWhoseDiskHangsSaysSoAndCanStillBeFetched` fails.

**Test.** `EnforcerTest.norDoesAProgramThatWatchesTheFileGetAPart`, then expected to fail.

## The second attempt

A new file is held back for 10 s, in which a connected node usually catches up. The test above passes. A new node that is cut off enforces its first blocks that much later, and its watcher still gets a part: `docs/limits.md`.
