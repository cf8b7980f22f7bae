# bouncer-first-address

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** With an ordinary key, the firewall bouncer in `nftables` mode blocked one address of each range, and the status showed no problem.

**Cause.** The bouncer cuts off the length, and its requests are the same in every mode.

**Fix.** A firewall bouncer is refused until its key is in `range_keys` or `address_keys`, with that line in the answer and the status. For one version it was served and only failed the status, so that no upgrade ended the bans of those in `iptables` mode. Sending both forms would take 257 places of an ipset for each /24.

**Test.** `DeviceDriftTest.aFirewallBouncerWhoseKeyNamesNoModeIsRefusedWithTheLineToAdd`, `BouncerIT.withAKeyThatNamesNoModeItIsRefusedAndTheStatusHasTheLineToAdd`

**Cost.** One edit of the config. With a wrongly declared key, that mode still blocks only the first address.
