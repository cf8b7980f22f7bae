# The threat model

A mesh that blocks prefixes across a carrier is a weapon for whoever can steer it. This page says who
is assumed to try, what stops them, and what does not. [The promises](promises.md) say how each
defence was tested. There has been no outside audit.

## What is protected

1. **The innocent:** no block without a quorum.
2. **The blocks:** an attacker cannot prevent, delay or lift one.
3. **The record:** who said what cannot be lost, altered or denied.
4. **The customers' traffic:** it never leaves a node.

## What is trusted

| assumption | if it fails |
|---|---|
| Liars hold under 20% of the seats that count, and under 20% of those listed; or, for blocks and lifts, under 20% of all credibility. In a mesh of 5 seats or fewer, that means none | They can block or clear anything. Only the allowlist and the enforcers' caps remain |
| Fewer enrolment keys are stolen than a roster needs | The thief can retire every seat and add its own. The keys cannot be changed: found a new mesh |
| The seats are not all open to one attack | One stolen deployment key, one poisoned package or one bad IDS rule is a quorum. The mesh cannot see that |
| A node's own machine is sound | That node is one of the liars |
| A disk keeps what it has synced, and [few are lost at once](model.md) | An acknowledged verdict may be lost, or an honest log forked |
| A node that starts from an old `roster_file` without its copy of the newest, or with its clock set back to before seats joined, reaches an honest seat of that older roster | Captured seats of the older roster can steer that one node, until it does. It then [withdraws](decisions.md#when-the-roster-changes) what they made it decide, and no other node takes that from it, unless most honest seats were steered with it. Rebuild machines with the newest `roster_file` |
| Ed25519, SHA-256 and TLS 1.3 hold | Everything |

[Clocks](#clocks), the network, DNS, witnesses and relays are not trusted.

## Clocks

A fleet shares its time servers, so all its clocks can be wrong at once. Running nodes therefore keep the mesh's time by their uptimes, and a node that starts
takes it from them. The clocks only slew it, by a thousandth at most: 3.6 s an hour. `mesh_time` in the status shows it.

| what happens | what follows |
|---|---|
| Clocks step, either way, while the mesh runs | Nothing, but a warning. A step ahead looks like a suspension, so that node is `stale` and holds its pages for one round trip |
| A machine was suspended | It is `stale` from its first answer, and catches up as after a pause. If its clock stood still too, it finds out from its next probes |
| All nodes start on clocks that are behind | The time goes on from their newest stamps. Blocks last longer by the time for which all were down |
| Those who start first disagree by over a minute | They take no time that is ahead unless most clocks of the whole mesh have reached it. They wait for more seats |
| The seats that are still down could overturn the time | Those who start first wait 10 s for them, and after a short outage may catch up meanwhile. [After that](../bugs/e1-few-clocks-at-a-start.md) they go by their own clocks |
| All start, and most clocks are ahead of the rest, but outnumber them by no more than can be liars | The mesh takes the earlier time. If that is the wrong one, blocks last longer by the time for which all were down |
| All start, a quarter or more on wrong clocks, and liars name other times to each node or in each answer | The mesh starts within the range of the honest clocks. Liars can [hold its nodes to two such times for some seconds](../bugs/m3-liars-whose-clocks-wander.md) |
| Most machines are frozen, and cannot tell for how long | The time goes on from where they stopped. The others [go back to it](../bugs/e2-most-machines-frozen.md), and are `stale` until they have caught up |
| All nodes start on clocks that are ahead | No node can tell that from a long outage, so blocks end as they would have. The mesh works, but its time stays ahead, since it goes on from the stamps |
| A seat returns with stamps that the mesh has not reached | It waits for up to a minute. Beyond that it [sets its log back](../bugs/s3b-stamps-in-the-future.md), which a key can do once. No entry is lost. If it lacks those pages, it tells the mesh that the time went back, and waits for their holders |

While the mesh's time is off, so are the times that it shows, and a roster's times must be given in it. To step it forward, stop all nodes and start them on right clocks.

## Captured seats

The attacker picks any seats under 20%, has their keys, and runs any code on them.

| it tries to | what stops it | what is left |
|---|---|---|
| block an innocent prefix, or lift a block | No seat weighs over 1, and the bar is 20% of the seats, not of the weight. Notices and answers in the lane weigh what their senders do | It can tip a prefix that honest seats have nearly blocked or cleared |
| put a prefix on `watch` | Nothing: three sites are enough | Sensors look again, and block it locally at 0.8 where they would need 0.95. Do not enforce `watch` |
| multiply itself | Only the roster makes a seat. Guests weigh nothing | |
| take over another seat's guest, by inviting its key too | A key stays with the invitation that a node saw first | A node that hears of that guest from the liar first will not link to it. Give the guest a new key |
| get an honest seat retired, by giving its name to a guest that then forks | A guest with a seat's name is shown as `guest-of-SPONSOR` | Names that only look alike. Go by the id |
| raise its credibility, or sink another's | The harshest and the kindest 20% of opinions are dropped. Under 20% of the seats can be under full credibility at a time | Bait can sink that many honest sensors, which makes blocks harder. Baiting more [hides the liars among them](credibility.md#limits), and raises an alert |
| keep honest verdicts untold, by lying to its cell | A reporter counts [heads](telling.md), and takes a cellmate that it cannot hear for an accuser. So a lie can only get more told | Traffic: where liars are 12% of a cell, it tells all its cold verdicts |
| lift a block, by saying as witnesses that dead accusers have left nothing untold | A node [reads the pages itself](telling.md#answering-clears) if the lift hangs on them | By hiding pages it can [hold up a lift](../bugs/h10-liars-hold-up-a-lift.md) that it could have outdone by accusing |
| forge or alter a verdict | Pages are signed and chained | |
| tell nodes different things | Two pages at one position, or two in a row that do not chain, are a proof, which spreads and takes the key's weight. Every whole page is compared with the news and with the pages stored beside it | [Some seconds](decisions.md#limits) of disagreement. Nodes can hold different old pages of a liar, if none of them can chain its page to the news. A read that is not local compares the holders' copies, and so proves the fork. So does a local one, of pages that its disk has on another's word |
| withhold or delay news, as a witness | Nodes compare heads with private partners, and pull | A little time |
| claim pages that it does not have, or make up history | Pages are fetched at full speed only if more claim them than can be liars, or most of the log's witnesses | It can keep a starting node from saying `repaired` for an hour, and count as a copy. Above 80 seats, a lying author with most of its witnesses can have the others fetch, once and at [repair's speed](../details/node.md#repair), all that it was allowed to write since the mesh began. In an old mesh that is more than a disk holds |
| say that it stored a page, and drop it | An acknowledgement needs [more receipts than can be liars'](../three-copies.md), in all or within a private sample. Copies are spot-checked and repaired | Above about 120 seats, odds of 2 in ten billion for each roster, or capturing a log's keepers after seeing who they are |
| mislead a node that is catching up, or is behind | It takes a block or a lift only from [more of its sample than can be liars](decisions.md#the-decision-lane), and credibility only as their median | In a large mesh, the odds in the next row |
| be more of a private sample than it allows for | Odds of 4 in ten billion for each draw of the sample for decisions, heads and credibility, over all the sizes that it may take, and 2 for the keepers. Both follow from the node's key and the seats, so a restart is no new draw, and does not shake off liars who have found themselves in it | For both together, under 1 in 1,000 a year for 3,000 nodes, at up to 450 rosters (arithmetic). More rosters than that break the bound, and nothing stops them. That assumes captures which are not aimed at a sample: a member knows that it is one. The sample for the time and for being in touch is drawn anew, up to once a second, while most of it is silent, so a long outage adds to its odds |
| keep a node `fresh` that lacks a block, by saying that nothing is new | More members than can be liars must be current, and have nothing that it lacks | |
| stall a node that is catching up, with a log that nobody can serve | A catch-up has one budget for as few logs as can be liars': 8 s without a page, or 24 s in all. Then it goes on without them | That time. Until the gap has aged out, it takes blocks that rest on that log from its peers |
| flood | Each seat has an allowance and a [quota](../packed-evidence.md#the-quota), and each peer a ration | CPU, memory up to its quota, and disks until it is [retired](../../docs/runbook.md#a-captured-sensor). Any node that it sends pages to takes 1.25 times its allowance, since an honest author may choose any seat as a keeper. Its witnesses, and stand-ins that it has used for a minute, take 4 times more if it makes up gaps for them to repair. An entry is up to about 70 bytes |
| make TLS work without sending a frame, as a guest can too | [A link is closed](../bugs/s1-key-updates.md) after a few records that carry no data, and in the middle of a record that is full of key updates. Padding and tiny records are [charged to its ration](../bugs/tiny-tls-records.md) | It can dial again, at the price of a handshake |
| make every seat send a notice, by claiming a quorum at the edge of the threshold | It takes honest votes, since no node answers under 20%, and none at 22%. Notices come out of the allowance | Traffic: 18 to 33 kB at each of 3,000 nodes for each such block (extrapolated). It [looks exactly like an honest claim](../edge-of-the-threshold.md#what-an-agreement-costs), which promise 2 needs answered |
| keep both sides of a cut `fresh`, by talking to both and passing nothing across | A node is fresh only with a [wide majority](decisions.md#fresh-stale-and-partial), which two sides cannot both have | The smaller side is `stale` within 10 s. A side that is wide only with the liars stays fresh without what the other side decides, until the cut ends |
| tip a prefix with a vote that is dated almost a verdict life back | Nothing more than for any vote | The vote is kept, so that confirmations of the next five minutes still judge it |
| replace a captured seat's history, by forking it from before the capture | The fork is proved and the key loses its weight. No node stores a page that contradicts one that it holds, or in place of one that it has archived. Where holders differ, a read or a wiped node takes a branch only from most of the witnesses, and more than can be liars, if the rest are too few to have acknowledged another | Without so many, as always above 80 seats, a node that is no witness answers the read with 503, and the wiped node warns. A read can give the other branch if every honest holder is out of reach and the fork is not known. [More](../bugs/c3-read-believed-the-author.md#what-is-left) |
| seal entries that nobody stores | A read that runs into them is answered 503, since a short answer would pass for the end of the log | Its acknowledged entries are read with a `limit` that ends before the entry which the 503 names. `repmesh log` does that itself, and then exits 1 |
| spy | Nothing | Every seat and guest can read every log, and so learns what each sensor detects |

## A lost disk

No seal leaves a node before it is synced to the folder `last-seal` beside its key. So a node that is wiped, or given an old disk, knows
where its log ends, and writes nothing until it has found that page. That needs no count of liars and no roster. If nobody gives it the page, the seat needs a new key.

A key that comes back without that record writes nothing, since no number of answers proves where its log ends: the holders may
lie, be retired, or be missing from its roster file. Nor does one whose record is shown to be old, by a later page. It takes
a new key, or [an operator's word](../../docs/runbook.md#a-node-that-takes-no-verdicts) for a data folder that is current.

What is left is a record that is old and does not look it, as on **a machine that is put back whole from a snapshot**. Nothing on that machine
differs from a restart. So after every start a node also waits for [enough seats](README.md#their-limits), counted in each roster under
which it may have sealed, and above 16 seats for so many of its witnesses that the others and a liar could not have sealed. It forks only if none of
them knows any page since the snapshot: all those pages were sealed on an island, whose honest members are
[silent, retired or put back too](../lying-witnesses.md). One that was wiped says so, and its answer does not count while any seat is silent, unless [its notes](../bugs/i3-one-dead-and-one-wiped.md#meshes-of-up-to-7) show that it lost no later draft. The same holds for the first start after an upgrade from a version without the record, and for a
false word of an operator about a key that has lost it. **Give a machine that is restored a new key.**

The waiting has a price. Liars who are nearly half of a log's witnesses (over a quarter, if its disk is behind), or over 30% of an earlier roster that counts for it, can keep its author from
writing after a start. Its status names them, and it goes on once they are retired, its disk is vouched for, or it has a new key.

## Others

| who | can | cannot |
|---|---|---|
| An attacker whose traffic is sensed | Spoof an innocent source at many sites, so that honest sensors accuse it. Share a /24 with the innocent. Stay under every sensor's notice | Get an allowlisted network blocked |
| Someone on the network | Cut nodes off, which makes them `stale`. See who talks, and how much. Use up a node's bandwidth or handshakes | Read or change a link, or pose as a seat: links are mutual TLS, pinned to the roster's keys |
| Someone who reaches the API without a token | Load the console's files, the API's description and the health probes. From hundreds of addresses, crowd out new connections over TLS | Read a decision or post anything. Take the connections that are kept for loopback |
| The holder of a read token | Read all decisions and logs, and keep the API busy | Change anything. Take the memory or the connections that verdicts and probes need |
| The holder of a sensor's token, or an exploit in a log that it parses | Speak as that one seat, and so block any prefix on that node (`local`) | Read the key, or change the allowlist |
| The holder of a full token | Also switch off that node's blocking through its allowlist, invite guests, archive its pages, and vouch for its disk | Change the roster without the enrolment keys |
| An exploit in the node | Be that seat. With the nftables enforcer, change the machine's firewall | Write outside the data folder, `newest-roster` and `last-seal`, or run a program that it has written to disk, under [the packaged unit](../../docs/operating.md#the-service) |
| The thief of a data disk | Read the logs | Sign: the key is not in the data folder |

**Spoofing is the cheapest attack.** No weighting can tell honest sensors that were fooled from honest
sensors that are right. [The sensor](../../docs/sensor.md) trusts evidence without a handshake less, but the
defence is the allowlist: put your own networks, the mesh's nodes, your resolvers and your partners on
it before you enforce anything.

## What an operator must do

- Keep the enrolment keys offline, with different people, and read a roster before signing it.
- Keep any one site, team or way of deploying under 20% of the seats, as far as you can.
- Open port 7300 only to the mesh, and 7443 only to its operators.
- Start each enforcer in shadow mode, and give small devices a cap.
- The package is not signed, and holds its own Java runtime and libraries, which the system does not
  update. Move it by a channel that you trust, and build it anew when they have security fixes.
