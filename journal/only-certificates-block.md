# Only a certificate makes `block`

*Status: stands. Subject: blocks.*

## The problem

A node called a quorum `block` after 7 s without a certificate, and showed a queued renewal's end as `until`. Both read as promises, so it had to defend them against forks, debts, rosters and restarts.
Each of those got a rule: standing by for 4 s, former weights for a minute, a saved record, a second tally with a mark of its own, and three waits. Four bugs were left all the same, each with a test or a case:

| bug | what was promised without a certificate |
|---|---|
| [stale-nodes-differ](blocks-left-open.md#stale-nodes-differ) | a block whose accuser then lost its weight |
| [last-renewal-lost](bugs/last-renewal-lost.md), [fork-lifts-waiting-renewal](bugs/fork-lifts-waiting-renewal.md), in part | such a renewal |
| [restart-gives-old-until](bugs/restart-gives-old-until.md) | an end that a restarted node could not know yet |
| [until-lags-at-size](bugs/until-lags-at-size.md) | an end that took more tallies than there was time for |

[The first argument](local-until-certified.md#why-no-such-rule-can-work) against such rules holds for all of them: each rests on news spreading within some bound.

## The rule

A quorum without a certificate is `local`. It is enforced at once, and follows the present weights. `until` is the certified end.
The objection had been that a bare majority would then never show a block. It does: lists, events and the feed give the quorum, with `certified: false`.

A liar can give the deciding vote and then fork, and so begin and end a `local`, or void a queued renewal and let older clears lift. It gets just that by never voting, which no rule can prevent. `LateForksTest` plays both ways and compares.
A seat still refuses a lift while a newer quorum waits, and a renewal is still claimed at once if its block would end in the queue.

## Options

| for | option | outcome |
|---|---|---|
| telling a quorum from the own sensor's `local` | A ninth state, called `local` outside | Not built. Enforcers, the history and the ring of events all take the state as it is named |
| | **An event from `local` to `local`, with one more bit** | Built |
| `/v1/blocks` | List the quorum at once | Built first. Three tests of the API failed, which had waited for a row and then taken it for certified, as clients may |
| | List it only while the node is stale | Not built. A young quorum would leave the list for a moment as the node turns fresh |
| | **List it once it has waited 4 s** | Built, in the API alone. It keeps no state, and nothing in the core reads it |
| TAXII and MISP | **Certified blocks only** | Neither can mark an indicator, a revocation is for good, and a stale node serves neither |

## Wrong guesses

- That a mark on the one prefix could replace the rule that a node is not fresh while it holds a block that has lost its certificate. In two scenarios of the simulator a node that an old roster had misled then turned fresh with the liars' block. Both now apply.
- That no queued renewal needs a tally before its turn. By reading, a fall of weights can make it so much older that it would expire in the queue. So they are tallied once after each change of weights, and no longer every 5 s.

## Cost

- With 50% to 60% of the seats, a client that follows only `block` gets no new ones.
- `until` is up to 30 s behind, or 4 minutes among 3,000 seats.
- A renewal is lost if an accuser that it needs is retired in that time, or the threshold is raised past it. Its block then ends when `until` said, unless it is accused again.
