# Collecting and judging a run on many hosts

*Status: stands. Subject: testing.*

## The problem

[The run of 1,000 nodes](full-size.md#a-thousand-nodes) left 58 MiB of records on 252 hosts. All hosts stayed up while those were copied, one part was lost, and the judge then took six minutes. Two slow hosts set its p99, which the report could not show.

## Where to judge

| option | outcome |
|---|---|
| Each host judges its own nodes, and sends a summary | Not built. The reference needs every host's unacknowledged requests, weights and outages, so the hosts must exchange those first. Each would then replay the whole trace, 400 million events among 3,000, while all are still paid for |
| **Each driver sends its part to one more host, which judges alone** | Built: `bench collect`. The hosts can go once it ends, only the report has to leave, and there is still one judge |

## The judge's time

It looked every prefix of the trace up in every list that a restarted node had given: among 3,000, over 7 billion lookups by arithmetic. A prefix that no list names and no quorum allowed can break nothing there, so it is now skipped. The gain was not timed at size.

## The median node

A host keeps only its first and last node's time for most blocks. For one prefix in eight, by a hash, it now keeps each node's too. That gives `median_node` and `p99_node`, and no promise rests on it.
