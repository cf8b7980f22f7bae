# The node in detail

Detail that [the manual](../../docs/README.md) leaves out, as it stood at `95dbc3a7`. [Why it is here.](../the-manual.md)

## The API's bounds

| what | limit | beyond it |
|---|---|---|
| a request | 5,000 entries, 2 MiB | 413 |
| a request's headers | 100, and 8 KiB | 400 |
| all requests in progress, refused ones too | 32 MiB, and 8 MiB more for those with a read token. The probes need none | 503 |
| all long lists being sent | about 1.4 million items. Bouncers have as much for themselves, and so have the event streams of tokens that may report | 503 |
| event streams | 256 with a read token, and 256 with the others. A stream is its connection's last answer | 503 |
| connections | 8,192, or a quarter of `ulimit -n` if that is less; over TLS, only while under half are in use | closed |
| connections over TLS that have shown no token | 256, and 32 from one address | the address with the most loses one |
| the same on loopback | an eighth of all: 1,024 | the oldest is closed |
| connections with a read token | an eighth of all: 1,024 | 503, and closed |
| unanswered requests on a connection | 4,096 posts. Nothing is taken behind an unanswered GET, or behind any request with a read token | reading pauses |
| TLS records in a handshake | 48 | closed |
| TLS records that carry no data, such as key updates | 8 at once, and then one in 5 s | closed |
| sending a body | 30 s | 408 |
| showing a token, or taking any of an answer | 30 s | closed |
| an idle connection | 1 h | closed |
| a connection that has shown no token | one request, with no body | closed |

## When the disk fails

| what happens | what the node does |
|---|---|
| The disk is full, or a write or sync fails | It logs why, gives no receipts, and answers posts with 503. Nothing that was synced is lost. It tries again each second, in a new file, and goes on by itself once that works. If 64 MiB have piled up meanwhile, it says that it must be restarted |
| A write or sync hangs for 5 s | The same, until it ends: `disk_failure` is set, `/readyz` fails, and the node goes on deciding. A stop does not wait for it |
| A read hangs for 3 s | The same. Pages count as missing until it ends. If it was not a page that was being read, restart the node. On full cores, watching for that slows a node much unless it has Linux 5.12 or later and ext4, XFS, Btrfs or F2FS |
| A file is torn, cut short or gone, or has flipped bits | It drops the damaged records and no others, and fetches those pages again |
| Pages rot that nobody reads | A scrub reads the vault at up to 1 MiB/s, so 80 GiB in a day, and finds them |
| Another process has the folder | It says so and does not start |

## Repair

A node keeps its own log, those that it witnesses, and the stretches of others for which it has given receipts. Once it is fresh, it fetches what it lacks of them,
and checks that against the final heads. Above 70 seats, once keys are retired, each log is also kept by up to 40 volunteers.

| in the status | means |
|---|---|
| `repaired` | That is done and synced. It waits while a seat that may have the pages is out of reach, unless the silent seats and the log's author can all be liars. The node decides and takes verdicts all the while |
| `short_of_copies` | The logs of which this node has lacked pages for 20 s, and its own while under two other witnesses of it are in reach. Pages that most of their holders have archived are not lacking |

No node counts the copies on other disks, so ask every node. Rot in a full volume counts once a read or the scrub has found it.

## Archiving

The vault, which holds the whole logs that a node witnesses, grows until you archive it. The rest of
the folder does not grow. Nothing is ever deleted without a copy. To have the node archive by itself, set in its config:

| key | |
|---|---|
| `archive_dir` | a folder on another disk. The node does not make it, so name one inside the mount |
| `retain_days` | volumes that have not changed for so many days are moved |
| `max_vault_gib` | while the vault is larger, so are the oldest of the others |

It does so at each start and every 10 minutes, and logs a warning if it cannot, or if what must stay is over the cap. To archive once:

    ./repmesh archive move /mnt/cold/repmesh --older-than-days 30 --config repmesh.toml

The running node copies each volume (4,096 pages of one log) that has not changed for that long,
syncs the copy, and only then deletes its own. The last volume of each log stays, and so does one with a gap, and the last hour in which each log was written, by its own stamps. Several nodes may
share one folder. If it fails or is interrupted, run it again. The packaged node must first be
allowed to write there.

