# bouncer-first-address

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** With an ordinary key, the firewall bouncer in `nftables` mode blocked one address of each range, and the status showed no problem.

**Cause.** The bouncer cuts off the length, and its requests are the same in every mode.

**Fix.** A firewall bouncer fails the status until its key is in `range_keys` or `address_keys`. It is still served: a refusal would end the bans of those in `iptables` mode at an upgrade. Sending both forms would take 257 places of an ipset for each /24.

**Test.** `DeviceDriftTest.aBouncerThatMayBlockOnlyTheFirstAddressGetsNoRangeOrShowsInTheStatus`, `BouncerIT.withAnOrdinaryKeyThatModeFailsTheStatus`

**Cost.** One edit of the config. With an undeclared or wrongly declared key, that mode still blocks only the first address.
