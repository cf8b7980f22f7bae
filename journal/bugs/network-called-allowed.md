# network-called-allowed

**Found by** a model that wrote none of the code, testing the console in Chromium.

**How it showed.** The heading called a blocked /24 allowed when one address of it was.

**Cause.** It put the subject's state beside the prefix that explains it.

**Fix.** An allow or a deny is shown beside the subject. `::ffff:203.0.113.5`, which was "not an IP address", is now read as IPv4.

**Test.** `ConsoleChangesTest.aLookupFollowsTheNetworkAroundItAndCallsOnlyTheAddressAllowed`

**Cost.** None.
