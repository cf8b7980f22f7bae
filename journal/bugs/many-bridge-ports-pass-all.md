# many-bridge-ports-pass-all

**Found by** a model that wrote none of the code, testing the sensor and the enforcers.

**How it showed.** With 100 bridge ports and one allowed address in a blocked /48, all blocks lapsed across the bridge for 1 to 2 s in every 5. With 300 they lapsed for good, and the warning blamed the kernel.

**Cause.** The hole makes 80 sets, and each port's chain repeated every rule. The script passed the limit on a program's arguments, and the node fell back to no ports. The events of its own `nft` also overflowed the socket on which it listens for others, so it doubted its sets and rebuilt them without end.

**Fix.** The ports go to one chain, and are made anew only when they change. The script goes to `nft` on its input. A loss of events during the node's own script raises no doubt. The warning quotes `nft`.

**Cost.** Someone else's edit of an element is missed if it falls in a script whose events overflow. The next renewal restores what was deleted. With 400 ports or more, a new port still brings about 30 s of transactions, probably as the two tables overflow each other's events. No packet passed meanwhile.

**Test.** `NftablesRepairIT.hundredsOfPortsAreFilteredThoughAnAllowCutsABlockIntoManyLengths`, and the case.
