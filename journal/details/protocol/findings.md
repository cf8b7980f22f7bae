# Findings and decisions, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/findings.md), [as they stood](README.md) at `eb5c5eb4`.

A verdict counts for one **life**, 10 minutes by default. Each seat counts once, at its weight times its highest confidence. Accusations and clears are tallied apart, so a seat's clear does not cancel its accusation.
A **quorum's time** is the latest time from which one life of verdicts on a prefix reaches the threshold, 21% of the seats [`Tally`].

| finding | a node finds it | a seat endorses another's [`OwnFindings`] |
|---|---|---|
| an attack quorum's time [`FoundAttacks`] | at 21% | if one life of verdicts from that time reaches 20%, or it is no later than a block that it has found, and at most a life before it found that |
| a clear quorum's time [`FoundLifts`] | at 21%, if it may lift | up to what it has found itself |
| that a clear quorum **waits**, which only marks its block `stale` | 4 s after it found the quorum, if no lift is certified | likewise, up to its own quorum's time |
| a seat's debt, for verdicts that other seats' **confirmations** of the outcome have proved wrong [`Credibility`] | at its own estimate, again in each minute | up to that estimate |
| the mesh's **progress**: the time up to which all is decided. Evidence expires behind it | once a minute | up to [the mesh's watermark](freshness.md#fresh) |

[Late outcomes](findings.md) add a few more kinds.

Clears **may lift** if no attack quorum is as new, and one of these holds:

- They are a quorum even if f of them lie: they reach 21% and f seats more.
- The newer accusers and the logs that are out of reach are under 21% together, so no renewal of the block can be hidden.
  A log is in reach if the node has all of it from the clears' time up to a heartbeat signed after it first saw them.

## Further kinds

There are a few more kinds, and a second use of the progress:

| finding | a node finds it | a seat endorses it |
|---|---|---|
| a relief, which caps the debts of earlier 10 s slots | when its estimate is under those | down to that estimate |
| how many of a seat's verdicts of one hour quorums promptly found right, but only 64 a minute of those stamped while a late debt halved its weight | once a minute. Twice in a history each hour is stated again for all seats, for a week, and each day's sum for 62 days | up to its own count, or the certified one |
| that a seat holds a place among the f debtors | once its weight has been a quarter or less for a minute, and again in each minute while it is | likewise |
| a refund, which comes off a prompt debt | as the prompt rule on the errors that the search found, less the same with the late right verdicts; never for errors still in the evidence. It is relieved like a debt | up to that estimate |
| a quorum of confirmers | see [Late outcomes](policy.md#late-outcomes) | up to 10 s before its own |
| the mesh's progress | to join piled-up claims | up to the mesh's watermark |

Clears **may lift** if no attack quorum is as new, and either they need no liar (21% and f seats more), or the newer accusers and the logs out of reach are under 21% together.
A log is in reach if the node has all of it from the clears' time up to a heartbeat signed after it first saw them.

## Decisions

The newer of a prefix's two quorums wins, and a tie blocks [`QuorumTimes`]. A block ends a life and a **hold**, an hour by default, after its quorum's time. Its finding states that span, so later rules do not move its end. Newer verdicts renew it.
A liar's claim can date the quorum up to a life early. So until an honest claim is certified, only a hold from when the quorum was found is sure.

- **Only a certificate makes `block`,** and `until` is the certified end [`PooledBlocks`].
- **A quorum without one is `local`.** A node enforces it as soon as it finds it, unless it is syncing, or has never been fresh and so may lack the policy's allows. The API lists it with the blocks after 4 s. It follows the present weights, so it ends if an accuser that it needs forks, sinks or is retired: as if that seat had never voted.
- **Only a certified clear lifts a `block`.** A node ends one early only if it is fresh, or has caught up with most seats. If a newer quorum awaits its certificate as a `block` ends, the prefix is `local`.
- Weights change only by certified debts, proven forks and the roster [`DebtWeights`].

The operator's policy, the allowlist and the node's own sensor act on what is enforced [`Decisions`]. So the policy can [pause or lift](policy.md) a certified block. No tally, vote or watermark reads them.

Changed prefixes are reviewed 2,048 to a step, and those with a quorum of the last 10 s go ahead of a backlog [`ReviewQueue`]. While any wait, a node neither turns fresh nor stays so beyond its last deadline.
Quorums that await a certificate are gone through, also in steps, only when one can have lapsed or the weights have changed. One is tallied again before it is claimed or endorsed, and a renewal only then, or when a lift or a decision rests on it. With over 4,096 waiting, a claim has the newest 1,024 first.
A syncing node shows no pooled block. A node that is new, or has forgotten, enforces no new quorum while over f seats name a claim that is 10 s newer than any that it holds.
A stale node ends a block on a certified clear once it holds the claims and pages that most seats' heartbeats of the last 10 s name, and has swept and tallied since. Those heartbeats must be from after it joined them. Until a node may end a block that no certificate bears out, that block's answers are `stale`. A node's own sensor adds [further states](../../../docs/decisions.md#support).

Nobody claims or endorses a lift while a newer attack quorum waits there for its certificate. The lift is kept meanwhile, since that quorum may end with an accuser's weight.
The waiting lifts are saved up to 4 MiB: within 250 ms of a change, or up to 30 s if they are long.
