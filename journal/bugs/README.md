# Bugs

These are of the first two cores, and "open" in a title means at that time. [What became of them](../old-bugs-on-the-third-core.md) is listed apart.

One file for each: how it showed, its cause, the fix, its test and its cost. Those that are open today are in [the known issues](../../docs/known-issues.md).
[What the fixes cost](../cost-of-the-fixes.md) is summed up apart.
Attempts to break the fixes, and reviews of changed tests: [logs](../review-logs.md), [notices and the lane](../review-steering.md), [held-back verdicts](../review-held-back.md), [the time and the edges](../review-time-and-edges.md), [the fixes that those led to](../review-second-fixes.md), [older fixes](../review-older-fixes.md), [the recount](../review-recount.md), [the fixes after those](../review-third-fixes.md), [the latest of the logs](../review-third-log-fixes.md), [the last changed tests](../review-last-tests.md).

- [Scaled seed 1509: nodes were apart for 10 s after a cut had healed](1509-late-lift-after-two-cuts.md)
- [A1: a node that started on slow links never came up](a1-start-on-slow-links.md)
- [The count of drafts overflowed after 650 days](attempts-overflow.md)
- [B1: a mesh that is short of CPU](b1-short-of-cpu.md)
- [B2: watched reads made blocks late on full cores](b2-watched-reads-made-blocks-late.md)
- [C1: pages beyond a log's end altered or hid its entries](c1-pages-beyond-the-end.md)
- [C2: a captured seat rewrote its archived history](c2-archived-history-rewritten.md)
- [C3: a read believed a forker over all its witnesses](c3-read-believed-the-author.md)
- [C4: a read ended short with a 200](c4-short-reads.md)
- [C6: an entry lost while disks were replaced one at a time](c6-keepers-lose-copies.md)
- [C7: a page that was gone stopped all keyed requests](c7-keyed-requests-stuck.md)
- [C8: archiving spoiled the count of copies](c8-archiving-spoiled-the-count.md)
- [CA3: after a late roster, one liar had a true lift withdrawn](ca3-a-true-lift-refused.md)
- [CA4, CA5: seats that had been away had a true block withdrawn. Fixed in part](ca4-denied-by-those-who-were-away.md)
- [D1: liars kept every restarted node from tallying](d1-stalled-catch-up.md)
- [D2: one node on an old roster let liars block anything everywhere](d2-one-misled-node.md)
- [D3: notices and the lane counted seats, not credibility](d3-heads-not-credibility.md)
- [D4: discredited liars kept their weight at the edge](d4-old-weights-at-the-edge.md)
- [D6: liars alone put every block off by over 10 s](d6-review-backlog.md)
- [D7: one liar had its votes counted at one node alone](d7-vote-at-one-node.md)
- [D8: after two outages in a row, nodes were fresh on each other's word](d8-two-outages.md)
- [D9 = A5 = L10: liars kept both sides of a cut fresh](d9-both-sides-fresh.md)
- [TL2: a lift that waited for absent seats was forgotten](tl2-a-forgotten-lift.md)
- [DA1: a rescoring sank an honest seat for a mistake that had been excused](da1-the-edge-of-a-rescoring.md)
- [DA2: a rescoring brings back only a part of a fall (open)](da2-a-rescoring-takes-no-debts.md)
- [D10: over 174 agreements at once did not finish at 3,000 seats](d10-many-agreements.md)
- [D11: a renewal that one node alone had found kept it from lifting](d11-lone-renewal.md)
- [D12: a guest blocked alone, for good](d12-lone-guest.md)
- [D13: repair stuck for good on a forked log](d13-repair-stuck-on-a-fork.md)
- [D14: a machine that woke from a suspend said `fresh`](d14-suspended-machine.md)
- [D15: a hold ended 20 minutes after support was 23%](d15-renewal-by-weights.md)
- [D16: with 5 seats one could block anything, and nothing warned of it](d16-five-seats.md)
- [E1: two wrong clocks and three liars took a starting mesh a year ahead](e1-few-clocks-at-a-start.md)
- [E2: when most machines were frozen, the others could not write](e2-most-machines-frozen.md)
- [E3: a local block from before the node knew the time lasted a year, or not at all](e3-local-block-by-a-wrong-clock.md)
- [E4: commas in a user name made a sensor accuse another address](e4-commas-shift-the-cells.md)
- [E5: a volume that could not be opened read as empty](e5-a-volume-that-cannot-be-opened.md)
- [E6: a hung enforcer showed nowhere](e6-a-hung-enforcer.md)
- [E7: the old version ran on the new one's disk](e7-going-back-a-version.md)
- [E8: a connected node stayed stale though it lacked none of its verdicts](e8-stale-with-all-its-verdicts.md)
- [E9: a keeper's receipt did not wait for its list](e9-a-receipt-before-its-list.md)
- [E10: dated files that shared a state were read twice](e10-dated-files-read-twice.md)
- [F1: liars put blocks off after a cut in which nobody could tally. Open for lifts](f1-a-log-seconded-after-a-cut.md)
- [F2: a liar's stalled log used up the wait for an honest one](f2-a-stalled-log-spent-the-budget.md)
- [F3: `allow add` hung with the disk](f3-allow-on-a-hung-disk.md)
- [F4: a disk said that it was well while a volume could not be opened](f4-two-volumes-that-cannot-be-opened.md)
- [F5: a rotated file was skipped after a bookmark at its header](f5-a-bookmark-at-a-header.md)
- [F6: a node that is cut off ends a hold early. Open](f6-a-hold-ends-early-in-a-cut.md)
- [Five of seven seats cannot write after all have crashed. Any fix loses entries, or more availability](five-of-seven.md)
- [G1: a thief's shorter branch passed for the log](g1-a-shorter-branch.md)
- [G2: a node whose clock was ahead was fresh without its local blocks](g2-a-clock-ahead-at-a-start.md)
- [G3: a lift from a time that the mesh went back from ended a later block. Partly open](g3-a-lift-from-a-time-that-has-come.md)
- [TW3: after a set-back, a restart of most nodes threw the mesh forward again](tw3-thrown-forward-again.md)
- [G4: a set-back let a thief's page be settled](g4-a-set-back-settled-a-forgery.md)
- [G5: a late line had a rotated file read twice](g5-a-late-line-in-a-rotated-file.md)
- [The group `repmesh` could read the full token](group-reads-tokens.md)
- [One guest could cut off the other guests of its seat](guests-share-a-ration.md)
- [H1: liars lifted a block on answers that a restart had erased](h1-forgotten-answers.md)
- [H2: a seat was quiet while holders' answers still counted for it](h2-spoken-for-and-quiet.md)
- [H3: one node that heard the clears first let liars lift a block everywhere](h3-clears-heard-first.md)
- [H4: holders answered for a log whose bucket was empty](h4-empty-bucket.md)
- [H5: liars alone could make every seat answer for every block](h5-forkers-counted-twice.md)
- [H6: fresh without a block whose accusers all died untold](h6-fresh-without-the-last-seconds.md)
- [H7: contests used up honest quotas](h7-contests-use-up-quotas.md)
- [H8: witnesses that could not write let liars lift a block](h8-answers-without-names.md)
- [H9: liars alone kept a lift from every node](h9-a-witness-that-never-answers.md)
- [H10: liars hold up a lift, and every node is stale. Fixed in part](h10-liars-hold-up-a-lift.md)
- [H11: a wait outlived the lag that had stretched it](h11-a-wait-outlived-its-lag.md)
- [I1: a guest that few saw start acknowledged entry 1 twice](i1-a-guest-that-few-saw-start.md)
- [I2: a holder with an old data folder and no record told of no loss](i2-an-old-folder-and-no-record.md)
- [I3: one dead seat and one lost disk stop the others from writing. Fixed in part](i3-one-dead-and-one-wiped.md)
- [I4: liars keep a mesh stale after its new seats started late. Open](i4-stale-after-a-late-growth.md)
- [J1: liars' own pages kept every node stale after a recount](j1-hidden-pages-held-up-a-recount.md)
- [J2: slanderers who answered first kept a node from catching up](j2-slanderers-who-answer-first.md)
- [J3: absent liars hold up a recount's lift, and every node is stale. Fixed in part](j3-absent-liars-hold-up-a-recount.md)
- [J4: liars topped up a clear at nodes that were cut off for seconds](j4-a-top-up-after-a-short-cut.md)
- [J5: after a restart of all, lying witnesses lifted a block again. Fixed in part](j5-a-header-that-all-forgot.md)
- [K1: a second entry 1 after a lost disk](k1-second-entry-one.md)
- [K2 (L4): liars handed a wiped witness a forker's other branch](k2-wiped-witness-took-a-branch.md)
- [K3: a gap in a mesh of 3](k3-gap-in-a-mesh-of-three.md)
- [K4: a retry was logged twice after an hour's outage](k4-retry-after-an-hour-down.md)
- [L5: entries that nobody stores made a liar's log unreadable](l5-entries-that-nobody-stores.md)
- [L6: three honest copies hold only at odds in a large mesh](l6-keepers-that-are-captured.md)
- [L8: late after a stall, or after a start with little CPU](l8-late-after-a-stall-or-a-start.md)
- [L9: a block waits for a dead seat's bucket of excerpts](l9-empty-buckets.md)
- [L11: nodes that stay apart](l11-nodes-that-stay-apart.md)
- [L11-restarts: late notices split a mesh whose nodes have restarted](l11-restarts.md)
- [L12: blocks that too few nodes hold. Open](l12-blocks-that-few-hold.md)
- [L16: a node that was cut off with three liars took their word](l16-steered-in-a-minority.md)
- [L17: lies that cost nothing, and bait that sinks honest seats](l17-lies-that-cost-nothing.md)
- [L18: a node that started while cut off gave no decision for 30 s, and no pooled block](l18-start-while-cut-off.md)
- [L19: the promises are not shown at 3,000 real nodes. Not tried](l19-not-shown-at-scale.md)
- [L20: an attack that few sites see is not blocked everywhere. Open](l20-attacks-that-few-see.md)
- [LA1: nodes that gave up a tentative time lost their local blocks](la1-local-blocks-after-a-tentative-time.md)
- [LA2: one new key made two lost disks count as a restore](la2-a-new-key-made-a-restore.md)
- [LA3: a key's word that the time went back counts only once. Open](la3-a-word-that-was-used-up.md)
- [A node that had only the lane went stale in a flood, if answers were slow](lane-flood.md)
- [A restarted node was fresh with a lone saved block, if its peers answered late](late-answers-at-a-start.md)
- [The lift that a replay once reported. Not reproduced](lift-in-a-replay.md)
- [M1: a thief's set-back made an acknowledged entry unreadable](m1-a-set-back-unchecked-true-pages.md)
- [M2: a liar's invitations kept polls of all seats going for ever](m2-invitations-that-kept-polls-going.md)
- [M3: liars whose clocks wander kept a mesh from starting](m3-liars-whose-clocks-wander.md)
- [M4: one misled seat made a guest's id a 503 everywhere](m4-one-seat-that-notes-a-second-number.md)
- [N1, N4: expired verdicts were weighed by the present](n1-expired-verdicts-gained-weight.md)
- [N2: a verdict that waited in a draft was acknowledged, and never counted](n2-a-draft-that-waited.md)
- [N3: a crash of all undid a liar's fall](n3-a-fall-lost-in-a-crash.md)
- [N5: a recovered confirmation stopped all verdicts at a stale node. Fixed in part](n5-a-recovered-confirmation.md)
- [N6: a renewal was lost if the scale fell before it was tallied](n6-a-renewal-lost-to-a-fall.md)
- [N7: all nodes said `stale` when a roster came late. Fixed in part](n7-stale-at-a-late-roster.md)
- [N8: nodes that alone had counted a renewal kept the block](n8-holders-withdrew-in-turn.md)
- [O1: a guest that was given a seat lost its log](o1-a-guest-is-given-a-seat.md)
- [OA1: a holder with a new key let a snapshot fork](oa1-a-holder-with-a-new-key.md)
- [O2, T4: a restart ended local blocks](o2-local-blocks-after-a-restart.md)
- [O3: a rotation by copying and emptying counted records twice](o3-copying-and-emptying-counted-twice.md)
- [O4: a rotation forgot the header](o4-a-rotation-forgot-the-header.md)
- [Z1: an allowed network was blocked again at a start](z1-an-allowed-stray.md)
- [Z5: an edit of the node's table behind a large one went unnoticed](z5-an-edit-behind-a-large-one.md)
- [TF1: a retired holder let a snapshot fork](tf1-a-retired-holder.md)
- [OA2: after a lost disk the list had only 1,000 of its blocks](oa2-a-slice-of-the-list.md)
- [OA4: a neighbour's name stopped the sensor](oa4-a-name-that-stopped-the-sensor.md)
- [OA5: rotated files were skipped with no note](oa5-files-skipped-with-no-note.md)
- [OA6: a restarted sensor held back stronger evidence](oa6-stronger-evidence-held-back.md)
- [OA7: a crash just after a start flushes BIRD. Open](oa7-a-crash-as-the-session-begins.md)
- [EA1: after a long outage a restart emptied the list](ea1-a-restart-after-a-long-outage.md)
- [EA2: a backup of the log was read as well as the log](ea2-a-backup-read-as-well.md)
- [EA3: rotated files with other kinds of names were still skipped](ea3-more-kinds-of-names.md)
- [EA4: the rest of a line accused an innocent when the rotated file was gone](ea4-the-rest-of-a-lost-line.md)
- [TF2: the sensor joined halves of two different lines](tf2-halves-of-two-lines.md)
- [O5: loading a saved ruleset went unnoticed](o5-a-saved-ruleset-loaded-again.md)
- [O6: after a lost disk, `allow add` freed nothing](o6-allow-after-a-lost-disk.md)
- [O7: `why` forgot retired accusers](o7-why-forgot-retired-accusers.md)
- [O8: a local block stayed in the firewall after it had ended](o8-local-block-ends-late.md)
- [O9: one cell blinded a flows sensor](o9-a-cell-taken-for-a-header.md)
- [O10: saved weak verdicts paused a followed log](o10-weak-verdicts-after-a-restart.md)
- [O11: a file between two rotations was skipped](o11-a-file-skipped-between-rotations.md)
- [O12: `allow add` was refused on a full disk](o12-allow-on-a-full-disk.md)
- [O13: a bouncer missed a lift](o13-a-bouncer-missed-a-lift.md)
- [Q1: a bouncer missed changes after a pause of the node](q1-requests-that-were-given-up.md)
- [Q2 = U3: an old copy of the data folder flushed the firewall](q2-an-old-copy-flushed-the-firewall.md)
- [Q3: bouncers never heard of a change that a hung disk held up](q3-a-ban-dated-before-a-hang.md)
- [Q4: the sensor took half a line for a whole one](q4-half-a-line.md)
- [Q5: a restarted sensor never renewed its verdict](q5-no-renewal-after-a-restart.md)
- [Q6: after a lost disk the list was empty](q6-an-empty-list-after-a-lost-disk.md)
- [Q7: `log --json` printed broken JSON when a read failed](q7-broken-json-from-log.md)
- [Q8: one period with no records hid all later rotated files](q8-a-quiet-rotation.md)
- [Q9: just after a start, a banned address had no ban](q9-no-ban-just-after-a-start.md)
- [Q10: a lost disk and then a restart flushed BIRD](q10-bird-after-a-wipe-and-a-restart.md)
- [Z2: with no saved time, a restarted sensor still never renewed](z2-no-renewal-without-the-saved-times.md)
- [Z3: the rest of a line that a rotation cut accused an innocent prefix](z3-a-line-cut-by-a-rotation.md)
- [Z4: rotated files in a second folder were skipped](z4-rotated-files-in-two-folders.md)
- [O14: leaving shadow mode dropped what was only watched](o14-leaving-shadow-mode.md)
- [O15: a compressed file was logged twice](o15-a-compressed-file-read-twice.md)
- [O16: `repmesh log` did not know a former guest](o16-the-log-of-a-former-guest.md)
- [O17: a retired node said that it takes verdicts](o17-a-retired-node-said-writable.md)
- [Clients could use up a node's file descriptors](out-of-file-descriptors.md)
- [P1: a true page bore out a forged one across archived pages](p1-forgery-across-the-archive.md)
- [P2: new witnesses vouched for a forker's other branch](p2-new-witnesses-vouched.md)
- [P3: liars stopped the reads of an honest log by saying that they had archived it](p3-liars-say-archived.md)
- [P4: witnesses that had missed a page outvoted those that held it](p4-witnesses-that-missed-a-page.md)
- [P5: news that had leapt a gap passed for a check of the pages before it](p5-news-that-leaps-a-gap.md)
- [PA1: a late roster during a lift split the nodes. Fixed in part](pa1-a-late-roster-during-a-lift.md)
- [PA2: the smaller side of a bridged cut turned fresh on the larger side's word](pa2-fresh-on-the-larger-sides-word.md)
- [Pages far apart cost a file each](pages-far-apart.md)
- [Papers could outgrow a frame, and then reached nobody](papers-outgrow-a-frame.md)
- [R1, R2: one liar kept a recount going for good, and busy holders ended it too soon](r1-a-recount-without-end.md)
- [R3: a node took itself to have counted a time that it had not](r3-counted-without-counting.md)
- [R4: liars picked the pages of a recount](r4-pages-that-liars-hid.md)
- [R5: a block that was lifted a year ahead came back, for a year](r5-decisions-from-ahead.md)
- [A read token could have a node ask every seat without end](reads-ask-every-seat.md)
- [R6: a recount keeps a large mesh stale for up to an hour. Open above 300 seats](r6-what-a-recount-costs.md)
- [S1: a guest's key stopped every acknowledgement](s1-key-updates.md)
- [S2: a client with no token froze the API](s2-stranger-freezes-api.md)
- [S3 (also C5, D5): most clocks ahead for seconds stopped the mesh](s3-clocks-that-step.md)
- [S3b: a seat with stamps in the future could not write](s3b-stamps-in-the-future.md)
- [S4: a read token killed the node](s4-read-token-kills-node.md)
- [S5: a read token silenced the sensor and failed `/healthz`](s5-read-token-silences-sensor.md)
- [S6: someone with no key made a node stale](s6-hello-in-tiny-records.md)
- [S7: a hung disk looked healthy](s7-hung-disk.md)
- [S8: `verify` passed what a proof's maker had made up](s8-verify-trusts-its-maker.md)
- [Scaled seed 700456: `repaired` without a page](seed-700456-repaired-too-soon.md)
- [Slow holders of a read token shut the sensor out of events](slow-readers-of-events.md)
- [S37: a later verdict undid a block that one node had made](s37-a-later-verdict-undid-a-block.md)
- [T1, A2, L14: liars lifted a block by topping up old clears](t1-topped-up-clears.md)
- [T2, A3: fresh while a lift was up to 24 s late](t2-fresh-while-a-lift-waits.md)
- [T3: a lift was missed for the whole hold](t3-rounded-ages.md)
- [T5, A4: fresh while a block was 12 s late](t5-fresh-while-a-block-waits.md)
- [T6, L13: a hold ended early after a long outage](t6-hold-ends-early.md)
- [Tiny TLS records were charged to no ration](tiny-tls-records.md)
- [A power cut could spoil the list of kept pages](torn-list-of-kept-pages.md)
- [V2, V3: healthy nodes turn stale for some seconds](v2-healthy-nodes-turn-stale.md)
- [V6: a verdict got 503 at a node that could write](v6-verdict-withdrawn-with-a-confirmation.md)
- [V7: a retry was logged twice after archiving and a restart](v7-archived-keys.md)
- [V8: new seats were fresh on each other's word](v8-new-seats-fresh-on-their-own-word.md)
- [V9: a stack trace on SIGTERM](v9-stack-trace-at-a-stop.md)
- [TW1: an upgrade voided all live verdicts of a mesh that had once set its logs back](tw1-an-upgrade-voided-verdicts.md)
- [TW2: a late roster that replaced a seat made a quorum of expired verdicts](tw2-a-late-swap-of-seats.md)
- [U1, U5: after archiving, new seats and restored backups left `short_of_copies` on](u1-new-seats-after-archiving.md)
- [U2: going back to a build with the same disk version stopped every log](u2-going-back-within-a-version.md)
- [V12: a lift waited for seats that had just joined](v12-a-lift-as-seats-join.md)
- [V13: a rebuilt founder stayed fresh after it had withdrawn true blocks](v13-fresh-after-a-withdrawal.md)
- [V14: a node that was stale for its decisions read no log to its end](v14-reads-at-a-stale-node.md)
- [V15: all nodes were stale for 4 s when one was paused. Open](v15-all-stale-after-one-pause.md)
- [V16: nodes were fresh without a block whose last verdict was on an island. Open](v16-a-verdict-on-an-island.md)
- [V17: a lift just after a short cut made connected nodes stale](v17-stale-for-a-lift-after-a-short-cut.md)
- [V18: a true lift waited for absent seats. Fixed in part](v18-a-true-lift-waits-for-absent-seats.md)
- [V18b: a block that came after the recount hid its withheld lift](v18b-a-block-after-the-recount.md)
- [V19: SIGTERM during a start exited with 143](v19-sigterm-during-a-start.md)
- [W1: a withdrawn lift uncovered a block that liars had made up](w1-block-under-a-lift.md)
- [W2: seats with 8% of all credibility kept every restarted node from tallying](w2-heads-by-the-head.md)
- [W3: liars make a lone block last, by having a second node take it](w3-copied-lone-block.md)
- [W4: in an outage, what a liar's unshared vote decided was never withdrawn](w4-lone-vote-in-an-outage.md)
- [W5: an inherited block could neither spread nor be withdrawn](w5-stranded-inheritance.md)
- [W6: liars and one new seat had a true block withdrawn everywhere](w6-true-block-refused.md)
- [W7: old votes that had been confirmed were scored as wrong](w7-right-votes-scored-wrong.md)
- [W8: liars ended an inherited block by vouching for an expired date](w8-dated-back-by-liars.md)
- [X1: a stale node called its evidence whole](x1-stale-but-not-partial.md)
- [X2: a node that was late to see that nobody writes lost the excerpts of the dead](x2-early-excerpts.md)
- [X3: the rig's throttle let its node overrun](x3-throttle-overrun.md)
- [X4: three scaled seeds failed](x4-scaled-seeds.md)
- [X5: the rig sealed a simulated seat's pages out of order](x5-rig-sealed-out-of-order.md)
- [X6: a node that was out of touch never warned that its log had too few copies](x6-no-warning-out-of-touch.md)
- [Y1: an acknowledged quorum expired untallied](y1-expired-untallied.md)
- [Y2: after two outages in a row, connected nodes lacked the blocks of the first](y2-too-few-holders.md)
- [Y3: as a bridged cut ended, nodes were fresh a moment too soon](y3-fresh-as-a-bridge-ends.md)
- [Y4: a confirmation that was refused as never logged appeared after all](y4-retry-in-a-doubt.md)
- [Y5: a node that had just started was fresh with a lift over 10 s late](y5-room-taken-twice.md)
- [Y6: a node that could not send gave up on honest logs, and said fresh](y6-pulls-that-never-got-out.md)
