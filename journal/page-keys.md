# A page key that is quick to check

*Status: stands. Subject: gossip.*

## The problem

Among 3,000 seats a node checked 4,600 Ed25519 signatures a second. That was its largest single cost: 0.16 core on a quiet host, and 0.36 on a crowded one. Blocks within a second need pages 400 ms apart, which is 7,500 a second.
[The first try](#the-first-try) with RSA lost on bytes. The second is kept, and [the protocol](../docs/protocol/keys.md) has its rules.

## Options

CPU time, warm, on an EPYC VM with other work on it. Bytes are those that a signature adds to a relayed page.

| | checks, µs | signs, µs | bytes |
|---|--:|--:|--:|
| Ed25519, ACCP | 42 | | 64 |
| RSA-2048, e = 3, PKCS #1, ACCP | 6.7 | 300 | 256 |
| The same, the JDK | 20 | 1,200 | 256 |
| ISO 9796-2 scheme 3: BouncyCastle's padding, ACCP's RSA, the JDK's hash. **Kept** | 8 to 11 | 300 | 34 |
| The same over `BigInteger`, with a reduction of our own | 11, and 10 kB of garbage | | 34 |

PKCS #1 is simpler, but 222 bytes more for 7,500 pages are 13 Mbit/s, of a budget of 40. With recovery the signature carries the front of the page.
ACCP makes a key in 0.1 s, and parses one in 14 µs.

## What was decided

- **A signature is genuine whatever it carries.** So a head is checked without its page, and proofs of forks and certificates kept their shape.
- **Every encoding in `core` has the run key, but for a witness's bundle.** No reader looks a key up, so no table can lose one. Only the store shares it, within a volume and within a file of the spool.
- **Ed25519 heads stay valid.** Stored pages need that anyway. The top bit of an Ed25519 signature is never set, so it marks a run key at no cost.
- **A witness relays a key once, and a node asks for one that it lacks.** To send it for 2 s after a start does nothing for a receiver that starts later.
- **The rig's moduli have 64 prime factors.** Real keys would take it 5 minutes to make and over two cores to use. The node does the same work, and the rig takes 0.35 core more than before.

## Its own gain

`./repmesh bench rig --nodes 3000 --traffic steady --warmup 20 --seconds 30`, in turn, on 32 quiet EPYC cores. Every promise was kept.

| | `1d1296c2` | `30cee768`, with run keys |
|---|---|---|
| cores | 0.97; 1.01; 0.97 | 0.82; 0.89; 0.87 |
| Mbit/s in | 42.7; 42.6; 43.1 | 41.2; 41.2; 41.8 |
| MB/s written | 6.5; 6.6; 6.6 | 9.6; 9.8; 9.6 |
| MiB | 1,274; 1,235; 1,267 | 1,315; 1,333; 1,350 |
| p99 to `block`, s | 1.43; 1.62; 1.46 | 1.57; 1.76; 1.60 |
| the rig kept up | yes; no; yes | no; no; yes |

So it saves 0.13 core there, and **the p99 is 0.14 s worse.** Three threads used to check ahead, and now the core's thread checks all. Whether that or the later rig is the cause was not traced.

In two profiles on a crowded machine, the relay's signatures fell from 355 mcore to 43, or 9 µs each. The second node was late, and spent 24 more on whole items, probably the certificates that it pulled.
At 7,500 a second that would be 70 mcore. That was not profiled.

### With pages 400 ms apart

The same command at `c39f9a7f`, which shares keys on the disk. Only the last pair had a quiet host, and the rig kept up only in the last run at 650 ms. Every promise was kept.

| | 650 ms | 400 ms |
|---|---|---|
| seconds that the VM waited for its host | 43; 6; 0.4 | 8; 13; 0.2 |
| cores | 1.24; 0.93; 0.89 | 1.34; 1.32; 0.91 |
| Mbit/s in | 54; 42; 41 | 68; 59; 47 |
| of it certificates | 4.6; 0; 0 | 4.8; 12.7; 0 |
| MB/s written | 8.5; 8.4; 8.5 | 10.4; 9.6; 10.3 |
| p99 to `block`, s | 2.5; 1.9; 1.3 | 5.2; 5.7; 1.1 |

The shorter gap wins on a quiet host. On a slower one the node falls seconds behind. By `repmesh sizing` it also takes 49 TB of disk a year, where 650 ms takes 39.

## What it costs

- **A certificate has 544 bytes more for each signer,** and so about 1.1 MB among 3,000 seats. A late node pulls them. To leave out the keys that the asker has would save 352 of those bytes, and is not built.
- A refilled page, and one in a proof, also has 544 bytes more. A stored one has about 200 more, since it is kept beside its signature, to be read without RSA.
- A heartbeat with no page takes about 120 bytes more on the relay, which is 4 Mbit/s in an idle mesh of 3,000, by arithmetic.
- A node of a small mesh signs up to 33 times a second. That costs 10 mcore, about what its checks save.
- RSA-2048 is weaker than Ed25519, and a run key never expires.

## Wrong guesses

- **That a check is so cheap that copies need not be skipped.** A node that is behind has pulled much of what is relayed. In `OvertakenNodeTest`, where checks are the only cost, it stayed `partial`. A compact item now states its page's number.
- **That a witness should open each item before it leaves bytes out.** A liar with two keys can make its items fail anyway. A limit of 4 kB bounds what the witness pays.
- **That `PULL` could fetch a missing key.** Its answer was taken for that of a sweep's pull, and a node whose pulls were lost heard nobody. Hence `ASK_RUN_KEYS`.
- **That the slow catch-up was cured.** Its test passed for three seeds of three. Over six spells in a row it still fails.

## The first try

Warm, over 3,000 parsed keys, on an AMD EPYC VM at a load of 60:

| | checks, µs | signs, µs | bytes |
|---|--:|--:|--:|
| Ed25519, ACCP 2.5 | 57 | 21 | 64 |
| Ed25519, BouncyCastle | 105 to 128 | | 64 |
| RSA-2048, e = 65537, ACCP | 24 to 28 | 460 | 256 |
| RSA-2048, e = 3, ACCP | 9 to 10 | 520 | 256 |
| RSA-2048, e = 3, the JDK | 25 to 30 | | 256 |

`d63f6502` builds the fourth: each node makes an RSA key as it starts, and its seat's key vouches for it. It needs no threads for signatures. The next commit takes it out.
Each signature carries the key and that word, 576 bytes, so that a stored page, a fork's proof and a certificate still stand by themselves.

`bench rig --nodes 3000 --warmup 70 --seconds 30 --traffic steady` ran with both at once, each on 16 cores of a fresh VM, on top of `8fe317f6` and `df7967cf`:

| | cores | Mbit/s in | MiB | p99, s | promises |
|---|---|---|---|---|---|
| Ed25519 | 1.23 †, 1.08, 1.05 | 46, 45, 45 | 1,257, 1,232, 1,219 | 1.42, 1.42, 1.44 | kept |
| RSA | 1.25 †, 0.92, 0.85 | 137, 64, 64 | 1,590, 1,393, 1,388 | 17.5, 1.50, 1.46 | **1,007 late blocks** in the first; kept |

† The VM waited 295 CPU seconds for its host. The rig must make all those RSA signatures, and was not prompt in any RSA run. We did not find out whether it or the node failed.

### Why it was left out

It saves 0.16 to 0.20 core, a sixth, and costs 18 Mbit/s, two fifths, and 512 bytes in each stored page of about 950. Both targets are missed either way.
Leaving the key out on the relay would bring that to 7 Mbit/s, by arithmetic, but needs a way to fetch keys. A mesh of under 12 would spend more on signing than it saves.

Rejected by reading:

- **Both signatures,** with only Ed25519 on the disk. A liar can make one valid and the other not, so every proof must accept either.
- **Not checking what is never used.** Under load every heartbeat comes with a page, and every page is tallied. An unchecked one would let a lying witness forge a block.
- **Checking every second page,** which the chain covers. That is a gap of 1.3 s between pages, by another name.
- **Batches of Ed25519,** or a table for each key. Neither library offers them, and we write no curve code.
