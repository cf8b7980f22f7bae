# lookup-misses-changes

**Found by** a model that wrote none of the code, testing the console in Chromium.

**How it showed.** An address kept its old state when its /24 was blocked, or when it was allowed.

**Cause.** Only an event for exactly the explained prefix counted.

**Fix.** That of [lookup-outlives-outage](lookup-outlives-outage.md).

**Test.** `ConsoleChangesTest.aLookupFollowsTheNetworkAroundItAndCallsOnlyTheAddressAllowed`

**Cost.** None.