The node no longer serves those pages, does not fetch them again, and takes no others in their place. A page in the
archive is never replaced. Once no holder in reach has some entries, a read of those is answered 503: read the archive.

    ./repmesh archive read /mnt/cold/repmesh sensor-7 --roster roster.json --from 1 --limit 100

prints entries as the API does, one a line, and needs no node. It checks every signature, fails if the pages are not one chain or two nodes have archived different ones, and reports on
stderr any entries that are missing before the last that it has.

## The state at a time

Each node records its blocks, limits, allows and denies, and whether it was fresh. `why --at` reads that, and fetches the signed verdicts from the logs' holders.

| at that time the node | `state` | also |
|---|---|---|
| was fresh | what it was | an allow or a deny with its author and note |
| was stale | what it enforced, or a block that it learnt of later; else `unknown` | `"stale": true` |
| was down, paused or syncing, or has been wiped since | `block` if it learnt of that block as it caught up; else `unknown` | `"recorded": false` |

`unknown` exits with 1: ask another node. Only a node that was fresh says `none`. After a crash the last 10 s can be unknown, and after a loss of power what the kernel had not written.

| limit | |
|---|---|
| room | `history/` in the data folder keeps 90 days, or the newest 4 GiB. A block takes about 55 bytes, and 20 more for each 70 minutes that it is renewed |
| accusers | They are found while their pages are not archived. Set `retain_days` to 90 or more to keep proofs that long |
| credibility | Support is added up at today's credibility, so it can be less than it was |
| watches | They are not recorded, but follow from the verdicts on the prefix that you ask about, or else on its /24 or IPv6 /48 |
| renewals | Not each is recorded, so `until` is the earliest end short of a lift. The verdicts shown are those alive then or, if they were no quorum, an earlier one that still held the block |

A proof of a past block shows a quorum within a life and a hold before that time. That no clear had lifted it is its maker's word.
If seats were retired or added since, verify it against the roster of that time.

## How long a question about the past takes

| | |
|---|---|
| `why --at` with its proof, through the API of 3 nodes that hold 105,000 blocks | 0.25 to 0.4 s |
| a search of a log of 35,000 entries there | 0.13 s |
| a holder's scan of 16 logs of 150 verdicts a second, on simulated time | 0.11 s for one scan, 0.25 s for two, and 1.25 s for two of the last 3 minutes. A question takes one or two |

At 3,000 seats a holder scans 40 logs. That size was not measured. The journal has the method.

## Guests

A seat may sponsor 8 guests, with no enrolment key. A guest gets every block, and its verdicts are
logged and scored, but they weigh nothing and use its sponsor's allowance. Nobody dials a guest, so
it can sit behind NAT.

    repmesh key new node.key                                       # at the guest
    repmesh guest invite invitation.json --name shop-7 --key ID    # at the sponsor, which must be fresh

Give the guest `invitation.json` and the roster, and set `invitation_file` in its config. An
invitation lasts as long as the sponsor's key. To give a guest a seat, make it a new key, add that
to the roster, and restart it with the new key and without the invitation. Its log as a guest stays readable under its old id.

One key has one log, so `roster publish` refuses a guest's key. If such a roster gets in by another way, the guest's machine takes no verdicts as the seat until `roster rotate` gives it a new key.
If the key begins the seat's log elsewhere, each log is read by its own id.

## Links

Nodes speak TLS 1.3 to each other, and each end must prove a key from the roster or an invitation.
A node dials when it has something to say, from the address that it listens on. A link ends after
4 s of silence, or 30 s without use.

| in `/metrics` or the log | meaning |
|---|---|
| `repmesh_dials_failed_total` keeps rising | A seat is down, or its address in the roster is wrong. |
| `no link with ...` | The two ends differ in mesh, roster or protocol version. |
| `closed the link to ...`, `repmesh_links_closed_for_cause_total` | A peer sent rubbish, or held too much memory for too long. |
| `repmesh_connections_refused_total` | More connections came at once than the node shakes hands with. Honest peers try again. |
| `repmesh_messages_sent_total` | By `kind`, as the formats name them. |
| `repmesh_messages_dropped_total` | A peer was out of reach or too slow. The node asks again for what it needs. |
| `repmesh_messages_shed_total` | The node is short of CPU. It keeps its decisions current, and fills in the evidence later. |

## After a power failure

