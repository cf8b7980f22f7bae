# Explaining on the third core

*Status: stands. Subject: operating.*

**The problem.** `why` answered 501 on the third core. Its evidence has each verdict's author, confidence and stamp, but no category and no signature, and is gone after 11 minutes.
A certificate has only the quorum's time. A block is held for an hour, and all that while it must be explained with its accusers' signed pages, on a wiped node too.

## Options

Only the last was built. The figures are arithmetic, for 3,000 seats at 150 verdicts a second.

| option | what it costs, or lacks |
|---|---|
| Show the certificate | It proves that W − f seats saw a quorum, but not who accused. And most findings are certified only as ancestors |
| Fetch the stretch as a refill does | That serves pages newest first, back to a time, and takes no end. One life of all logs is about 2 GB over the asker's link |
| Fetch it as a read does | That goes by entry or page number, which neither the evidence nor a certificate has. A search by halves is some 20 round trips a log, and then the same 2 GB |
| **Holders scan, and send one page** | Two messages. At the limit of 4 MiB a second, a witness of 40 logs takes about 13 s |

So the [second core's shape](why.md) stays, without its untold verdicts, rounded stamps and set-backs. While the evidence is in memory a search is for one millisecond of one log.
That now covers a quorum that has expired, as long as the horizon has not passed the stretch. A page needs no proof against a final head: its signature is what made it count.

A holder can hide a page, or drag on. So what is missing goes to another holder, for five rounds, and a holder that is 3 s late, or still busy after a minute, loses its round.
A denial is believed only if the rest makes a quorum.

| `TestMesh`, idle, simulated time | answer |
|---|---|
| 11 seats, live verdicts | 0.1 s |
| 6 seats, after expiry, a power cut of all and a wipe | up to 0.2 s |
| 32 seats, after expiry | up to 0.3 s |
| 11 seats, an asker with no pages, and two holders that deny or forge | 0.4 s |
| ... that are silent | 3.3 s |
| ... that drag on | 60 s |

Nothing was timed under load or above 32 seats. From reading: hundreds of liars who keep a holder's queue full can make it miss the 3 s, and the answer then counts those logs as unreachable.
And a certified time may be earlier than the quorum's, so a node with no evidence may scan a stretch that ends too soon, until the renewal is certified.

## Wrong guesses

- The first tests of lying holders met no holder. Up to 16 seats each node is a cell and holds every log, so it asks only itself. The tests now empty the asker's disk.
  It also showed that one node may have all logs to scan, so the minute's limit does not apply to its own disk.
- A test at 32 seats took 57 s on a busy machine to let the evidence expire, and its liars were in no asker's cell. One at 6 seats, with the liar chosen when it is asked, replaced it.

## A log's id

A key that is a guest's and then a seat's can have two logs, and both are valid (O1-doubt).

| option | why not |
|---|---|
| A bare key reads the seat's log | A client that holds the guest's acknowledgement would get other entries under the same numbers |
| A guest's `id` becomes `KEY-NUMBER` | `id` is also the key that `roster add`, `guest invite` and `recover` take, so programs would break |
| **A new field, `log`** | Chosen. It always reads. A bare key with two logs gets a 409 that names both |

## Earlier bugs

| bug | test |
|---|---|
| O7 | `InquiriesTest.anAccuserThatIsRetiredSinceIsStillListedAfterARestart` |
| S8 | `ThirdCoreWhyTest`, which runs every lie of `WhyTest` |
| O1-doubt | `LogIdTest` |
