# bouncer-ignores-renewals

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** In `nftables` mode the firewall bouncer let an attacker through from the end of the first lease until the next renewal.

**Cause.** It skips an address that is in its set, so a renewal never moved the timeout.

**Fix.** For that bouncer a renewal is in both `deleted` and `new`. All addresses are also renewed after a start of the node. [The options](../telling-bouncers-apart.md#renewals-in-nftables-mode).

**Test.** `DeviceDriftTest.aBouncerThatIgnoresRenewalsKeepsALongBlock`, `BouncerIT.inThatModeARenewalProlongsTheBan`

**Cost.** An address passes between the bouncer's two commits, three times a lease. "No prefix is in both lists" has this exception.
