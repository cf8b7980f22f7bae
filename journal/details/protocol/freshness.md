# Freshness, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/freshness.md), [as they stood](README.md) at `eb5c5eb4`.

A node that says `fresh` holds every block that was due 10 s ago. This page says how it knows. N, f and W are as in [the protocol](../../../docs/protocol.md), and the classes are in `repmesh.core.sync` unless another package is named.

The argument has three steps.

1. W seats have marked each acknowledged page. So any W seats include an honest one that has marked it.
2. A seat that has every page which W seats had marked by some time therefore has every page that was acknowledged by then. It states a **watermark** for that time once all that those pages give is certified.
3. Of any f + 1 watermarks one is honest. A node that holds the claims named with them holds every block that was due.

| word | meaning |
|---|---|
| mark | The end of the chain of a log that a seat saw first. It is saved beside the key, and no receipt goes beyond it |
| ceiling | A page number for each log |
| ceiling time | A seat's word that until then it had marked no page beyond some ceiling |
| covered time | A node has every page that was acknowledged by then |
| watermark | A seat's word that every block and lift that was due by then is certified, in the claims that it names |

## States

`Freshness` is the only owner of both states. It reviews them once a tick, and publishes an immutable `FreshnessStatus`, which is all that decisions read. That value holds deadlines, so the first answer after a pause is right before any review.

