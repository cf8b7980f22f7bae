# Retention by the time that a node has counted

*Status: stands. Subject: disks.*

**The problem.** [An independent test](breaking-retention-and-run-keys.md#what-is-left) left a loss and three wrong answers in retention. The limits excused one more loss: a mesh that started on a wrong date, and stayed on it, deleted its logs. None of the losers below was built, so they have arguments and no numbers.

## A wrong date

Nothing tells a wrong date from a long outage. So a node believes neither: an entry ages only while the node runs. `CountedTime` keeps the stretches of the mesh's time that the uptime did not bear out, 32 at most. When two are joined, the earlier moves later, which can only delay a deletion.

| option | why not |
|---|---|
| The node's own clock and most others, as before | One time service can make them all wrong. That guard is deleted, and so is the one by doubted outages |
| The time of expiry moves at most twice as fast as the uptime | After a jump, entries go at half their age |
| One number: the time that is believed, which lags by all that was skipped | After a jump of 900 days, new entries would stay 900 days longer. With gaps they go on time |
| A new seat believes the date on which operators enrolled it | Their machine may have the same time service. Over f such seats would tell the rest that all has expired |
| A new seat deletes on the word of over f seats | It would spare the disk below. But it needs a poll of all seats at each step, and it deletes on another's word |

**The price** is that a new seat deletes nothing in its first retention, and holds up to twice as much. The last option is the one to build if that hurts. A node also saves under 400 bytes every 10 s, with or without a retention.

The first version had one time fewer. But nodes now differ in what they have deleted, so a new seat would have taken outcomes, and given unmarked answers, for times that the others had deleted. Those now go by the date. After a wrong date, a search therefore calls entries expired that a read by number still gives. The history of decisions also goes by the date, as its own limit of 90 days always has.

## A retention that is taken back

The time of expiry never goes back, and repair passed over all before it, even what nobody had deleted.

One cure is to finish any deletion that has begun. That makes the state consistent by losing more. Instead, repair passes over only what the present roster does not want either. The old time only explains a search in vain.

After a retention is lengthened, a new disk asks all seats for what has expired, as it does for archived pages. A client's read still stops after the log's witnesses and author. A disk does not fetch again what it has deleted itself, so a deletion that was stopped halfway can leave fewer copies of those pages.

## Outcomes and ruined volumes

- A renewal is checked like a new outcome, unless its outcome is in force.
- A node that missed a retention cannot know of it: it has all its own pages, and a roster without one. To refuse older outcomes for good would hit every new seat, in meshes with no retention too. So it asks all seats for a page that cannot exist, and each answer has that seat's time of expiry. It asks only when an outcome comes, or a whole mesh that restarts would ask at once. At first it refused that outcome meanwhile, which hit every mesh that was founded on a later roster. Now the request waits.
- A volume in which no page can be read has no age. It goes once a later page of its log has expired.

## A new key's patience

`FormerRequestSearch` gives up on silent holders after 20 s of being fresh, and on all after an hour. Giving up on holders is only slow: what may be a retry gets 503, and the search is repeated. But both times also ran while the key's roster waited, when it may not search. After an hour of that it had read nothing, and logged a retry again. Now only time in which it may search counts.

The first two tests of this passed. A key on a new machine knows no roster in force at first, and searches at once. The bug needs a key that has taken over its seat's machine, or has restarted.

## The case that failed once

A node that returns with an old horizon spools some old pages anew, under the present minute. `lab/cases/logs/retention.py` then skipped 15 minutes, and demanded that they were gone. In a traced run that file stayed for 16 minutes: the spool keeps 11, behind a progress that moves once a minute, and the crash of all does not count. So the check passed only if the steps before it had been slow enough. The failure itself was not seen again. The case now skips up to five minutes more.