After a reboot a node writes only once about 70% of the seats have answered it. If they will not be back soon, several policy keys can vouch for all the running nodes at once:

    repmesh policy vouch --with alice.key --with bob.key      # or --site SITE, or --draft FILE

You state that none of those machines was put back from a snapshot. The runbook says what a wrong word costs.
It holds for nodes that had started when it was drafted, and must reach them within an hour. A node that has lost its folder `last-seal`, or knows that its disk is behind, ignores it.
With under 60% of the seats up, the command says that it is not durable, and the nodes that have it write all the same.

## Lists as a deny source

repmesh policy import drop.txt --list spamhaus-drop --with alice.key --with bob.key

This makes the policy deny just what the file names. Run it again with each new copy: only what has changed is signed. It takes several keys, or a `--draft`, like any deny.

| in the file | what happens |
|---|---|
| a network or an address on each line, with `;` or `#` before a note, or Spamhaus's JSON lines | It is denied, with the note `list NAME`. One wider than a /16 or an IPv6 /32 is split |
| any other line, no network at all, a seat's address, or more than the policy has room for | The import is refused, and nothing changes |
| private networks | They are left out, with a warning |
| a prefix with an entry that is not of this list | That entry stays, and no deny is added, with a warning: import the list again once it has ended. A deny under a later allow is still removed |

The policy holds 10,000 entries and removals, which suits lists of networks that change slowly.

## Clocks

A fleet shares its time servers, so all its clocks can be wrong at once. Running nodes therefore keep the mesh's time by their uptimes, and a node that starts
takes it from them. The clocks only slew it, by a thousandth at most: 3.6 s an hour. `mesh_time` in the status shows it.

| what happens | what follows |
|---|---|
| Clocks step, either way, while the mesh runs | A warning. A step ahead looks like a suspension, so that node is `stale` for one round trip |
| A machine was suspended | It is `stale` from its first answer, and catches up as after a pause |
| All nodes start on clocks that are behind | The time goes on from the newest certificate's. Blocks last longer by the time for which all were down |
| All nodes start on clocks that are ahead | No node can tell that from a long outage, so blocks end as they would have. The mesh's time stays ahead, since it never goes back |

While the mesh's time is off, so are the times that it shows, and a roster's times must be given in it. To step it forward, stop all nodes and start them on right clocks.

## Captured seats

The attacker picks any seats under 20%, has their keys, and runs any code on them.

| it tries to | what stops it | what is left |
|---|---|---|
| block an innocent prefix, or lift a block | No seat weighs over 1, and the bar is 20% of the seats, not of the weight. A certificate takes W − f seats, each on its own evidence | It can tip a prefix that honest seats have nearly blocked or cleared |
| put a prefix on `watch` | Nothing: three sites are enough | Sensors look again, and block it locally at 0.8 where they would need 0.95. Do not enforce `watch` |
| multiply itself | Only the roster makes a seat. Guests weigh nothing | |
| take over another seat's guest, by inviting its key too | A key stays with the invitation that a node saw first | A node that hears of that guest from the liar first will not link to it. Give the guest a new key |
| get an honest seat retired, by giving its name to a guest that then forks | A guest with a seat's name is shown as `guest-of-SPONSOR` | Names that only look alike. Go by the id |
| raise its credibility, or sink another's | The harshest and the kindest 20% of opinions are dropped. Under 20% of the seats can be under full credibility at a time | Bait can sink that many honest sensors, which makes blocks harder. Baiting more hides the liars among them, and raises an alert |
| forge or alter a verdict | Pages are signed and chained | |
| tell nodes different things | Two pages that do not fit on one line are a proof, which spreads and takes the key's weight. What one honest node has counted, the others pull | A quorum that needed its vote can be `local` for seconds, and then lapse |
| withhold or delay pages, as a witness | Nodes sweep private partners, and pull | A little time |
| waste its turns to claim, or endorse nothing | More seats may claim while a finding waits, and certificates need no liar | A little time |
| lift a block by topping up old clears behind a cut | The rule for lifts | By staying silent it can hold up a lift of under 41% |
| say that it stored a page, and drop it | An acknowledgement needs more receipts than can be liars', in all or among private keepers | Above about 120 seats, odds of 2 in ten billion for each roster, or capturing a log's keepers after seeing who they are |
| mislead a node that is catching up, or keep it `fresh` without a block | The node checks certificates, and is fresh only on the word of W seats | |
| keep both sides of a cut `fresh` | Two sides cannot both have a wide majority | A side that is wide only with the liars stays fresh without the other side's verdicts, until the cut ends |
| replace its log's past | Reads are proved against a final head | The last seconds of its log |
| sign entries that nobody stores | A read that runs into them is a 503, since a short answer would pass for the end of the log | `repmesh log` shows the entries before them, and exits 1 |
| tip a prefix with a vote that is dated almost a life back | Nothing more than for any vote | Confirmations of the next five minutes still judge it |
| flood | Each seat has an allowance and a quota, and each peer a ration | CPU, memory up to its quota, and disks until it is retired |
| make TLS work without sending a frame, as a guest can too | A link is closed after a few records that carry no data. Padding and tiny records are charged to its ration | It can dial again, at the price of a handshake |
| spy | Nothing | Every seat and guest can read every log, and so learns what each sensor detects |

