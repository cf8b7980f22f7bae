# The fleet's features, tried as a user

*Status: a check. Subject: operating.*

A model that wrote none of them played a carrier's security engineer. It worked from the unpacked `.deb` and the docs, on the third core, with seven real nodes on one machine, so *f* is 1.
Two of the four meshes had a verdict life of 40 s, and the others the default. Each case ran once. Fixes were checked on packages of 8193fbe9 and 55d3ceb6.

## Still wrong

| what | how to see it |
|---|---|
| **An honest seat with 3% errors falls to 0.24,** with no liar and no key ([late-errors-alone](late-outcomes.md#open)) | Three seats accuse 1,000 prefixes, and three others confirm them at once. One accuser names 30 more alone, and the three confirm those benign 12 minutes later. Its late record holds the 30 and none of the 1,000 |
| Such a seat falls to 0.56 ([mistakes-last](late-outcomes.md#open)) | The same, but the 30 are confirmed straight after the 1,000 |
| **One debtor more than *f* frees them all.** This is the cap on sunk seats at work | Two seats make 60 false accusations each, of different prefixes. After outcomes for the first it has 0.04. After those for the second, both have 1.00. That was silent; `status` now warns |
| The same needs no key and no second liar | A liar is at 0.04. An honest seat clears 60 prefixes, and four minutes later a quorum confirms that they attack. The liar rises to 0.93 |

The first feeds the third: an honest seat's 30 late errors took a liar from 0.07 to 0.31.

Left as they are:

- `policy deny` takes a private network without a word, though `policy import` leaves those out.
- A roster's second signer has no `FILE.before`. So `roster sign` shows no change unless it is given `--against`, and signs all the same.
- `allow add --fleet` still exists beside the signed policy.

## Found and fixed

| where | what was wrong |
|---|---|
| `GET /v1/prefixes` | A /24 within a denied /16 was `none` |
| `policy renew` | The documented way to remove a stolen key signed that key's outcomes and denies again. It now has `--except-signed-by`. A renewal still replaces the first signers on the record |
| `roster sign` | It signed although the roster to compare with was forged |
| `policy import` | A network that left the list while it was under an on-call allow kept its deny |
| `why --at` | After a renewal it listed the first, expired quorum, and gave its end as the block's. It now lists the live one, and says "at least until" |
| `why --at`, `log --prefix` | An address found nothing, though its /24 was watched or accused |
| `log --prefix` | After `roster rotate` it was empty for the seat's name, with no hint of the older key. **This fix was not checked** |
| `feed` | No line for an allow within a block, and by default none for `early` or `limit`. A deny had no `until`, and its end had a block's reason |
| `sources` | Unanswered flows were shown as refused. A suspicion left no record. A missing file read as "no such verdict" |
| `policy outcomes` | It did not name the seats that were wrong, so one could not tell which outcomes to reverse |

## What worked

| job | meanwhile |
|---|---|
| Allow, deny, remove, expiry, drafts, two changes at once, and the on-call key's limits of width, time and number. A replayed, edited or foreign draft was refused | For an allow and two denies, one node was wiped and one cut off. Neither was seen fresh without the deny. An allow made behind the cut spread afterwards |
| `why --at` for a block, allow, deny, limit, early block and repeat hold. Its proof verified offline, and an altered one did not | The wiped and the stale node said what they could not know. The history outlasted a stop of all nodes |
| `status --fleet`, and the console's page in Chromium | A node was dead, cut off or paused, and a sensor was stopped. Each showed |
| JSON lines, and syslog over TCP. TAXII's paging of 250 blocks, `added_after` and revocation. MISP's deletion | The JSON feed went on, with a reset, after its node was wiped |
| `roster diff` and `handover` | A wiped node that started from the old roster learnt the new one, and refused a roster by the replaced keys |
| `policy vouch` | Four of seven were up after a reboot. A node that had refused a verdict took the next |
| First sight through the real sensor and nftables | A limited source's fourth and later connections came a second late. An allowed /26 within it was not delayed |
| 60 signed outcomes gave 0.04. A quorum's confirmations of 60, over 12 minutes late, gave 0.07 in about 19 s | The second liar then lost its disk and got a new key, and stayed at 0.07 |

129 variants of a DROP list, its JSON lines and a draft were read rightly or refused, and none was misread. A list with a tab or a comma in place of `;` is refused, with its line.

## As weapons

| aim | try | result |
|---|---|---|
| Limit an innocent prefix | Three sites accuse it, or its /16 | Nothing at a node whose sensor saw nothing, or that had had an ordinary conversation with it |
| | That, and 6 unanswered SYNs or 3 short SSH logins in one sensor's log | Limited at that node, as documented |
| Block one | Three sites at 0.45, against a node with `[early]` and a `site_share` of 0.4 | `early` there alone, up to the cap, as documented |
| End a limit | One seat clears the prefix | It stayed. A quorum of clears ended it |
| Sink an honest seat | Two stolen keys call 120 of its verdicts benign | 0.001, as documented. `--no-outcomes` restored it |
| Lift a block | That seat was one of its two accusers, an older quorum had cleared it, a liar clears it again, and a node is wiped | Blocked at all seven |
| Cause a pooled block | A liar accuses a prefix meanwhile | `none` at the other six |
| Save a liar | A quorum confirms as attacks what the desk had called benign | Still 0.04 |
| | Another debtor | Saved: see above |

The worst find needed no attack. It came from asking which of an honest seat's verdicts a late outcome never sees, after reading [the design's options](late-outcomes.md#options).

## Not tried

- More than seven nodes, guests, the console at 3,000 rows, or any load. With *f* = 1, the three sites of a watch are more than can be liars.
- Liars that run other code (`cluster corrupt`), or changes signed by anything but the commands.
- `dpkg -i`, systemd, TLS, BIRD, a real bouncer, or syslog over UDP. The alerts were only parsed, by `promtool`.
- A real TAXII or MISP client, or the official schemas: both feeds were read with `curl`.
- A rolling upgrade, a run of `bench spread`, the demo, or a published change of the threshold.
- Anything older than 20 minutes: 30 and 90 days, the week's fading, and archives.
