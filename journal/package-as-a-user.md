# The installed package and its upgrades, tried as a user

*Status: a check. Subject: operating.*

A second model that wrote none of the product repeated [the first trial](fleet-as-a-user.md), mostly for what that had left out. It installed the package with `dpkg -i`, and set up seven nodes by hand from the manual, so f is 1.
They ran as root in one network namespace, on ten crowded cores. Each case ran once. The package was of `d4735243`, and for late outcomes of `b403ecb4`.
To play a reboot, the tester read in the source where the boot marker is.

## Found and fixed

| where | what was wrong |
|---|---|
| `policy renew --except-signed-by` | **It signed the thief's outcomes again,** since the filter covered only allows and denies. After the documented steps, 200 false outcomes stood under two honest names, and still freed a caught liar. The first trial had added that option for this very case, and its test used only a deny |
| TAXII | The challenge named only `Bearer`, so `wget` and `curl --anyauth` never sent their password |
| `seats.csv` | Capitals in the header, another order, a further column and a row of commas were each refused |

## Found and left

| what | how to see it |
|---|---|
| A new life or hold applies to earlier blocks. The manual now says so | A life of 20 s and a hold of 15 s ended blocks that had an hour left. Going back to the defaults gave 166 blocks at five restarted nodes, and none at the other two. All said `fresh` |
| A caught liar can buy its weight back within the hour. That is the 6% rule, and the manual now says so | 60 outcomes took a seat to 0.04. It accused 1,200 prefixes at 0.1, a quorum confirmed them, and it had 1.00 within a minute. With 60 more errors it had 0.001 |
| A network that two imported lists share belongs to the first. The manual now says so | Import A, then B, then an A without it |
| A proof fails with CRLF, or without its last newline | The manual promises that any changed byte fails |
| A site that is not ASCII is refused without naming its seat | `roster create` |
| After the upgrade from `33831a28`, with three of seven up, `/v1/blocks` was stale and empty. The old blocks were `local`, and the list enforcer kept all 278 | Reported as fixed since, and not tried again |

## Upgrades

The load was 150 verdicts a second at each node, and one new attack after another that all had to block. Afterwards each acknowledged entry was read back from another node, and each node's last request was sent again with its key.

| | rolling | from `33831a28`, by the changelog |
|---|---|---|
| what ran | All seven went to a package with the edits of `scripts/rolling-upgrade`, and two came back. Two lost their disks on the way, and one was cut off while another restarted | The old release wrote folders under load, with a hold in its configs. Three new nodes started 18 s before the rest |
| acknowledged verdicts, all read back | 120,802 | 58,861 |
| blocks, none missing | 163 | 278; the 277 listed before kept their `until` |
| at nodes that were up and connected | No failed post and no stale answer. The slowest acknowledgement took 0.5 s, and the slowest block 1.1 s | |
| also | Older nodes skipped 1,508 messages, and no node counted a forgery | A credibility of 0.042 and an allowlist carried over |

The old release then started again from the backups. After a second upgrade a cleared block was not in force, and an old proof verified.
Outcomes for the old liar's 60 scored errors left it at 0.042, and 30 more from its old pages took it to 0.007.

## What else worked

| job | meanwhile |
|---|---|
| Allow, deny, remove, drafts, and two allows at once. A sensor spared an allowed network | One node was dead and then wiped, and one was cut off. The wiped node's first answer had the allow, and it refused a replayed deny. An allow from behind the cut spread later |
| Refusals: one key's 25 hours, /15, 33rd change, deny and removal of another's entry; one key twice; a stranger's and a seat's key; a deny of a /8 or a seat; `threshold = 0.4` in a config | |
| `why --at`, `log --prefix --since`, `sources`. A proof verified with no network, and an altered one did not | The wiped node said `unknown`, and the one that had been cut off said that it was stale |
| `status --fleet`, and the page in Chromium. A real Prometheus fired `RepmeshNodeDown`, `RepmeshSensorSilent` and `RepmeshFleetSensorsDown` | A node and a sensor were dead |
| JSON lines; rsyslog over TCP and UDP; TAXII with paging, and MISP, over TLS; DROP as text | The feeds ran through the rolling upgrade and a wipe |
| A repeat offender stayed in nftables for one more hold, at that node alone | Two nodes were down |
| A handover of the enrolment keys, and the removal of an on-call key | One node was cut off, and one started wiped from the first roster. A roster by the replaced keys was refused |
| `policy vouch` | Five of seven were up after a power failure. A post got 503 before, and all five took one after |

Of 344 variants of the seats, roster, config, draft, proof, DROP lists, outcome list and flows, none was misread.

## As weapons

| who | try | result |
|---|---|---|
| one seat | Accuses at 1.0, with 6 forged SYNs in another site's log | Nothing but at its own node |
| | The same, where two honest sites have said 0.15 | Limited at the site of the SYNs alone |
| | Adds two guests, to make three sites | They added no site and no support |
| | Clears a limited prefix, or posts a suspicion elsewhere with its token | The limit stayed; 401 |
| three sites | Put a /16 on watch, around a suspected /24 | The /24 was not limited |
| | Accuse seven prefixes, against an early tier with a cap of 5 | Five were `early`, at that node alone |
| one seat | Confirms 200 old verdicts of an honest seat as benign, or signs outcomes with one policy key | No weight moved; refused |
| | Is dead and wiped when 60 outcomes come, with another node cut off | 0.042 after 9 s |
| | Confirms its own lies, repeats one right verdict 2,000 times, and copies 1,200 outcomes that a quorum has confirmed | Still 0.042 after 65 s |
| | Copies 1,200 confirmations of one honest seat, and completes the quorum itself | **Not settled.** It had 0.042 after 13 s, but the 1,200 right verdicts above came next, so either may have restored its weight |
| two policy keys | Call 200 honest verdicts benign | Both that seat and the liar had 1.00, with a warning, as in the first trial. The liar alone still caused no block or lift |

## Not tried

- A real TAXII or MISP client, or the official schemas. Debian and conda-forge offered none, so both feeds were read with plain HTTP clients.
- systemd, and so the sandbox and the restart by `dpkg -i`. BIRD and bouncers.
- More than seven seats: the console at 3,000 rows, and any time at that size. The policy's 2 s were not timed.
- Anything older than half an hour, liars that run other code, and a later version that really differs.