## A lost disk

No page leaves a node before it is synced to the folder `last-seal` beside its key. So a node whose data is wiped or old still knows
where its log ends. A key that comes back without that folder counts, but writes nothing without an operator's word, since no number of answers proves where its log ends.

**Give a machine that is put back whole from a snapshot a new key.** Nothing on it differs from a reboot, so after every boot a node
waits for enough seats, and even that can fail.

## Limits of reads

These concern only pages beyond a log's final head, which are its last seconds while 70% of the seats are in reach.
There a thief of the key looks like the author: a seat that missed the true page cannot tell that another with its number is not the first.

**A local read can give a forgery (C1-moment).** A majority stores a page while the rest are cut off. The key is then stolen, and its thief
and the liars give the rest another page, and make them a majority too. To those seats that is exactly a bare majority storing an honest page,
which must be readable at once with `local=true`. So they give it. Without `local` the read is a 503.

**An acknowledged entry can become unreadable (P4-disputed).** If so many gave receipts for the forgery that neither page can turn final, the log is split for good.
They must have missed the true page in a cut of under 10 s from the end of its links, or while they were down, or have restarted since: in a longer cut a seat holds its receipts back, unless the thief and the liars make its side a majority.
No count of seats shows which came first, since the liars may say either. Reads from that entry on are 503s, and the seat needs a new key.
The forgery never turns final, the true page stays on its holders' disks, and all earlier entries turn final within minutes. The 503 names the entry, and a read whose `limit` stops before it works.

`StolenKeyTest.aThiefAndTheSeatsThatMissedAPageSplitALogButNeverDisplaceThePage` shows both.

**A forked log may have no end.** That takes no cut and no other liar: the key's holder gives half the seats one next page, and half another. Either may have been acknowledged, for all that a reader knows.
So a read that reaches that page is a 503 as a whole, with `local=true` too. The earlier entries need a `limit` that stops before it (`StolenKeyTest.thePagesBeforeASplitTurnFinalAndAreRead`).

**A retired key's log may have no end** if its last page is with at most f seats and others are silent. Liars may have made that page with the retired key, so it is not followed.
Or it was acknowledged by those seats, the silent ones and liars who now deny it. Reads up to it work, and the end is known once 70% of the seats deny the page.
Of 11 seats, say, 2 hold the page, 7 deny it and 2 are silent. Following it would let a thief add entries after a rotation, and ending the log could drop an acknowledged one. So give the read a `limit`.

**A log whose last page is lost has no end.** Seats can sync the mark of a page that a power cut then takes from every holder. If its author never returns, they cannot tell it from an acknowledged page
whose holders' data folders were put back. So a read that reaches it is a 503. Earlier entries are read once they are final, which takes minutes.
Test: `StolenKeyTest.soDoThoseBeforeAPageThatAllHaveMarkedAndAPowerCutHasTaken`.

## Limits of logs

The tests are in `repmesh.core.replication`, and the searches in the model.

**After a reboot, a bare majority does not write.** A machine that is put back from a snapshot has the same bytes as one that lost power. Take 7 seats of which 2 are silent:
they, the author and a liar may have stored a page since the snapshot. So the node waits until the silent seats are too few for that, fails `/readyz`, and names them.
`repmesh recover --disk-is-current` ends the wait. A seat that has lost `last-seal` counts as silent unless all seats answer, and a new key unless all but f do. A restart within one boot never waits.
The count must also be met among the seats of each roster since the node last ran, so silent founders can hold it up in a mesh that has grown.
Test: `StartTest.afterARebootFiveOfSevenSayForWhomTheyWaitAndGoOnWithASixthOrAnOperatorsWord`.

