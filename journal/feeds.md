# Feeds

*Status: stands. Subject: operating.*

**The problem.** A SIEM, MISP and TAXII clients could get nothing but a stream of states, with no reasons.

## Reasons

| option | why not |
|---|---|
| `why` for each event | It searches logs, four questions at a time |
| A reason in each event | The ring holds 1.3 million, and a tally for each would fall on the core in a burst, read or not |
| The node sends syslog | A queue and a socket more in the node |
| **A command follows the events, and asks for 64 reasons at once** | Chosen. A reason is a moment late, and is left out if the state has changed again |

## What is new, for TAXII

A client polls with `added_after`. A block's `since` will not do for that: it is dated before its certificate, and a renewal or a lift has no date at all.
So a table is compared with the blocks when a client asks, and dates each difference. It takes no memory until the first request.

## Measured

Three real nodes with 105,000 blocks, on a machine at a load of about 50. One run each.

| | |
|---|---|
| `feed`, all blocks to a pipe | 13.6 s |
| `feed` to rsyslog over TCP, while those blocks were being made | 37,000 lines in the first 20 s |
| TAXII: the first page, a later one, all 106 | 1.7 s, 28 ms, 3.2 s |
| the MISP event | 1.0 s |
| `policy import` of 1,500 networks, and again with no change | 12.9 s and 6.7 s, of which about 4 are the command's start |

So the feed is about a minute behind after a burst of 400,000.

Live and revoked indicators passed OASIS's JSON schemas for STIX 2.1, and rsyslog parsed the header over UDP and TCP. MISP's strict schema refused only `first_seen`, which we dropped.
No real TAXII client or MISP server was at hand, so none has read these feeds.

## Lists

A file on each node needs no keys, but nodes would then differ in silence. Through the policy a list is signed, is held before a node is fresh, and shows in `why` and the history. The price is several signatures at each change.

## Repeat offenders

We first meant to delay the removal inside each enforcer. But an enforcer cannot tell a lift from an expiry, hears nothing of clears once the block is over, and `why` would say that a dropped prefix is not blocked.
As a `local` state it gets all three. It is off by default, and what it gains was not measured.
