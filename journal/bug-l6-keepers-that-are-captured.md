# L6: three honest copies hold only at odds in a large mesh

**Open.** `KeepersTest.anAcknowledgedPageHasMoreHoldersThanCanBeCaptured` shows it, and is expected to fail. A fix exists, and was built and run. It is left out for its cost.

At 3,000 seats a page is acknowledged on about 58 disks, and 599 seats may lie. Liars who were chosen before the keepers were drawn are nearly never enough of them.
But whoever learns a log's keepers can capture just those, the witnesses and the author. From about 180 seats they are few enough for that.

## The least that a fix can cost

The keepers are no secret from an attacker who looks. Any seat or guest can ask every seat for an inventory of the log, and the author's key gives their order.
No rule can hide them either: the attacker can capture the author, who knows whose receipts it counted.

So let a page be acknowledged on h disks, with f seats to capture. The attacker takes the author and f - 1 other holders, and h - f honest copies are left. Three need h >= f + 3, and one needs f + 1.
That is also enough. Every page is then on over a fifth of the seats, so the mean node stores over a fifth of all logs. Shares of a page in an erasure code would take less disk, but no fewer messages, and would not be copies.

## The attempt

The keepers became the first f + 3 - w seats of a public order, beside the w witnesses. They repaired the whole log as witnesses do, and an acknowledgement took f + 2 receipts. The test passed, and so did those of kept copies.
The rig's node was made a keeper for it, which it otherwise is not.

| one node of 1,000 on the rig, 60 s, one run each | p99 to block, ms | p99 to acknowledge, ms | cores | Mbit/s in, out | vault, GiB a day | promises |
|---|---|---|---|---|---|---|
| as it is, and nobody's keeper | 701 | 676 | 0.53 | 7, 8 | too little for so short a run | kept |
| f + 3 holders | 1,213 | 1,304 | 0.62 | 12, 19 | 47 | kept |

Rig and node shared three cores of a busy machine, so the times are high. It was not run at 3,000 seats, where a node would store some 140 GiB a day and send 30 Mbit/s of copies (three times the above).
At 320 seats each page would go to 66 seats and not 34, and a real mesh of that size [already breaks promise 2](bug-b1-short-of-cpu.md) for want of CPU.
So it would likely trade a loss that needs an aimed capture of dozens of seats for late blocks and full disks everywhere.

Not tried: acknowledge as now, and let the other holders fetch each log once a minute. That saves the messages but not the disk, and leaves a minute open.