**A machine that is put back whole can give out a number twice,** if every holder in reach of its later pages lies, was put back too, or has a new key. The only safe rule would wait for every seat after every reboot,
and then one dead sensor would in time stop all logs. So give such a machine a new key. If it keeps the old one and forks, the fork is proved once the two sides meet, and the key stops writing.
Test: `StartTest.snapshotsOfTheAuthorAndOfTheOnlyHolderInReachRepeatANumber`.

**Above 256 seats, nearly half of them can acknowledge.** An author waits for the marks of most of a private sample of 256 seats. It has one round, and must go on with 40% down,
so it can tell a little under half from a little over only by asking nearly all. At 3,000 seats that would be 1,500 receipts for each page. By the hypergeometric distribution:

| share of 3,000 seats in the author's reach, liars included | 20% | 30% | 35% | 40% | 45% | 55% | 60% |
|---|---|---|---|---|---|---|---|
| authors that can acknowledge | 2e-30 | 7e-13 | 9e-8 | 0.03% | 4% | 95% | 99.96% |

Such a page has its three honest copies. But while the cut lasts, liars who deny their receipts can make a read on the other side end before it, and with the author's key they can replace it.
The odds assume that the page spreads on its own side, and that neither the cut nor the liars were chosen to fit the sample.
Test: `PrivateSampleTest.ofThreeThousandSeatsAnIslandOfNearlyHalfIsEnoughForSomeAuthors`.

**A seat that loses `last-seal` forgets its receipts,** and a new key never knew them. It learns the final heads from about half the seats before it endorses any page. For a later page it looks like a seat that missed it,
so until that page is final it counts as one of the f. If half the seats have lost the folder, nothing may turn final until `repmesh recover --disk-is-current` has run on one of them.
Test: `StolenKeyTest.seatsThatHaveLostTheirMarksMakeNoRivalOfAFinalPageFinal`.

**A page that waits in the tail keeps its time.** It may have reached a seat that is silent, so signing it anew could fork the log. After a cut or an outage that outlasts a verdict's life,
up to four pages are therefore logged, and acknowledged to a retry, but no longer count. Test of what is logged: `PostingTest.aPageThatWasSignedInACutAppearsOnceAndOneThatWasNotNever`.

## Limits of time and rosters

**Clocks that are all ahead look like a long outage (E1-late).** After all nodes were down, a majority whose clocks are ahead, liars included, takes the mesh ahead unless the other seats start within 10 s.
A wide majority does not wait for them. Blocks end that much sooner, and the time stays ahead, less 3.6 s an hour.
Those nodes have the same disks, clocks and messages as after a real outage of that length, in which they must decide within 20 s and without the blocks that have ended.
So check the clocks before you start a mesh that is wholly down. Test: `MeshClockTest#aMajorityOfClocksThatAreAheadTakesTheMeshAheadIfTheRestStayDown`.

**A suspension that the system does not report looks like a clock that was set ahead.** If the node that wakes is the only one that has kept the time, in a mesh of up to 5 seats, the others take its time as they start.
Blocks then end late by the length of the suspension. Going by the clocks instead would let a wrong time service end blocks early.
Test: `MeshClockTest#aLoneKeeperThatWasSuspendedUnawaresLeavesTheMeshBehind`.

**A node cannot know a roster that it has not heard of (L16).** Nodes that are cut off with a wide majority of an old roster go by it, retired seats included, and say `fresh`.
If they are also most of the new roster, their blocks stay when the cut heals. They get the same messages as if no roster had been signed, and promise 2 would then have them block.
A minority enforces what it finds by such a roster too, but only as `local`, unless it is large enough to certify it.
Liars who are over a fifth of that roster can also have such a node acknowledge a page on their false receipts.
So publish a roster on both sides of a cut. Tests: `RosterChangeTest#nodesThatAreCutOffWithMostOfAnOldRosterGoByItUntilTheyAreBack`, `OneMisledNodeTest#soIsOneThatIsFreshByItsOldRoster`.

## After an outage of all

