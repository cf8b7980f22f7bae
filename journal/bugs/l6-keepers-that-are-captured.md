# L6: three honest copies hold only at odds in a large mesh

**Found by** the outside checks of `237feff`, among the documented limits.

**Fixed** by [public holders](../public-holders.md), which has the cost. The test is `KeepersTest.noPageIsStoredOnFewerSeatsThanCanBeCaptured`.
The rest of this page is about an earlier fix, which was built and run, and left out since it was not shown to keep promise 2 at 3,000 seats.

At 3,000 seats a page is acknowledged on about 58 disks, and 599 seats may lie. Liars who were chosen before the keepers were drawn are nearly never enough of them.
But whoever learns a log's keepers can capture just those, the witnesses and the author. From about 180 seats they are few enough for that.

## The least that a fix can cost

The keepers are no secret from an attacker who looks. Any seat or guest can ask every seat for an inventory of the log, and the author's key gives their order.
To tell nobody would not hide them. The attacker can capture the author, who knows whose receipts it counted. Were the author to forget, the attacker could silence it and the witnesses, and read the page.
Any seat may, so some honest node must hand it over. The attacker captures that node and whoever gave it the page, and reads again. Each round costs it a few seats and takes a holder.
Only a holder that made new copies whenever it showed itself would escape that. That has not been tried: it needs other rules for heirs, inventories and reads.

So let a page be acknowledged on h disks, with f seats to capture. The attacker takes the author and f - 1 other holders, and h - f honest copies are left. Three need h >= f + 3, and one needs f + 1.
That is also enough. Every page is then on over a fifth of the seats, so the mean node stores over a fifth of all logs. Shares of a page in an erasure code would take less disk, but no fewer messages, and would not be copies.

## The attempt

The keepers became the first f + 3 - w seats of a public order, beside the w witnesses. They repaired the whole log as witnesses do, and an acknowledgement took f + 2 receipts. The test passed, and so did those of kept copies.
The rig's node was made a keeper for it, which it otherwise is not.

| one node of 1,000 on the rig, 60 s, one run each | p99 to block, ms | p99 to acknowledge, ms | cores | Mbit/s in, out | vault, GiB a day | promises |
|---|---|---|---|---|---|---|
| as it is, and nobody's keeper | 701 | 676 | 0.53 | 7, 8 | too little for so short a run | kept |
| f + 3 holders | 1,213 | 1,304 | 0.62 | 12, 19 | 47 | kept |

Rig and node shared three cores of a busy machine, so the times are high.
At 320 seats each page would go to 66 seats and not 34, and a real mesh of that size [already breaks promise 2](b1-short-of-cpu.md) for want of CPU.
So it would likely trade a loss that needs an aimed capture of dozens of seats for late blocks and full disks everywhere.

## At 3,000 seats, and on 100 real nodes

The attempt (`7ad0981c`, not merged) against its parent `7c3ba752`, two runs each in turn, on 32 cores of a shared host. *Waited* is how long those cores together waited for the host's.

`./repmesh bench rig --nodes 3000 --warmup 60 --seconds 100`:

| | `7c3ba752`, nobody's keeper | f + 3 holders |
|---|---|---|
| promises | kept; kept | kept; **broken: 3 of 50 lifts took over 10 s** |
| p99 to block, ms | 945; 989 | 1,327; 1,546 |
| slowest lift, ms | 3,806; 3,969 | 7,863; 10,131 |
| p99 to acknowledge, ms | 876; 823 | 1,901; 4,392 |
| cores | 0.81; 0.87 | 1.12; 1.12 |
| MiB (the target is 512) | 398; 409 | 629; 627 |
| Mbit/s in | 14.7; 14.3 | 38.1; 39.4 |
| Mbit/s out | 16.7; 16.5 | 38.4; 62.3 |
| disk written, MB/s | 0.70; 0.71 | 5.03; 5.07 |
| vault, GiB a day | 12.6; 12.7 | 170; 171 |
| waited, s | 3; 3 | 9; 138 |

The host was busy during the run that failed, and in both runs of the attempt the rig was a little late (`kept_up` false). So the fix alone may not break the promise.
But the quiet run also had a lift of 7.9 s, and memory and disk were the same in both. The late lifts were not traced. No run had a false, late or missing block.

`./repmesh bench burst --nodes 100 --seed 11 --seconds 40 --warmup 70`:

| | `7c3ba752` | f + 3 holders |
|---|---|---|
| promises | kept; kept | kept; kept |
| p99 to block, ms | 3,364; 2,858 | 2,566; 3,601 |
| p99 to acknowledge, ms | 2,344; 2,012 | 1,477; 2,883 |
| cores, worst node | 0.31; 0.33 | 0.33; 0.26 |
| disk written, MB/s, mean node | 0.76; 0.68 | 0.73; 0.53 |
| waited, s | 286; 186 | 55; 317 |

The cores were nearly full, and the times follow the host's waits, so these runs show no difference. This benchmark does not report the vault's growth.

## Did the fix make the lifts late?

That is not settled. `./repmesh bench rig --nodes 1000 --warmup 40 --seconds 60`, two runs each in turn, with rig and node on three full cores. Every run kept every promise, and in none did the rig keep up.

| | `7c3ba752` | f + 3 holders |
|---|---|---|
| median lift, ms | 3,951; 3,429 | 3,797; 3,431 |
| slowest lift, ms | 8,613; 4,366 | 6,018; 4,399 |
| the rig's own authors were late at p99, ms | 832; 248 | 510; 199 |
| cores | 0.61; 0.49 | 0.68; 0.56 |

Here the fix adds nothing to a lift, and the slowest lift follows the rig's own lateness, with the fix or without. So the rig may have caused the late lifts above.
But this node had CPU to spare, and at 3,000 seats it took 1.12 cores. To tell takes runs at 3,000 seats in which the rig keeps up, with the fix ported to the present code.

Not tried: acknowledge as now, and let the other holders fetch each log once a minute. That saves the messages but not the disk, and leaves a minute open.
