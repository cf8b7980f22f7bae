# The protocol in detail

Read [the protocol](../../../docs/protocol.md) first. These pages have the corner cases, timeouts and sizes that it leaves out, as they stood at `eb5c5eb4`.
They are not kept current, so where a number matters, read the class that the rule names.

[Gossip](gossip.md), [findings and decisions](findings.md), [certificates](certificates.md), [freshness](freshness.md), [logs](logs.md), [the route](route.md), [run keys](keys.md), [overload](overload.md), [rosters](rosters.md), [time](time.md), [policy and late outcomes](policy.md).