**A vote that is on no disk proves nothing (L12).** A liar shows the deciding vote to one node, and all lose power before any has synced it or the block is certified.
That node enforced the block as `local`, and starts without it. Its word alone would be that of a liar who makes a block up.
Test: `DocumentedLimitsTest.anUncertifiedBlockOutlastsAPowerLossIfItsVotesAreOnADisk`.

**A quorum that turns up after its life never counts.** It has no certificate when all nodes stop, and the outage outlasts its life. If the others turn `fresh` before any honest holder of its pages is back, it makes no block.
To them it looks like votes that liars have dated back into the outage. So start all nodes together.
Test: `HiddenPagesAfterAnOutageTest.aHiddenBlockNeverComesIfItsVerdictsHadExpiredWhenTheOthersTurnedFresh`.
The same goes for an uncertified quorum whose life had ended when a roster took effect, if all nodes restart before they certify it: they no longer have the weights of the roster before.

**A lift that has waited past its clears' life may never come.** Clears of under 21% and f seats more wait for the absent seats' logs. If those return after the evidence has expired,
or after the seats that saw the clears have restarted, nobody can rule out a newer accusation. The block then lasts to the end of its hold, unless it is cleared again.

## Limits at the firewall

**A bouncer's lost answers.** CrowdSec's protocol acknowledges nothing, so the node sees the same whether an answer arrived or not, or
went to another replica with the same key, address and product. Only everything in every answer would be safe, and that is 51 MB at 400,000 bans.
So changes are repeated. After a loss of over 5 minutes, or over 25 s in a burst, a bouncer lacks
that time's changes for up to as long again, and two minutes; longer if it polls less often than every 10 s.
`BouncersTest.whatLostAnswersHadComesAgainWithinAsLongAndTwoMinutes`.

**A bouncer that understands no range** cannot be given the addresses of an IPv6 /48, or of very many /24s. The status
says what it lacks. `BouncersTest.whatCannotBeExpandedIsReportedUntilItFitsOrIsLifted`.

**The firewall bouncer in `nftables` mode blocks only the first address of a range,** unless its key is in `address_keys`. It does not tell its mode, and reports no failure.
Addresses for all would cost the guide's `iptables` mode 256 places of its ipset for each /24, and ranges would then be lost there instead. So the node's log warns of each such bouncer,
but its status cannot know. The node's own nftables enforcer has no such limit. `BouncerIT.withAnOrdinaryKeyThatModeBlocksOnlyTheFirstAddress`.

**Two BGP sessions end in a row.** When a session ends, BIRD drops the routes of the one before that were not announced again (RFC 4724), and none can be
announced before the session is up. So a node that crashes just after a start loses the rest until it runs again. So does one that has lost both its
folders, has something to announce, and stops again before it is `fresh`. Long-lived graceful restart would keep them, but hangs BIRD 2.0.12.
`BirdIT.aRouteOutlivesOneSessionButNotTheNext`.

**A network is put in the config while both folders are lost.** BIRD keeps routes strictly inside it until the node is `fresh`, or you `allow add` it.
BGP withdraws a route by its name, or all at once, and BIRD does not tell a neighbour its own routes. The node could free the network only by dropping every true block.
`EnforcerTest.whatLiesInsideItStaysUntilTheNodeHasCaughtUp`.

**A whole machine is put back by over a lease.** Its list is empty until the node is `fresh`. Its files and clock are those of a node that was down
for that long, whose blocks have ended. `EnforcerTest.aListIsEmptiedAfterAnOutageOfOverALease`.

**Both folders and the list are lost, and the node is not `fresh` in 10 s.** It looks like a new node that is cut off, which must enforce its own sensor's blocks. So a program
that watches a list with no `reload` gets a partial one. After an `allow add`, so does `reload`: only a new list can free the network.
`CidrListTest.aLostListIsWrittenInPartOnlyIfTheNodeHasNotCaughtUpInTenSeconds`.

**A list's own disk hangs.** It keeps an allowed network, and the status says so. The file is the device, and only a write to that disk changes it.
`CidrListTest.onADiskThatHangsALineStaysAndTheListSaysSo`.

**SIGTERM while the JVM itself starts** ends a node with 143, not 0. No program can handle a signal before its first line runs. Nothing has been opened
by then, and the service counts it as a clean stop. `StopDuringStartIT.butWhileTheJvmStartsItDiesOfTheSignal`.
