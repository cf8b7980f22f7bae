# O6: after a lost disk, `allow add` freed nothing

**How it showed.** It said "is allowed", and the kernel and the list held the prefix until the node was fresh. Found by an independent tester who followed the guides, on real processes.

**Cause.** With no ledger the node did not know what the device held, and it swept only when sure.

**Fix.** When the allowlist grows before the node is sure, it reads nftables or the list, and inherits what overlaps the
allowlist, which is then cut as any block. It does so too at a start with no ledger, and after a failure. BIRD cannot be
read, so it is swept. Bouncers are told to lift the network and each prefix around it. The answer names any enforcer
that may still drop the network.

**Test.** `EnforcerTest.withNoLedger...`, `NftablesIT.afterALostDisk...`.

**Cost.** Reading large sets holds up new blocks; this was not measured. In that state BIRD loses all routes that the
node has not announced again.

**O6b.** The bouncers' protocol can neither list bans nor lift a range of them, so an old ban strictly inside the network stayed for its lease. Their ledger now has a second copy beside
the key, and a start reads the newer one (`EnforcerTest.withNoLedgerBouncersAreToldToLiftABanInside...`, `alsoIfTheDataFolderIsAnOldCopy`). The file's date first said which was newer,
so an old data folder that was put back by `cp -r` won. Now the times in the ledgers do (`evenIfThatCopyWasPutBackWithTodaysDate`). That costs a node with bouncers
a second write of each change, unsynced, and up to 60 bytes beside the key for each ban or recent lift.

**What is left.** If the key's folder is lost too, nothing names the bans: a local one was known to that node alone. No fix exists, and the command says to restart the bouncers,
also in the first lease of a new node, which looks the same.

## A network in the config

From reading: one that was put in the config while the disk was lost stayed blackholed until the node was fresh.
BIRD's ledger now has the second copy too, so the node knows its routes and cuts them as after any restart
(`EnforcerTest.afterALostDiskANetworkOfTheConfig...`, `BirdIT.aNetworkThatIsPutInTheConfig...`). If both copies are lost, a start withdraws each allowed network and
all that lie around it, at BIRD and at bouncers (`ifBothLedgersAreLost...`). That costs a node with BIRD the second write, and a new node some withdrawals of nothing.

**O6-inside.** With both copies lost, a route strictly inside such a network stays until the node is fresh, or `allow add` names it (`EnforcerTest.whatLiesInsideItStaysUntilTheNodeHasCaughtUp`).
BGP can withdraw a route by its name, or all that were not announced again, and an IPv6 /32 holds too many names. Take two nodes with the same allowlist and no ledger, whose BIRD exports nothing to them.
One's BIRD holds a route inside the network and a true block, the other's only the block. They see the same, so both sweep and lose the true block, or neither does.
Only a `bird.conf` that gives the routes back could tell them apart. That was not tried.
