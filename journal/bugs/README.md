# Bugs

One file for each: how it showed, its cause, the fix, its test and its cost. Those that are open today are in [the known issues](../../README.md#known-issues).
[The third core's](#of-the-third-core) come last.

## Of the first two cores

Here "open" in a title means at that time. [What became of them](../old-bugs-on-the-third-core.md) is listed apart.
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

## Of the third core

<!-- scripts/journal-index writes all that follows. -->

- [503-after-clock-skip](503-after-clock-skip.md)
- [absent-node-unmarks-lift](absent-node-unmarks-lift.md)
- [A failed renewal undid removals](absent-renewal-undoes-drafted-removals.md)
- [A renewal at a cut-off node undid a removal](absent-renewal-undoes-removal.md)
- [accused-inside-a-deny](accused-inside-a-deny.md)
- [added-seats-stale-first-start](added-seats-stale-first-start.md)
- [added-signature-dropped](added-signature-dropped.md)
- [alive-but-broken](alive-but-broken.md)
- [allow-after-deleted-file](allow-after-deleted-file.md)
- [allow-breaks-linked-file](allow-breaks-linked-file.md)
- [allow-empties-capped-device](allow-empties-capped-device.md)
- [allow-overwrites-edit](allow-overwrites-edit.md)
- [allow-remove-loses-owner](allow-remove-loses-owner.md)
- [allowed-hosts-hang-core](allowed-hosts-hang-core.md)
- [A wide allow held up the core for 5 s](allowlist-change-stalls-core.md)
- [A long allowlist held up a new bouncer](allowlist-floods-new-bouncer.md)
- [allowlist-half-line](allowlist-half-line.md)
- [allowlist-lost](allowlist-lost.md)
- [allowlist-vanishes-with-its-disk](allowlist-vanishes-with-its-disk.md)
- [allows-queue-up-after-a-burst: each allow walked every block](allows-queue-up-after-a-burst.md)
- [answers-taken-for-tries](answers-taken-for-tries.md)
- [any-user-reads-the-policy: the files beside the key were open to all](any-user-reads-the-policy.md)
- [archive-forgotten: archived pages passed for lost after all disks were replaced](archive-forgotten.md)
- [archive-in-memory: pages could be moved to a folder that a reboot empties](archive-in-memory.md)
- [archive-makes-read-error-last: a passing read error failed the disk until a restart](archive-makes-read-error-last.md)
- [archive-name-not-synced: after a power cut, `archive read` could miss later damage](archive-name-not-synced.md)
- [archive-read-empty-after-rotate: `archive read` printed nothing for a seat with a new key](archive-read-empty-after-rotate.md)
- [archive-read-hides-loss: `archive read` exited 0 with half an archive](archive-read-hides-loss.md)
- [archive-sync-fails: three ways to archive pages into nowhere](archive-sync-fails.md)
- [archive-takes-held-blocks-proof: archiving took the verdicts of a block that was still held](archive-takes-held-blocks-proof.md)
- [archived-key-never-answers: a retry got 503 for good once its page was archived](archived-key-never-answers.md)
- [archived-keys-stop-writes: with a seat down, a wiped author did not know that its pages were archived](archived-keys-stop-writes.md)
- [archived-start: a lost tail could not be rebuilt once the first pages were archived](archived-start.md)
- [attack-after-a-lift-is-dropped](attack-after-a-lift-is-dropped.md)
- [attack-after-lift-goes-unreported](attack-after-lift-goes-unreported.md)
- [attacks-lapse-first](attacks-lapse-first.md)
- [backdated-claim](backdated-claim.md)
- [backdated-lies](backdated-lies.md)
- [backdated-pause](backdated-pause.md)
- [backlog-gives-up](backlog-gives-up.md)
- [After a cut, a node on a thin link never stored its backlog](backlog-jams-thin-link.md)
- [bare-majority-keeps-lifted-block](bare-majority-keeps-lifted-block.md)
- [behind-scores-nothing](behind-scores-nothing.md)
- [biflow-merged-flags](biflow-merged-flags.md)
- [bird-exceeds-cap](bird-exceeds-cap.md)
- [bird-forgets-longer-routes](bird-forgets-longer-routes.md)
- [bird-ledger-calls-block-a-route](bird-ledger-calls-block-a-route.md)
- [blind-roster-sign: a second signer saw nothing of what it signed](blind-roster-sign.md)
- [blind-sensor-looks-alive](blind-sensor-looks-alive.md)
- [block-with-no-certificate](block-with-no-certificate.md)
- [bouncer-deletes-by-id: ids began anew in each run](bouncer-deletes-by-id.md)
- [bouncer-first-address](bouncer-first-address.md)
- [bouncer-ignores-renewals](bouncer-ignores-renewals.md)
- [bouncer-new-and-deleted](bouncer-new-and-deleted.md)
- [bouncer-repeats-delay-blocks](bouncer-repeats-delay-blocks.md)
- [bouncer-replicas-miss-bans](bouncer-replicas-miss-bans.md)
- [bouncer-without-leases: lifts were forgotten after a lease](bouncer-without-leases.md)
- [bridged-limits](bridged-limits.md)
- [bridged-traffic-passes: a bridge forwards before prerouting](bridged-traffic-passes.md)
- [broad-rule-accuses](broad-rule-accuses.md)
- [burst-hides-all-scans](burst-hides-all-scans.md)
- [burst-outranks-stronger-blocks: a block was evicted for a support that it had long ago](burst-outranks-stronger-blocks.md)
- [burst-repeats-verdicts](burst-repeats-verdicts.md)
- [busy-allowlist-is-not-read: a file that never rested was never read](busy-allowlist-is-not-read.md)
- [busy-seat-ends-quorum-in-a-cut](busy-seat-ends-quorum-in-a-cut.md)
- [busy-server-is-a-guesser](busy-server-is-a-guesser.md)
- [buy-back-weight](buy-back-weight.md)
- [cap-counts-pieces-twice](cap-counts-pieces-twice.md)
- [cap-drops-deny-at-restart](cap-drops-deny-at-restart.md)
- [captured-witnesses-stop-writes](captured-witnesses-stop-writes.md)
- [cdn-accused-by-raw-rule](cdn-accused-by-raw-rule.md)
- [Saving and counting votes made a late mesh later](certificates-cost-twice.md)
- [A change during `roster publish` was voided in silence](change-during-roster-publish.md)
- [check-passes-a-node-that-cannot-start](check-passes-a-node-that-cannot-start.md)
- [claims-have-their-own-sync](claims-have-their-own-sync.md)
- [A burst of blocks jammed thin links for good](claims-jam-thin-links.md)
- [clock-step-mutes-the-sensor](clock-step-mutes-the-sensor.md)
- [clock-step-stops-pooling](clock-step-stops-pooling.md)
- [clocks-ahead](clocks-ahead.md)
- [clocks-minutes-ahead](clocks-minutes-ahead.md)
- [closed-log-disputed](closed-log-disputed.md)
- [closing-revives-lifted-block: a node that had missed a change took its history in two parts](closing-revives-lifted-block.md)
- [cold-search-stalls-core: a search of old days held up the core](cold-search-stalls-core.md)
- [confirmations-dropped](confirmations-dropped.md)
- [One seat's confirmations made every node run out of memory](confirmations-kill-every-node.md)
- [Many confirmed prefixes stalled every node once a minute](confirmations-stall-every-minute.md)
- [console-labels](console-labels.md)
- [console-strikes-live-block](console-strikes-live-block.md)
- [copy-hides-honeypot](copy-hides-honeypot.md)
- [copytruncate](copytruncate.md)
- [count-differs-from-list](count-differs-from-list.md)
- [crash-in-sweep-flushes-blocks](crash-in-sweep-flushes-blocks.md)
- [crashed-bouncer-keeps-bans](crashed-bouncer-keeps-bans.md)
- [customer-suspected-after-restart](customer-suspected-after-restart.md)
- [cut-export-exits-0](cut-export-exits-0.md)
- [cut-vote](cut-vote.md)
- [damaged-marks-silent: a founder that lost only its marks endorsed a forgery](damaged-marks-silent.md)
- [dead-block-awaits-evidence](dead-block-awaits-evidence.md)
- [dead-enforcer-leaves-node-ready: `/readyz` did not ask the enforcers](dead-enforcer-leaves-node-ready.md)
- [A roster could put a seat in a denied network](deny-cuts-seats.md)
- [deny-ends-allow](deny-ends-allow.md)
- [deny-private](deny-private.md)
- [After a partial cut, a busy node gave 503 for up to 14 s](detour-stalls-posts.md)
- [detour-too-late: a node behind one neighbour gave 503s on slow links](detour-too-late.md)
- [detours-run-out](detours-run-out.md)
- [disputed-outage-ends-policy](disputed-outage-ends-policy.md)
- [disputed-outage-hides-watches](disputed-outage-hides-watches.md)
- [double-tagged-frames-pass](double-tagged-frames-pass.md)
- [download-from-high-port](download-from-high-port.md)
- [drafted-lift-misses-waiting-renewals](drafted-lift-misses-waiting-renewals.md)
- [drafted-pause-misses-a-watch](drafted-pause-misses-a-watch.md)
- [A dropped draft set a node's rules](dropped-draft-sets-rules.md)
- [Liars chose which outcomes count](echoed-errors-sink-honest-seat.md)
- [One liar sank a seat by repeating all of a desk's confirmations](echoed-rights-sink-honest-seat.md)
- [emptied-while-running: receipts for pages in a deleted file](emptied-while-running.md)
- [empty-log-has-no-bookmark](empty-log-has-no-bookmark.md)
- [ended-allow-hides-attack](ended-allow-hides-attack.md)
- [entry-format-misdocumented: the manual gave the wrong bytes for an entry](entry-format-misdocumented.md)
- [errors-quote-the-parser](errors-quote-the-parser.md)
- [estimates-differ](estimates-differ.md)
- [eve-flush-is-a-flood](eve-flush-is-a-flood.md)
- [eve-padded-syn](eve-padded-syn.md)
- [eve-proto-006](eve-proto-006.md)
- [events-differ-from-list](events-differ-from-list.md)
- [events-miss-end-of-allow](events-miss-end-of-allow.md)
- [evidence-fills](evidence-fills.md)
- [expanded-lift-never-sent](expanded-lift-never-sent.md)
- [expired-ack: a 200 for a verdict that counted nowhere](expired-ack.md)
- [An expired entry held up the replacement of a key](expired-entry-bars-roster.md)
- [extra-debtor-frees-all](extra-debtor-frees-all.md)
- [far-behind-blocks: a late node began blocks that the mesh had lifted, or skipped them](far-behind-blocks.md)
- [fast-clock-drops-blocks](fast-clock-drops-blocks.md)
- [fast-clock-frees-all-in-a-cut](fast-clock-frees-all-in-a-cut.md)
- [feed-ends-allows-at-rebuilt-node](feed-ends-allows-at-rebuilt-node.md)
- [feed-hangs-in-an-answer](feed-hangs-in-an-answer.md)
- [feed-loses-lines-at-stop](feed-loses-lines-at-stop.md)
- [feed-power-cut-loses-lines](feed-power-cut-loses-lines.md)
- [feed-state-pipe-hangs](feed-state-pipe-hangs.md)
- [feeds-hide-stale](feeds-hide-stale.md)
- [Events and feeds did not mark a block that may be over](feeds-lack-prefix-mark.md)
- [firewall-created-events](firewall-created-events.md)
- [first-confirmer-loses-say](first-confirmer-loses-say.md)
- [first-packet-flags](first-packet-flags.md)
- [first-page-fork: a snapshot from before the first page acknowledged entry 1 again](first-page-fork.md)
- [first-run-drops-neighbour](first-run-drops-neighbour.md)
- [first-witness-punished](first-witness-punished.md)
- [flagless-first-keepalives](flagless-first-keepalives.md)
- [flagless-keepalives](flagless-keepalives.md)
- [flood-split-by-domains](flood-split-by-domains.md)
- [flood](flood.md)
- [After new keys, a flooder kept its weight and made all nodes stale](flooder-after-key-rotation-stales-all.md)
- [floor-by-operators-clock](floor-by-operators-clock.md)
- [flow-sampling](flow-sampling.md)
- [followed-pipe-ends](followed-pipe-ends.md)
- [followed-pipe-keeps-no-outbox](followed-pipe-keeps-no-outbox.md)
- [force-after-expiry-loses-entries](force-after-expiry-loses-entries.md)
- [force-after-expiry-never-ends](force-after-expiry-never-ends.md)
- [force-again-is-refused](force-again-is-refused.md)
- [force-ends-a-waiting-seats-log](force-ends-a-waiting-seats-log.md)
- [force-outruns-a-survivors-blocks](force-outruns-a-survivors-blocks.md)
- [force-shortens-absent-guest, force-overrules-lone-survivor](force-shortens-absent-guest.md)
- [force-with-a-lagging-survivor](force-with-a-lagging-survivor.md)
- [forced-roster-unreadable](forced-roster-unreadable.md)
- [forged-old-mark: a thief with most witnesses forged an old log at the upgrade](forged-old-mark.md)
- [forged-scan-blocks-a-service](forged-scan-blocks-a-service.md)
- [forged-scan](forged-scan.md)
- [forgotten-seal](forgotten-seal.md)
- [forgotten-syncs: a failed disk forgot who waited for it](forgotten-syncs.md)
- [fork-alert-waits-an-hour](fork-alert-waits-an-hour.md)
- [fork-lifts-waiting-renewal](fork-lifts-waiting-renewal.md)
- [fork-loses-a-lift](fork-loses-a-lift.md)
- [fork-stalls-a-forced-roster](fork-stalls-a-forced-roster.md)
- [fresh-before-refill](fresh-before-refill.md)
- [fresh-in-a-late-rig: the judge owed blocks by a stale node's weights](fresh-in-a-late-rig.md)
- [fresh-keeps-cleared-block: new clears waited unseen behind a flood](fresh-keeps-cleared-block.md)
- [fresh-mesh-cannot-read: a fresh mesh could not read what it had acknowledged](fresh-mesh-cannot-read.md)
- [fresh-node-lacks-reblocked](fresh-node-lacks-reblocked.md)
- [fresh-while-core-hangs: the API went by the core's last word](fresh-while-core-hangs.md)
- [fresh-with-old-until](fresh-with-old-until.md)
- [A restarted node was fresh with a removed entry](fresh-with-removed-entry.md)
- [fresh-without-own-blocks](fresh-without-own-blocks.md)
- [full-disk-vote-forgotten](full-disk-vote-forgotten.md)
- [A seat whose key folder had been full voted as complete after a wipe](full-key-folder-then-wipe.md)
- [full-node-dies-at-start](full-node-dies-at-start.md)
- [A policy full of changes refused the allow of everything](full-of-copies-refuses-emergency.md)
- [A full policy refused the runbook's emergency steps](full-policy-bars-emergency.md)
- [With the room for scores full, other seats' right findings were lost](full-room-hides-others-rights.md)
- [With the room for scores full, liars chose what was scored](full-room-scores-only-errors.md)
- [full-table-stops-late-scoring](full-table-stops-late-scoring.md)
- [future-stamp-holds-sweep](future-stamp-holds-sweep.md)
- [Going back did not start](going-back-does-not-start.md)
- [green-while-out-of-reach](green-while-out-of-reach.md)
- [growth-both-sides-fresh: a liar kept two rosters fresh](growth-both-sides-fresh.md)
- [growth-hides-policy](growth-hides-policy.md)
- [A growth in a cut made two meshes](growth-in-a-cut-ends-read.md)
- [growth-makes-forgery-final: a thief led new seats to displace an acknowledged page](growth-makes-forgery-final.md)
- [Nodes refused posts after a growth, and said that they were writable](growth-two-founders-down.md)
- [guessed-rate-doubles-a-stream](guessed-rate-doubles-a-stream.md)
- [guest-log-404-after-wipe: a wiped node denied that a guest's log exists](guest-log-404-after-wipe.md)
- [A captured sponsor took its guest's log away](guest-place-stolen.md)
- [A compressed log cost the next file's first record](gzip-rotation-skips-a-line.md)
- [half-marked-page-bars-repaired: a retired liar kept nodes from saying `repaired`](half-marked-page-bars-repaired.md)
- [half-proven-lift-stalls-mesh](half-proven-lift-stalls-mesh.md)
- [handover-strands-acknowledged](handover-strands-acknowledged.md)
- [heal-blocks-before-its-lift: fresh nodes showed a block that newer clears had outdone](heal-blocks-before-its-lift.md)
- [heal-ends-read-early](heal-ends-read-early.md)
- [heal-enforces-lifted-quorum](heal-enforces-lifted-quorum.md)
- [heal-pauses-older-block](heal-pauses-older-block.md)
- [heal-stops-writes](heal-stops-writes.md)
- [heal-wakes-lifted-traces](heal-wakes-lifted-traces.md)
- [healed-node-enforces-paused-early](healed-node-enforces-paused-early.md)
- [heard-liar-holds-lift](heard-liar-holds-lift.md)
- [heard-page-bars-merge: the upgrade refused an honest node's heads](heard-page-bars-merge.md)
- [hidden-quorum](hidden-quorum.md)
- [history-begins-late](history-begins-late.md)
- [After a cut, nodes fetched the missed claims 28 kB at a time](history-in-small-batches.md)
- [history-of-a-pause](history-of-a-pause.md)
- [honeypot-calls-from-low-port](honeypot-calls-from-low-port.md)
- [honeypot-order-guessed](honeypot-order-guessed.md)
- [honeypot-own-download](honeypot-own-download.md)
- [hung-archive-stops-scrub: a hung archive disk stopped the upkeep of the data folder](hung-archive-stops-scrub.md)
- [idle-hung-disk: a node was ready though its post had timed out on its disk](idle-hung-disk.md)
- [idle-seats-hide-split-quorum](idle-seats-hide-split-quorum.md)
- [immortal-quorums](immortal-quorums.md)
- [import-after-renewal-removes-nothing](import-after-renewal-removes-nothing.md)
- [Two drafted imports left a network denied that both had dropped](import-draft-revives-deny.md)
- [import-half-spreads](import-half-spreads.md)
- [inherited-block-stops-mesh](inherited-block-stops-mesh.md)
- [inherited-quorums-lost](inherited-quorums-lost.md)
- [A confirmed invitation was on one disk only](invitation-on-one-disk.md)
- [ipfix-restart-keeps-rate](ipfix-restart-keeps-rate.md)
- [ipfix-uptime-counts-twice](ipfix-uptime-counts-twice.md)
- [jam-outlasts-its-end](jam-outlasts-its-end.md)
- [journal-rot-unseen: nobody looked for rot in the journal](journal-rot-unseen.md)
- [The benchmark's judge guessed when a node was fresh, and excused it for two minutes](judge-assumes-fresh.md)
- [keeper-not-replaced: a keeper that lost both folders left a log short of a copy](keeper-not-replaced.md)
- [kept-start-hides-flood](kept-start-hides-flood.md)
- [keys-of-archived-pages: a witness waits for request keys that nobody will give](keys-of-archived-pages.md)
- [lapsing-block-is-announced](lapsing-block-is-announced.md)
- [large-import-stops](large-import-stops.md)
- [large-limit-ends-early: a read was cut at 100,000 entries in silence](large-limit-ends-early.md)
- [larger-side-fresh, split-quorum: fresh nodes lacked an acknowledged block](larger-side-fresh.md)
- [last-renewal-lost](last-renewal-lost.md)
- [last-witness-punished](last-witness-punished.md)
- [late-certificate-dropped](late-certificate-dropped.md)
- [A pause at a retirement left a log without an end](late-farewell-bars-log.md)
- [late-logged-verdict-not-local](late-logged-verdict-not-local.md)
- [late-node-drops-local](late-node-drops-local.md)
- [late-page-doubles-retry](late-page-doubles-retry.md)
- [One record before the sampling rate hid a flood](late-rate-hides-flood.md)
- [late-records-repeat-verdicts](late-records-repeat-verdicts.md)
- [A late renewal undid a removal](late-renewal-undoes-removal.md)
- [late-sessions-undo-a-lift](late-sessions-undo-a-lift.md)
- [liar-says-it-slept](liar-says-it-slept.md)
- [liar-splits-a-lift](liar-splits-a-lift.md)
- [Liars and one slow seat slowed the liars' own scoring](liars-lengthen-gap.md)
- [lift-missed-after-outage](lift-missed-after-outage.md)
- [lift-since-mutes-an-unblocked-attack](lift-since-mutes-an-unblocked-attack.md)
- [lift-wakes-old-evidence](lift-wakes-old-evidence.md)
- [lifted-block-returns-in-pause](lifted-block-returns-in-pause.md)
- [lifted-local-returns-at-restart](lifted-local-returns-at-restart.md)
- [lifted-pieces-stay](lifted-pieces-stay.md)
- [limit-becomes-ban](limit-becomes-ban.md)
- [limits-abort-nft-list](limits-abort-nft-list.md)
- [limits-evicted](limits-evicted.md)
- [list-and-bird](list-and-bird.md)
- [A backup of a running node undid a change of the allowlist](live-backup-loses-allow.md)
- [local-after-a-long-sleep: a node was fresh on watermarks from before a suspension](local-after-a-long-sleep.md)
- [local-block-flickers](local-block-flickers.md)
- [local-forgery: a local read gave a forgery at an acknowledged number](local-forgery.md)
- [local-frees-early](local-frees-early.md)
- [local-outlives-clears](local-outlives-clears.md)
- [log-all-ends-early: `log --all` exited 0 with a third of a log](log-all-ends-early.md)
- [log-all-omits-earlier-keys](log-all-omits-earlier-keys.md)
- [A search by name missed what a seat's earlier keys had said](log-prefix-after-rotate.md)
- [log-tail-is-head: `log` showed the first entries in place of the last](log-tail-is-head.md)
- [long-absent-seat-stops-start](long-absent-seat-stops-start.md)
- [long-outage-accuses](long-outage-accuses.md)
- [long-syslog-outage](long-syslog-outage.md)
- [longer-life-revives-local](longer-life-revives-local.md)
- [lookup-misses-changes](lookup-misses-changes.md)
- [lookup-outlives-outage](lookup-outlives-outage.md)
- [lost-disk-hides-policy](lost-disk-hides-policy.md)
- [lost-marks-forgotten: a second start forgot that the marks had been lost](lost-marks-forgotten.md)
- [many-blocks-kill-every-node](many-blocks-kill-every-node.md)
- [many-bridge-ports-pass-all](many-bridge-ports-pass-all.md)
- [many-gaps-are-never-given-up](many-gaps-are-never-given-up.md)
- [many-lifts-late](many-lifts-late.md)
- [many-lifts-make-all-stale: lifts were admitted faster than they could be certified](many-lifts-make-all-stale.md)
- [marked-page-lost: a liar's page and a power cut keep the mesh stale](marked-page-lost.md)
- [merged-flags](merged-flags.md)
- [meter-leaks](meter-leaks.md)
- [missing-field-accuses](missing-field-accuses.md)
- [A flow that moved to another router was not counted for two minutes](moved-flow-waits.md)
- [mtr-is-a-scan](mtr-is-a-scan.md)
- [narrow-detour](narrow-detour.md)
- [Near the end of a small room, single verdicts got 429 for hours](nearly-full-room.md)
- [negative-count-of-ended-blocks](negative-count-of-ended-blocks.md)
- [network-called-allowed](network-called-allowed.md)
- [never-fresh](never-fresh.md)
- [never-repaired](never-repaired.md)
- [new-hold-hides-quorum](new-hold-hides-quorum.md)
- [new-hold-loses-proof: after a new hold, an older block had no accusers](new-hold-loses-proof.md)
- [new-hold-shortens-renewals](new-hold-shortens-renewals.md)
- [new-key-drops-local](new-key-drops-local.md)
- [A new key in another file lost the allowlist](new-key-file-loses-allowlist.md)
- [new-key-forgets-last-lift](new-key-forgets-last-lift.md)
- [A rebuilt seat hid a change of the policy](new-key-hides-policy.md)
- [new-key-on-old-backup-votes](new-key-on-old-backup-votes.md)
- [new-key-revives-retry](new-key-revives-retry.md)
- [An old backup overwrote a newer allowlist](new-key-then-backup-loses-allows.md)
- [new-keys-cannot-write: new keys for most seats wrote nothing while one seat was down](new-keys-cannot-write.md)
- [new-keys-forget-debts](new-keys-forget-debts.md)
- [new-keys-set-time-back](new-keys-set-time-back.md)
- [New keys left the mesh stale while one seat was down](new-keys-with-one-seat-down.md)
- [new-keys-without-the-spool: a fault of the simulator](new-keys-without-the-spool.md)
- [new-life-loses-renewals](new-life-loses-renewals.md)
- [new-life-loses-waiting-lifts](new-life-loses-waiting-lifts.md)
- [new-options-then-kill-posts-twice](new-options-then-kill-posts-twice.md)
- [new-proof-drops-saved-blocks](new-proof-drops-saved-blocks.md)
- [nfdump-double-count](nfdump-double-count.md)
- [nfdump-json-taken-for-repeat](nfdump-json-taken-for-repeat.md)
- [nfdump-mixed-rates](nfdump-mixed-rates.md)
- [nfdump-odd-rate](nfdump-odd-rate.md)
- [nfdump-scaled-counts](nfdump-scaled-counts.md)
- [no-duration-is-an-instant](no-duration-is-an-instant.md)
- [no-start-between-logs](no-start-between-logs.md)
- [no-writes-in-partial-cut: a fresh node with few links could not write](no-writes-in-partial-cut.md)
- [node-going-back-mutes-the-sensor](node-going-back-mutes-the-sensor.md)
- [nodejs-bouncer-lapses: only one bouncer was known to skip renewals](nodejs-bouncer-lapses.md)
- [nodejs-bouncer-skips-ipv6: a bouncer enforced no IPv6 range, and nothing said so](nodejs-bouncer-skips-ipv6.md)
- [note-is-altered](note-is-altered.md)
- [odd-name-stops-archiving: a file's name on the archive disk stopped all archiving](odd-name-stops-archiving.md)
- [offers-expire-unasked](offers-expire-unasked.md)
- [old-allowance: a suspended node signed a page that no holder would take](old-allowance.md)
- [old-attack-shields-smears](old-attack-shields-smears.md)
- [old-backup-ends-reads: a holder that knew itself restored still ended reads](old-backup-ends-reads.md)
- [A restored data folder revived voided entries](old-backup-revives-policy.md)
- [old-blocks-given-up](old-blocks-given-up.md)
- [old-clears-delay-a-report](old-clears-delay-a-report.md)
- [old-flows-dated-now](old-flows-dated-now.md)
- [old-receipt-acknowledges: a 200 counted a disk that was long gone](old-receipt-acknowledges.md)
- [A backup from before the upgrade undid `allow remove`](old-release-backup-revives-allow.md)
- [old-retirements-bar-new-seat: a new seat waited for keys that were retired before it](old-retirements-bar-new-seat.md)
- [old-roster-votes-replayed](old-roster-votes-replayed.md)
- [old-strays-crowd-out-burst](old-strays-crowd-out-burst.md)
- [old-template-after-restart](old-template-after-restart.md)
- [one-accusation-ends-a-block](one-accusation-ends-a-block.md)
- [one-archive-excuses-repair: one archive passed for three copies](one-archive-excuses-repair.md)
- [one-connection-counts-twice](one-connection-counts-twice.md)
- [one-fast-clock-among-reset](one-fast-clock-among-reset.md)
- [In a new mesh, a flooder kept its weight and made all nodes stale](one-flooder-stales-new-mesh.md)
- [one-new-key-ends-read: a new key among cut-off seats ended its old log early](one-new-key-ends-read.md)
- [one-new-record-revives-lifted-evidence](one-new-record-revives-lifted-evidence.md)
- [one-session-is-many-logins](one-session-is-many-logins.md)
- [one-slow-clock-sets-time](one-slow-clock-sets-time.md)
- [one-source-port-hides-attacks](one-source-port-hides-attacks.md)
- [one-way-cut-ends-block](one-way-cut-ends-block.md)
- [open-ports-hide-scan](open-ports-hide-scan.md)
- [order-still-matters](order-still-matters.md)
- [outage-at-high-port](outage-at-high-port.md)
- [outage-drops-neighbours-verdict](outage-drops-neighbours-verdict.md)
- [outage-skips-busy-logs](outage-skips-busy-logs.md)
- [outbox-ignores-new-allow](outbox-ignores-new-allow.md)
- [outcome-counts-twice](outcome-counts-twice.md)
- [outcomes-block-renewal](outcomes-block-renewal.md)
- [outcomes-keep-out-import](outcomes-keep-out-import.md)
- [An attack that outdid older clears took the mark off newer ones](outdone-proof-unmarks-a-lift.md)
- [output-eats-dot-new](output-eats-dot-new.md)
- [A command's output replaced a private key](output-replaces-key.md)
- [over-rate](over-rate.md)
- [overtaken-datagrams](overtaken-datagrams.md)
- [A wiped node got its own log no sooner than all the others](own-log-comes-last.md)
- [padding-erases-saved-history](padding-erases-saved-history.md)
- [page-on-no-disk](page-on-no-disk.md)
- [past-watch-rounds-away: `why --at` missed a watch at exactly 1%](past-watch-rounds-away.md)
- [pause-after-absence](pause-after-absence.md)
- [pause-frees-older-block](pause-frees-older-block.md)
- [pause-hides-a-watch-from-sensors](pause-hides-a-watch-from-sensors.md)
- [pause-posts-old-records](pause-posts-old-records.md)
- [paused-sensor-sees-flood](paused-sensor-sees-flood.md)
- [ping-flood-no-type](ping-flood-no-type.md)
- [ping-monitor-is-a-scan](ping-monitor-is-a-scan.md)
- [piped-verdict-has-no-sources](piped-verdict-has-no-sources.md)
- [policy-allow-flushes-at-start](policy-allow-flushes-at-start.md)
- [policy-allow-forgotten](policy-allow-forgotten.md)
- [A stolen policy key made nodes stale](policy-burst-stale.md)
- [policy-change-returns](policy-change-returns.md)
- [polls-take-no-detour: a node behind one neighbour could not find the end of a log](polls-take-no-detour.md)
- [A proxy that shares one connection hid replicas](pooled-proxy-hides-replicas.md)
- [A proof with another line ending is refused](poor-refusals.md)
- [power-cut-logs-twice](power-cut-logs-twice.md)
- [power-cut-loses-certified-block](power-cut-loses-certified-block.md)
- [power-cut-rewinds-list](power-cut-rewinds-list.md)
- [power-cut-strands-bans](power-cut-strands-bans.md)
- [power-cut-takes-certified-block](power-cut-takes-certified-block.md)
- [power-cut-then-rotation-skips](power-cut-then-rotation-skips.md)
- [Three liars could hide an entry from a search](prefix-search.md)
- [progress-in-every-claim](progress-in-every-claim.md)
- [promoted-blocks-return-late](promoted-blocks-return-late.md)
- [Behind a proxy, renewals let blocked packets pass](proxied-renewals-leak.md)
- [pseudowire-no-control-word](pseudowire-no-control-word.md)
- [pseudowire-private-network](pseudowire-private-network.md)
- [put-back-author-hands-over: a restored author shortened its log for the new roster](put-back-author-hands-over.md)
- [A machine that was put back to before the upgrade never wrote again](put-back-before-upgrade.md)
- [quick-flood-is-one-sample](quick-flood-is-one-sample.md)
- [quorums-of-time-zero](quorums-of-time-zero.md)
- [quorums-push-out-debts](quorums-push-out-debts.md)
- [random-order-scan](random-order-scan.md)
- [rate-of-another-interface](rate-of-another-interface.md)
- [rate-of-another-monitor](rate-of-another-monitor.md)
- [rate-of-another-template](rate-of-another-template.md)
- [rate-outside-its-scope](rate-outside-its-scope.md)
- [read-error-deletes-journal: a passing read error deleted an intact journal](read-error-deletes-journal.md)
- [The allows of a removed key came back](readded-key-allows-return.md)
- [readers-stall-core](readers-stall-core.md)
- [readers-stall-the-core, readers-stop-a-pause, readers-stop-a-lift](readers-stall-the-core.md)
- [ready-but-not-writable](ready-but-not-writable.md)
- [ready-then-503](ready-then-503.md)
- [reboot-in-a-change](reboot-in-a-change.md)
- [reboot-in-a-cut-drops-renewal](reboot-in-a-cut-drops-renewal.md)
- [rebuilt-node-drops-allowed](rebuilt-node-drops-allowed.md)
- [A rebuilt node erased its backup's allows](rebuilt-node-erases-backups-allows.md)
- [The old machine's backup undid a rebuilt node's allowlist](rebuilt-then-backup-loses-allows.md)
- [recalled-quorum-escapes-a-pause](recalled-quorum-escapes-a-pause.md)
- [recalled-vote-takes-any-origin](recalled-vote-takes-any-origin.md)
- [Liars' top-ups filled the heap through the recount](recount-overfills-heap.md)
- [`recover` was taken with nobody in reach](recover-alone-not-refused.md)
- [`recover` did nothing](recover-does-nothing.md)
- [A recovered mesh could not end a read](recovered-mesh-reads-503.md)
- [refill-brings-lifted-block](refill-brings-lifted-block.md)
- [refill-given-up](refill-given-up.md)
- [reflector-port-hides-datagrams](reflector-port-hides-datagrams.md)
- [refused-post-blocks: a post that got 422 made a local block](refused-post-blocks.md)
- [relayed-fresh](relayed-fresh.md)
- [A renewed outcome did not name its first signers](renew-hides-signers.md)
- [A renewal ended entries that the clocks disputed](renewal-ends-disputed-entries.md)
- [A renewal hid what a stolen key had signed](renewal-launders-theft.md)
- [A fork undid a queued renewal, and older clears lifted the block](renewal-lost.md)
- [renewal-opens-a-pause](renewal-opens-a-pause.md)
- [renewal-undoes-removal](renewal-undoes-removal.md)
- [renewals-lost](renewals-lost.md)
- [renewed-policy-has-a-gap](renewed-policy-has-a-gap.md)
- [repair-drops-idempotency-keys: repair kept pages and lost their keys](repair-drops-idempotency-keys.md)
- [A wiped node on a thin link never repaired its disk](repair-floods-thin-link.md)
- [repeated-hour-is-skipped](repeated-hour-is-skipped.md)
- [repeated-on-call-allow](repeated-on-call-allow.md)
- [repeated-renewal-fills-policy](repeated-renewal-fills-policy.md)
- [replaced-holder-backs-forgery: a holder's new key gave a forgery its majority](replaced-holder-backs-forgery.md)
- [Replaced seats took the logs with them](replaced-seats-take-the-logs.md)
- [report-accuses-private](report-accuses-private.md)
- [A flood that changed routers was missed](rerouted-flood-is-hidden.md)
- [resent-syn-counts-twice](resent-syn-counts-twice.md)
- [reset-skips-changes](reset-skips-changes.md)
- [restart-after-rotation-forgets](restart-after-rotation-forgets.md)
- [restart-behind-one-link](restart-behind-one-link.md)
- [restart-behind-two-links](restart-behind-two-links.md)
- [restart-counts-blocks-again](restart-counts-blocks-again.md)
- [restart-drops-neighbours-verdict](restart-drops-neighbours-verdict.md)
- [restart-forgets-a-shown-end](restart-forgets-a-shown-end.md)
- [A restart forgot the farewells of retired seats](restart-forgets-farewells.md)
- [restart-forgets-old-votes](restart-forgets-old-votes.md)
- [restart-forgets-traces](restart-forgets-traces.md)
- [restart-gives-old-until](restart-gives-old-until.md)
- [restart-in-a-cut-drops-blocks](restart-in-a-cut-drops-blocks.md)
- [restart-in-burst-runs-out-of-memory](restart-in-burst-runs-out-of-memory.md)
- [restart-lacks-watches: a restarted node denied watches, and did not say `partial`](restart-lacks-watches.md)
- [restart-sweeps-too-soon](restart-sweeps-too-soon.md)
- [restart-takes-untold-for-told](restart-takes-untold-for-told.md)
- [restart-unmarks-waiting-lift](restart-unmarks-waiting-lift.md)
- [restarted-sensor-undoes-clears](restarted-sensor-undoes-clears.md)
- [restarted-sensor-waits-behind-backlog](restarted-sensor-waits-behind-backlog.md)
- [restated-local-lost: a restated verdict made no local block](restated-local-lost.md)
- [restore-of-all](restore-of-all.md)
- [restored-backup-ignored: a backup beside a newer store was never read](restored-backup-ignored.md)
- [retention-deletes-unarchived: a quiet log was deleted, and reached no archive](retention-deletes-unarchived.md)
- [retire-while-fetching: a roster took a log's only copies while its other holders fetched](retire-while-fetching.md)
- [retired-accuser-completes-a-block, retired-block-stays](retired-accuser-completes-a-block.md)
- [retired-as-a-cut-begins: a retired author was taken to have stopped](retired-as-a-cut-begins.md)
- [A retired site lost its last entries](retired-site-loses-entries.md)
- [retirement-erases-debts](retirement-erases-debts.md)
- [A retirement hid a change of the policy](retirement-hides-policy.md)
- [retirement-ignores-keepers: a roster could retire a log's only running holders](retirement-ignores-keepers.md)
- [retirement-makes-forgery-final: a thief led the seats that stayed to displace an acknowledged page](retirement-makes-forgery-final.md)
- [retries-spend-the-budget](retries-spend-the-budget.md)
- [returning-nodes-undo-a-lift](returning-nodes-undo-a-lift.md)
- [reweigh-unmarks-waiting-lift](reweigh-unmarks-waiting-lift.md)
- [rig-falls-behind: the rig's test fails on a full machine (open)](rig-falls-behind.md)
- [rig-restart-missing: the rig's seats acknowledged a page that they never heard](rig-restart-missing.md)
- [right-repeat-punished](right-repeat-punished.md)
- [rights-late](rights-late.md)
- [ring-certifies-nothing](ring-certifies-nothing.md)
- [rosters-in-a-row](rosters-in-a-row.md)
- [New keys for all seats emptied the logs](rotate-all-empties-logs.md)
- [rotate-all-loses-newest-blocks](rotate-all-loses-newest-blocks.md)
- [New keys for most seats stopped the mesh](rotate-most-stops-mesh.md)
- [rotten-claim-drops-all-blocks](rotten-claim-drops-all-blocks.md)
- [A damaged list of receipts ended a read](rotten-kept-pages-ends-read.md)
- [rotten-policy-passes-for-empty](rotten-policy-passes-for-empty.md)
- [rotten-request-keys-bar-start: one flipped bit barred every start](rotten-request-keys-bar-start.md)
- [rotten-value-forgotten: the scrub dropped a rotten value](rotten-value-forgotten.md)
- [row-marks-dropped](row-marks-dropped.md)
- [rule-change](rule-change.md)
- [A leaked run key signs as its seat for good](run-key-never-expires.md)
- [sample-ack: an island of under half could acknowledge](sample-ack.md)
- [sampled-spray-is-a-stream](sampled-spray-is-a-stream.md)
- [saved-debt-ends-block](saved-debt-ends-block.md)
- [saved-list-cut](saved-list-cut.md)
- [Seats that were put off counted at once](schedule-seats-count-at-once.md)
- [search-complete-in-a-cut: a search ended where the node had stopped hearing](search-complete-in-a-cut.md)
- [search-gives-other-entries: a search gave pages of another branch](search-gives-other-entries.md)
- [The disk was searched again for each late outcome](searches-back-to-back.md)
- [seat-date-after-new-keys-stops-mesh](seat-date-after-new-keys-stops-mesh.md)
- [second-outage-revives-blocks](second-outage-revives-blocks.md)
- [second-renewal-ends-allow](second-renewal-ends-allow.md)
- [sensor-gives-up](sensor-gives-up.md)
- [sensor-hangs-in-an-answer](sensor-hangs-in-an-answer.md)
- [sensor-misses-new-key](sensor-misses-new-key.md)
- [settling-drops-acknowledged-guest](settling-drops-acknowledged-guest.md)
- [sflow-every-packet](sflow-every-packet.md)
- [sflow-repeats-count-twice](sflow-repeats-count-twice.md)
- [shared-archive: a shared archive folder took every copy of a page](shared-archive.md)
- [One list freed a network that another still named](shared-list-network.md)
- [shared-mistake-kept-as-opinion](shared-mistake-kept-as-opinion.md)
- [shared-mistake-sinks-first](shared-mistake-sinks-first.md)
- [short-drip](short-drip.md)
- [short-of-cpu](short-of-cpu.md)
- [short-udp-flood](short-udp-flood.md)
- [silence-silences-alerts](silence-silences-alerts.md)
- [silent-seat-bars-takeover: after many new keys, one silent seat hid the old logs' ends](silent-seat-bars-takeover.md)
- [six-tabs](six-tabs.md)
- [A node that skipped ahead took its relay for stuck](skipping-looks-like-a-stuck-relay.md)
- [slices-miss-syn-flood](slices-miss-syn-flood.md)
- [slow-backlog-makes-majority-stale](slow-backlog-makes-majority-stale.md)
- [slow-catch-up-at-size: a node that had been slow for 15 s stayed stale for most of a minute](slow-catch-up-at-size.md)
- [slow-clock-leads-a-start](slow-clock-leads-a-start.md)
- [slow-clock-revives-local](slow-clock-revives-local.md)
- [slow-final-before-a-fork: the pages before a fork took minutes to turn final](slow-final-before-a-fork.md)
- [slow-interventions](slow-interventions.md)
- [Nodes that were short of CPU still signed pages too often](slow-pages-too-close.md)
- [slow-reads-freeze-node: one read of a log stopped a node with a slow disk](slow-reads-freeze-node.md)
- [slow-receipts-stop-checks: a slow witness escaped the spot checks](slow-receipts-stop-checks.md)
- [slow-refill](slow-refill.md)
- [slow-relay](slow-relay.md)
- [slow-reload-delays-blocks: a rest with no bound](slow-reload-delays-blocks.md)
- [A quick replica took the renewals of a slow one](slow-replica-misses-renewals.md)
- [snapshot-fork: two restored machines can acknowledge a number twice](snapshot-fork.md)
- [A new key on a snapshot hid a change of the policy](snapshot-hides-policy.md)
- [spared-scan-counts-as-told](spared-scan-counts-as-told.md)
- [Sparse rights were counted without a pause](sparse-rights-never-rest.md)
- [split-hidden-at-holders: no local read gave a split log's acknowledged entries](split-hidden-at-holders.md)
- [split-page-forgotten: a power cut took the hashes that prove an acknowledged page](split-page-forgotten.md)
- [split-unreadable, no-known-end: a stolen key made acknowledged entries unreadable](split-unreadable.md)
- [stale-answers-unmarked](stale-answers-unmarked.md)
- [A stale draft stranded a node](stale-draft-strands-node.md)
- [A stale draft undid a roster](stale-draft-undoes-roster.md)
- [stale-for-26-s](stale-for-26-s.md)
- [stale-in-a-cut-after-restart](stale-in-a-cut-after-restart.md)
- [stale-node-voids-policy](stale-node-voids-policy.md)
- [stale-policy-passes-for-empty](stale-policy-passes-for-empty.md)
- [A stale node passed on a confirmation that was posted in its cut](stale-publishes.md)
- [stale-sampling-rate](stale-sampling-rate.md)
- [A late node stayed `stale`, though its certificates had the heartbeats that it lacked](stale-with-the-heartbeats-in-hand.md)
- [stall-in-repair-ends-writes: a stall of 8 s during repair ended all writes until a restart](stall-in-repair-ends-writes.md)
- [stand-in-loses-events](stand-in-loses-events.md)
- [start-accuses-allowed](start-accuses-allowed.md)
- [A node that started behind a queue took a time that was seconds behind](start-behind-a-queue.md)
- [start-of-all-keeps-slow-time](start-of-all-keeps-slow-time.md)
- [The status failed at a wiped node that had kept a guest's log](status-500-for-unknown-guest.md)
- [steady-blocks-raise-surge-alert: missing samples passed for quiet ones](steady-blocks-raise-surge-alert.md)
- [stop-drops-last-verdicts](stop-drops-last-verdicts.md)
- [stop-warns-of-a-chore](stop-warns-of-a-chore.md)
- [stopped-sensors-undo-lift-since](stopped-sensors-undo-lift-since.md)
- [strangers-cut-bouncers](strangers-cut-bouncers.md)
- [suspension-guess](suspension-guess.md)
- [suspension-revives (open)](suspension-revives.md)
- [swept-too-soon](swept-too-soon.md)
- [syn-window-is-a-minute](syn-window-is-a-minute.md)
- [syslog-loses-lines-behind-proxy](syslog-loses-lines-behind-proxy.md)
- [syslog-loses-lines](syslog-loses-lines.md)
- [syslog-repeats-for-ever](syslog-repeats-for-ever.md)
- [A collector that resets idle connections got every line for ever](syslog-reset-repeats.md)
- [syslog-takes-slower-proxy-for-idle](syslog-takes-slower-proxy-for-idle.md)
- [taxii-drops-revocations: revocations were trimmed before anyone could fetch them](taxii-drops-revocations.md)
- [taxii-filter-hangs-api](taxii-filter-hangs-api.md)
- [taxii-ids-change-at-restart](taxii-ids-change-at-restart.md)
- [taxii-revokes-live-blocks](taxii-revokes-live-blocks.md)
- [thawed-nodes-undo-a-lift](thawed-nodes-undo-a-lift.md)
- [time-goes-back](time-goes-back.md)
- [token-blames-node](token-blames-node.md)
- [total-counts-are-added](total-counts-are-added.md)
- [true-proof-fails: the proof of a renewed block named its first accusers](true-proof-fails.md)
- [tunnelled-records-count-as-proof](tunnelled-records-count-as-proof.md)
- [two-closings](two-closings.md)
- [two-exporters-one-address](two-exporters-one-address.md)
- [A wiped sponsor gave a guest's place twice](two-guests-one-place.md)
- [two-interfaces-double-tries](two-interfaces-double-tries.md)
- [two-json-objects: `log --json` printed two](two-json-objects.md)
- [Two rosters had one version](two-rosters-one-version.md)
- [two-routers-double-count](two-routers-double-count.md)
- [two-routers-hide-flood](two-routers-hide-flood.md)
- [two-streams-are-a-flood](two-streams-are-a-flood.md)
- [two-timeouts-double-a-stream](two-timeouts-double-a-stream.md)
- [udp-answers-are-a-scan](udp-answers-are-a-scan.md)
- [uneven-archives-excuse-repair: one node's longer archive excused the others' copies](uneven-archives-excuse-repair.md)
- [unlearnt-seats: new seats held up a retirement while others were away](unlearnt-seats.md)
- [unmounted-archive-not-refused: a node still archived under a mount point](unmounted-archive-not-refused.md)
- [unproved-before-a-gap: refuted](unproved-before-a-gap.md)
- [unreachable-counts-as-answer](unreachable-counts-as-answer.md)
- [unread-at-1000: after a restart of all, reads of acknowledged entries failed](unread-at-1000.md)
- [unread-records-undo-clears](unread-records-undo-clears.md)
- [unreadable-after-a-closing](unreadable-after-a-closing.md)
- [unreadable-disks-end-refill](unreadable-disks-end-refill.md)
- [unreadable-passes-for-searched: a search and a repair took unreadable pages for absent](unreadable-passes-for-searched.md)
- [A failed renewal undid removals in a policy that was over half full](unrenewed-removals.md)
- [unsaved-claims-void-history](unsaved-claims-void-history.md)
- [unsynced-vote-forgotten](unsynced-vote-forgotten.md)
- [until-lags-at-size](until-lags-at-size.md)
- [upgrade-237feffb-wiped](upgrade-237feffb-wiped.md)
- [A crash in the upgrade could leave seats without marks (refuted)](upgrade-crash-loses-marks.md)
- [upgrade-drops-acknowledged-lift](upgrade-drops-acknowledged-lift.md)
- [upgrade-hides-pages-before-split: after the upgrade, the entries before a split stayed unreadable](upgrade-hides-pages-before-split.md)
- [upgrade-losses](upgrade-losses.md)
- [An upgrade waited for the founders](upgrade-needs-founders.md)
- [upgrade-revives-lifted-blocks](upgrade-revives-lifted-blocks.md)
- [An upgrade shortened blocks](upgrade-shortens-blocks.md)
- [An upgrade after new keys waited for every seat](upgrade-stale-after-new-keys.md)
- [upgrade-stays-stale: no way out for a block that came during the stop](upgrade-stays-stale.md)
- [upgrade-suspends-retention](upgrade-suspends-retention.md)
- [use-window-forgets](use-window-forgets.md)
- [verdicts-repeat-after-an-early-block](verdicts-repeat-after-an-early-block.md)
- [verify-ignores-threshold](verify-ignores-threshold.md)
- [verify-skips-a-mark](verify-skips-a-mark.md)
- [version-6-needs-every-seat](version-6-needs-every-seat.md)
- [A change that a roster had voided was confirmed](voided-change-confirmed.md)
- [A voided entry that was still in force could not be removed](voided-entry-cannot-be-removed.md)
- [voided-outcomes-return](voided-outcomes-return.md)
- [vote-drip](vote-drip.md)
- [waiting-clears-delay-lifts](waiting-clears-delay-lifts.md)
- [waiting-lift-forgotten](waiting-lift-forgotten.md)
- [Accusations that were lives apart held a lift back for good](waiting-lift-never-ends.md)
- [waiting-lift](waiting-lift.md)
- [waiting-verdicts-undo-a-lift](waiting-verdicts-undo-a-lift.md)
- [weightless-seats-certify](weightless-seats-certify.md)
- [weightless-seats-set-time](weightless-seats-set-time.md)
- [why-at-differs](why-at-differs.md)
- [why-at-invents-a-block, why-at-denies-a-watch: `why --at` took a guess for a fact](why-at-invents-a-block.md)
- [why-incomplete: `why` could miss a block's accusers](why-incomplete.md)
- [why-trusts-failed-disk: a holder that could not read called its scan complete](why-trusts-failed-disk.md)
- [A range that did not fit held up those that did](wide-range-holds-up-expansion.md)
- [wipe-breaks-allowlist-copy: a false warning, for good](wipe-breaks-allowlist-copy.md)
- [wipe-forgets-unanswered](wipe-forgets-unanswered.md)
- [wipe-restates-acknowledged](wipe-restates-acknowledged.md)
- [wiped-majority](wiped-majority.md)
- [witnesses-say-archived: lying witnesses made a wiped node say `repaired`](witnesses-say-archived.md)
- [writable-when-not](writable-when-not.md)
- [xff-escape](xff-escape.md)
- [xff-overwrite-frames](xff-overwrite-frames.md)
- [xff-overwrite-raw-rule](xff-overwrite-raw-rule.md)
- [young-lift-not-saved](young-lift-not-saved.md)
- [zeekctl-archive-skipped](zeekctl-archive-skipped.md)
