# unread-at-1000: after a restart of all, reads of acknowledged entries failed

**Found by** the benchmark's audit, [among 1,000 nodes](../full-size.md#a-thousand-nodes).

**How it showed.** Of the sampled requests, 12 got a 503 and 8 timed out. Most disks had failed, some nodes had been wiped, and all had restarted and were still stale.
The simulator shows it with those faults at 40 seats, if a node can handle only 300 messages a second. Twenty seconds after a reboot of all, 8 of 40 reads of old entries were refused, and all 40 of the newest. The mesh was fresh after 60 s, even with no load, and every entry could then be read.

**Cause.** In the simulator, frames waited for longer than the 15 s that a read may take. Each node asked every seat where its log ends, and again twice a second until it had read the answer. Those repeats took most of the CPU, and so kept the answers waiting.

**Fix.** While a seat's frames wait to be read, it is asked again only after 10 s. That mesh is now fresh after 22 s, and answers those reads.

**Test.** `ReadsAfterOutagesTest`.

**Cost.** A question that is lost on a busy link is repeated later.

**Not shown:** that the real nodes were late for the same reason. Their records do not say, and they were busy with their refill too. Any mesh that is over 15 s behind still refuses reads.
Of the remaining 22 s, much goes to repeated probes for the time, and to repair's searches, which ask further holders after 375 ms.
