# A long record on default settings

*Status: a check. Subject: the whole design.*

A model that wrote none of the code recorded every request and answer at `497b4549`. It extended the load and checker of `lab/cases/record` to 112 rules, which touch 112 of the 229 promises that were listed then.

| seats | load | life, hold | entries | 200s |
|--:|--:|---|--:|--:|
| 10 | 80 min | default | 1,339,729 | 69,233 |
| 7 | 17 min | 40 s, 150 s | 97,770 | 12,420 |
| 20 | 9 min | 90 s, 200 s | 63,485 | 11,261 |
| 6 | 18 min | 24 s, 40 s | 68,101 | 15,929 |

The long run had 124 power cuts, 46 kills and stops, 23 wipes, 14 old disks, 29 pauses, 47 cuts, bad disks, lossy links, wrong clocks and two new keys. All nodes were down for 660 s, just after renewals, clears and new quorums.

## What it found

No acknowledged entry was lost, altered or logged twice. In the records no fresh node lacked a due block, or showed a false, lifted or expired one. But fresh answers were wrong in other ways, and two directed scripts gave a wrong block.

| bug | how it was found |
|---|---|
| [wipe-restates-acknowledged](bugs/wipe-restates-acknowledged.md) | by reading; the record had it as too high a support |
| [wipe-forgets-unanswered](bugs/wipe-forgets-unanswered.md) | by reading |
| fresh-with-old-until, restart-unmarks-waiting-lift | in the long record |
| past-watch-rounds-away | in a short one |

## What it does not show

- The cores were 93% busy, so it says little about times. The checker flagged 266 of 38,920 posts for a 503, and 945 of 120,131 answers for `stale`. Those were not traced one by one, nor were a bouncer's deletes during a restart of all with a lease of 40 s.
- The tester loosened five rules after tracing their flags. For one, `why --at` may say `unknown` for the minutes before a power cut, since that history is never synced.
- Of 40 planted violations the checker found 37, and the rest once they were planted where its rules apply.
- It had no sensors, real firewalls, guests, added or retired seats, archives, late outcomes, upgrades or hostile peers.

## The second record

Another such model repeated it at `297ac6a4`, with 100 rules. Its checker found all of 43 planted violations.

    lab/cases/record/load.py OUT --nodes 9 --seconds 4620 --rate 100 --stories .8 --seed 71 --power --list --more --clocks \
      --plan 800:newkey,1900:blackout,3100:newkey-wipe --calm 1.6

| seats | load | life, hold | entries | 200s | cores busy |
|--:|--:|---|--:|--:|--:|
| 9 | 77 min | default | 1,687,235 | 71,225 | 54% |
| 7 | 15 min | 40 s, 120 s | 125,161 | 14,945 | 60% |
| 8 | 25 min | 90 s, 200 s | 293,840 | 18,846 | 70% |

The long run had 93 power cuts, 56 kills and stops, 16 wipes, 12 old disks, 60 pauses, 54 cuts, full disks, wrong clocks, two new keys and 640 s with all nodes down.

No acknowledged entry was lost or altered, and no log ended early. No fresh list lacked a due block, or had a lifted one with no mark. But it found five wrong answers:
[local-outlives-clears](bugs/local-outlives-clears.md), [new-key-revives-retry](bugs/new-key-revives-retry.md), [power-cut-rewinds-list](bugs/power-cut-rewinds-list.md), [late-logged-verdict-not-local](bugs/late-logged-verdict-not-local.md) and [restart-gives-old-until](bugs/restart-gives-old-until.md).

These flags were not traced to the end:

- A fresh `until` went back by 7 ms for a second at a heal, and was 114 ms short at a node whose key had just been retired.
- A fresh list had `certified: false` with no mark for one poll, nine times.
- `/readyz` gave 200 beside `writable: false`, four times.
- Six supports were too high after a pause of all. Those that were traced fit restated retries.
- Twenty answers were stale on full cores, and a few posts got 503 as partial cuts began.

The tester loosened nine rules, most to match the manual. One goes beyond it: a node may be stale for 1 s after its clock steps.
It had no hostile seats, growth, archives, upgrades, sensors or enforcers but the list. **It has not been repeated since those fixes.**