| condition | next | when |
|---|---|---|
| `syncing` | `fresh` | [The rules below](#fresh) hold, and the node has read back its own sensor's live verdicts, or is whole without them |
| `syncing` | `stale` | It has run for 10 s, and has reviewed its saved blocks |
| `fresh` | `stale` | One of the deadlines has passed, or the node no longer knows the time |
| `stale` | `fresh` | As from `syncing` |

| the evidence is | when | the seat then |
|---|---|---|
| out of touch | It lacks claims or pages that W heartbeats of the last 10 s name | states ceiling times |
| in touch | It has those | also sweeps |
| whole | It has swept once since it came in touch | also claims and endorses |
| complete | It is whole, and its covered time and last sweep are under 9.5 s old | also states a recent watermark. Until then its tallies are `partial` |

## The ceiling

### Making one

*Threat:* seats cannot each list 3,000 logs in every heartbeat.
*Rule:* every half second a public shuffle names one maker. Its next heartbeat has a ceiling: for each log, the last page that it has with no gap before. It is sent as a difference from one that most seats have named, about a byte for each log.
*Exception:* while its covered time is over 4 s old, a maker sends the whole ceiling, and the turns between count too. So does the one after a silent maker's. A maker sends none if nothing is new, or if it lacks a page that it marked long ago.
*Class:* `Ceilings`, `Ceiling`. *Test:* `CeilingTest`, `CeilingsTest`.

A node that has missed a ceiling asks a linked seat for it, once over f seats name ceilings that it has never seen. While its covered time is over 4 s old, one such seat is enough.

*Threat:* liars give each seat another expired page, which nobody keeps or passes on. No node then holds another's ceiling.
*Rule:* a maker lists an expired page only up to its own mark. Of ceilings with the same time, a seat names one that lists no more than it would itself.
*Class:* `gossip.AwaitedPages`, `KnownCeiling`. *Test:* `LyingCeilingsTest`.

### Ceiling times

*Threat:* a lying maker leaves pages out, or lists pages that nobody has.
*Rule:* each heartbeat names two ceilings, each with its ceiling time. One is the best under which the seat has all pages, and the other the newest. A seat that refills names the newest two.
*Exception:* expired pages do not count, nor do the logs of guests, or of forked or retired keys.
*Class:* `CeilingTime`, `MarkTimes`. *Test:* `CeilingsTest`.

*Threat:* a seat forgets when it marked a page, or was no seat when that page was acknowledged.
*Rule:* the marks that a seat has at a start, and as a new roster takes effect, count as older than any time. A ceiling time counts only under the roster that it was stated in.
*Exception:* a seat that has lost the folder beside its key has lost its marks too, and states no time while it has [forgotten](certificates.md).
*Class:* `Ceilings`. *Test:* `LostPagesTest`.

*Threat:* a block that [a converted disk](../../../docs/upgrading.md) carries is in no page, so a seat without that disk states a watermark.
*Rule:* a seat states no ceiling time while such a block awaits its certificate.
*Class:* `certification.InheritedFindings`. *Test:* `UpgradedFindingsTest`.

*Threat:* a liar has seats mark a page that no maker can list, and so keeps the mesh stale.
*Rule:* a holder takes no page that is stamped over 2 s ahead, as gossip takes none. A mark never moves beyond a gap, but to a head that other seats have marked.
*Class:* `replication.Holder`. *Test:* `CeilingsTest`.

### The covered time

*Threat:* liars who bridge a cut let each side acknowledge a part of a quorum, and carry all heartbeats but not those pages.
*Rule:* a node counts a seat's ceiling time once it has every page under that ceiling. Its covered time is the W-th highest. Seats need not name the same ceiling.
*Class:* `CoveredTime`. *Test:* `BridgedGroupsTest`, `RelayedHeartbeatsTest`.

### Pages that do not come

*Threat:* the holders of an acknowledged page are slow or away, and the node takes their silence for an answer.
*Rule:* a missing page is awaited, however long the refill takes. A seat that has marked it states no ceiling time for a ceiling without it, and a node that lacks it counts none for a ceiling with it.
*Exception:* a page is given up in three ways.

| the page | why that is safe |
|---|---|
| has expired: it is behind the certified progress, or older than a life and a hold | The progress stays behind the watermarks, so someone has tallied it. Or its block would have ended |
| is one that every seat of the roster has said it lacks | It is lost for good |
| is given up by [an operator](../../../docs/runbook.md#lost-pages-keep-the-mesh-stale) | It is not safe. A block that the page would have made can be missing |

*Class:* `gossip.AwaitedPages`, `gossip.LostPagePoll`. *Test:* `LostPagesTest`.

## Watermarks

*Threat:* pages that were withheld arrive, the covered time jumps, and their block has no certificate yet.
*Rule:* a whole seat's watermark is the time up to which it had swept, was covered and had tallied, as that stood before the oldest finding that still waits for its certificate. It is no later than the W heartbeats that keep the seat in touch.
*Exception:* a lift holds it back [only while it could be proved](certificates.md).
*Class:* `Freshness`, `certification.Tallies`. *Test:* `BridgedGroupsTest`.

*Threat:* every seat's memory is full, and each drops a verdict that a later quorum needs.
*Rule:* the seat's watermark stands still. Once it has all pages up to a life after the last dropped verdict, it tallies its saved pages again, a slice of the prefixes at a time. A quorum that it finds there gets its verdicts back, and the watermark then waits for that certificate as for any.
*Exception:* there is no recount once the mesh's watermark has passed that time, since an honest seat had room. A lift that was recounted still counts the logs that lost verdicts as out of reach.
*Class:* `certification.Recount`. *Test:* `FloodTest`.

## Fresh

*Threat:* a node answers from an old history.
*Rule:* a node is fresh while over f seats have watermarks under 9.5 s old, and it holds the claims named with them. It must also hold the claims, the roster and [the policy](policy.md) that W heartbeats as new name, each with ceiling times. The earlier of those times is the **mesh's watermark**.
*Exception:* a node that has heard no W seats for 10 s is fresh again only once W have signed a heartbeat since.
*Class:* `Freshness`. *Test:* `FreshButWrongTest`, `RestartedNodesTest`.

So a node is fresh before it has refilled, and seats that refill do not keep the others stale.

*Threat:* liars give a node that is cut off all heartbeats and certificates, and no pages.
*Rule:* a fresh node has the pages that W seats wrote 25 to 50 s ago.
*Exception:* those from before it was last away, or skipped ahead, are left to its refill.
*Class:* `Freshness`. *Test:* `RelayedHeartbeatsTest`.

## The model

`model/certificates/ceiling.py` plays these rules on top of claims, with liars, wipes and cuts into up to four groups. `checks.py` lists a broken variant for most of them, which must fail.
[The journal](../../ceiling.md) has the designs that lost, and the costs.
