# Taking flows straight from routers

*Status: stands. Subject: sensors.*

## A library, or parsers of our own

One search found two for the JVM. `netflow-stream-lib` is Scala on Akka, and the release found is of 2020. DE-CIX's jFlowLib has sFlow and IPFIX
for a few models of router, and no NetFlow. Neither covers all four protocols, and neither was run. So the parsers are ours, and read only the fields that the detectors use.

`CaptureIT` runs softflowd and pmacct into them. No hardware router was tried. `ExportFuzzTest` damages datagrams from a seed, and is also a target
for Jazzer (`--target_class=repmesh.sensor.listen.ExportFuzzTest`, with `Exports.ofEachKind` as the corpus): 3.6 million inputs in 150 s found nothing.

A unit test found the one bug: a record with no end time, from a router whose clock was never set, was dated by that clock.

## Speed

The aim is 500,000 flows a second on one core, so 2 µs each. We expected decoding to be the cost. In the first profile it was a few percent:
most samples were in the detectors' hash tables, which follow several pointers for a lookup, and the collector paused for 2 s in 9.

`bench listen --seconds 20`, where one flow in 4 is an attack. Single runs on a shared machine: the last row's code also gave 329,000 when the machine was busier, so trust only the large steps.

| each on top of the last | flows taken a second, warm-up included |
|---|---|
| linked hash maps of objects, `d3c35d79` | 152,000 |
| a set-associative table of hashes whose values are reused; the last sampling rate remembered | 285,000 |
| `LastSeen` files keys in batches of 32, and is read only near a threshold | 377,000 |
| the receiver lets datagrams gather for 0.5 ms | 391,000 |

Tried against that 329,000, and left out: huge pages gave 368,000, a fixed heap 355,000 and both 358,000, all within the noise.
With the JVM's usual limits on inlining as well, it fell to 131,000.

**The aim is met only for calm traffic, and only after warm-up.** With one attack flow in 40 it takes 0.87 core, and loses 1.2 million flows in a run of 60 s and 1.3 million in one of 15 s.
With one in 4, over half of the samples are still in the tables. Not tried: counters inside the tables, and warming up before the port opens.

Logs got no faster and no slower that we could measure. On the overloaded machine, `bench sense` read `flows` at 194,000 a second against 179,000
for `33831a28`, and `nfdump` at 130,000 against 137,000. On a quieter one, [the older code](sensor.md#speed-and-memory) had read `flows` at 448,000.

## On a quieter machine

One run of each at `c4fd7719`, with the load falling from about 50 to 8: 98% of 500,000 flows a second were taken with 1 in 40 an attack, and 74%, or 368,000 a second, with 1 in 4. So the miss under attack is the sensor's own, and not the machine's.
