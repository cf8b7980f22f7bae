# Where seats count, whatever they weigh

*Status: a check. Subject: blocks.*

The third promise is about credibility. [The time](bugs/weightless-seats-set-time.md) and [certificates](bugs/weightless-seats-certify.md) now ask for weight.
These places still count seats. All of this is from reading, and none was played.

| place | what over f weightless seats could do |
|---|---|
| `Freshness`: W votes | Keep an island of honest seats fresh |
| `Ballot`: retired keys of a roster that is still in force | Sign a certificate. Leaving them out would void saved certificates when a site is retired |
| `MeshClock`: most seats | As a majority, stop a node's time, slew it, or bear out a starting node's wrong clock |
| `Refill`: over f holders | Delay a start |
| `ClaimFetcher`: over f vouchers | Have claims fetched in vain |
| final heads, archives, proofs of rosters, the policy's acknowledgement | Not examined |

## What an emptied history still loses

- Quorums of confirmers and counts of right verdicts are not inherited.
- What is inherited is dropped as soon as any progress counts, even that of an older claim. A misled node needs that rule.
- A block that over N − W seats have inherited, but under W − f, holds their watermarks back until it ends.
