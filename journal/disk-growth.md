# The disk: archiving by itself, and why there is no erasure code yet

*Status: partly replaced by [retention](retention.md). Subject: disks.*

**The problem.** At 3,000 seats a page has about 59 copies: its author's, 40 witnesses' and 18 keepers'. [A node's vault grew by 12.6 GiB a day](bugs/l6-keepers-that-are-captured.md) on the second core, without the keepers.
And 59 seats are far fewer than the 599 that may be captured (L6).

## Built: `retain_days` and `max_vault_gib`

They run the archiving that an operator could already ask for, every 10 minutes. A volume is deleted only after its copy is synced.

- There is no setting that deletes. Each node would be right to count on the others' copies, and all would be wrong together.
- The node does not make `archive_dir`. With the other disk not mounted, it would fill this one, and the pages would later be hidden under the mount.
- The cap takes the oldest volumes of all logs first. The last hour of each log stays whatever the cap, since retries need it.

This bounds a node's disk, but not the fleet's: each node archives its own copy. Archived entries are no longer served.

## Not built: an erasure code

All of this is arithmetic. The goal was that no 20% of captured seats, with 40% of lost disks, can lose a final entry, on 1 GiB a day: about 3.3 times the logs' size, where 41 copies took 12.6.

| scheme, at 3,000 seats | size, times the logs | loses a volume if 60% of the seats go at random | if the attacker picks them |
|---|---|---|---|
| 59 copies, as now | 59 | 8e-14 | yes |
| 12 copies | 12 | 0.2% | yes |
| 3 copies | 3 | 22% | yes |
| 256 shares on 256 seats, any 64 of which do, and 3 copies | 7 | 1e-8 | yes: 193 seats and the copies |
| 256 shares, each on 12 seats, any 102, and 3 copies | 33 | no | no |
| **A share on every seat, any 1,200, and 3 copies** | 5.5 | no | no |

So keeping fewer copies is no substitute, and even the last row takes 1.7 GiB a day at the second core's page sizes. It needs a code over GF(2^16). The Java libraries that I know of or found,
Backblaze's and Hadoop's, stop at 256 shares, and ZXing's corrects errors but not erasures. Projects that need more bind a native library.

The design, for whoever builds it:

1. When a volume is final, each witness encodes it and builds a Merkle tree of the shares. It gives each seat of its cell that seat's share and path. The requests' keys are left out, since not all holders have them.
2. All witnesses may lie, so the root needs over f seats that have encoded the volume themselves. Those must read it whole, which is a fifth of all traffic again.
3. Each seat says in a checkpoint that it has synced its share. A whole copy may go only when so many have that, less f and 40%, enough are left. **With any 1,200 of 3,000 that is every seat.** Allowing 10% to be away makes it any 900, and 6.3 times the logs.
4. A wiped or new seat gets its shares from the holders of whole copies, who encode them again. A lost whole copy is decoded from the shares. A roster that adds or removes many seats encodes every volume anew.
5. A read goes to the three whole copies, and decodes only if they fail.

That is a codec of our own, four messages and, by my estimate, 1,000 lines in the core. It saves nothing until step 3 drops copies, where a mistake loses acknowledged entries. L6 stays open.

A second search for a Java library of over 256 shares found none. And by the figures above no such code meets the goal: with a tenth of the seats away, the shares alone are 3.3 times the logs, before any whole copy.

## A third look: the library is not the obstacle

**The sizes above rest on a wrong guess,** that 12.6 GiB were 41 copies. The logs are about 90 TB a year, or 230 GiB a day. So a GiB a day on each of 3,000 nodes is 13 times the logs, and 12.6 GiB are 164 times.
59 copies explain 4.5 GiB. The rest was not traced, and the third core's vault was not measured at that size.

Again all is arithmetic. The attacker captures 599 seats of its choice, 40% of the disks are lost, and a tenth of the seats were away when the shares were made. Where disks are lost at random, a volume may be lost at odds of 1e-15.

| scheme | lost disks | shares, times the logs | GiB a day, with 3 whole copies | ends L6 |
|---|---|---|---|---|
| Any 901 of 3,000: RaptorQ, or Reed-Solomon over GF(2^16) | chosen too | 3.3 | 0.49 | yes |
| Two levels of a 256-share code: any 3 of 12 groups, and any 41 of a group's 250 | chosen too | 24 | 2.1 | yes |
| The same with any 6 of 12, and any 60 of 250 | at random | 8.3 | 0.87 | yes |
| Any 24 of 256 shares, on seats of a private draw | at random, and so are the captures | 10.7 | 1.05 | no |

- Two levels fail once the attacker has just enough of just enough groups, so their margins multiply. The first is the best of all shapes, and the second the best of that shape against an attacker who spreads evenly over some groups.
- A private draw does not stay private. Any seat may read a volume, and so learns who holds its shares.
- RaptorQ decodes from nearly every set of enough shares, and not from all. An attacker who chooses the set gets better odds than its 1 in 256 for each spare share. We have no bound for that.

| library | |
|---|---|
| OpenRQ, RaptorQ in Java | It had no commit from 2018 to 2025. Its unreleased fix of December 2026 changes the shares of blocks over 225 symbols, and its changelog says that a decoder of the other version then returns wrong data. That is no format for years of logs |
| raptorq-kotlin | One release, and no users listed |
| liblcrq, Jerasure | C libraries in Debian. The core would then need native code, in the simulator too |
| Backblaze's, Hadoop's | 256 shares, which is enough for the third row |

**The third row meets the aim with a library that exists.** It was still not built. Nothing is saved until holders delete acknowledged pages, and that needs steps 3 to 5 above. L6 begins at about 180 seats, so no mesh that fits on one machine would show the gain.

One thing is easier than the design above has it. Every seat hears every page, so it can work out its own share as the pages pass, and nobody need send shares or vouch for their root. A reader then has to tell liars' shares from true ones,
by a code that corrects errors: of 1,800 surviving shares with 599 false, any 602 must do, which is 5 times the logs. The final head checks the result.

`KeepersTest.noPageIsStoredOnFewerSeatsThanCanBeCaptured` shows L6, and fails.

## Built: spot checks

An author asks one witness for one page every 5 s. That finds a witness that gives receipts and keeps nothing. It adds nothing to what an acknowledgement proves, which already allows for f such seats. It differs from the second core's in three ways:

- Only the log's last hour is asked for. The second core asked for any page, and so would now blame each witness that archives sooner than the author. A liar can thus drop older pages unseen, as any holder may archive them.
- A witness must fail on two turns running, 80 s apart with 16 witnesses, so one that was wiped has time to repair.
- The page is not sent again. An honest witness repairs itself, and a liar would drop it.

A liar that fetches the page from another holder within 2 s passes. Nothing is checked while storing is slow.

With [f + 3 copies](public-holders.md) no promise rests on these checks. The stand-in for a witness that fails them is therefore gone. The warning stays, since nothing else tells an operator of a seat that keeps nothing.
