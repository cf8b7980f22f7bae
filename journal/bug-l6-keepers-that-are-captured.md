# L6: three honest copies hold only at odds in a large mesh

**Open.** `KeepersTest.anAcknowledgedPageHasMoreHoldersThanCanBeCaptured` shows it, and is expected to fail.

At 3,000 seats a page is acknowledged on about 58 disks, and 599 seats may lie. Liars who were chosen before the keepers were drawn are nearly never enough of them.
But whoever learns a log's keepers, by watching its author's links, can capture just those and the witnesses.

Hiding the keepers better only changes the odds. Against an attacker who chooses afterwards, any 599 holders can be lost, so the only fix is 602 receipts for every page.
That is one line in `Keepers`, and was not built: each node would store a fifth of all logs and check the seal of every page of those, ten times what it does now (arithmetic).
A mesh of 320 real nodes that is short of CPU [already breaks promise 2](late-mesh.md), so this would trade an aimed loss of copies for late blocks everywhere.
