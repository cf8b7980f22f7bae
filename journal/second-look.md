# The second look: what it reports, and how liars are kept off its budget

*Status: stands. Subject: sensors.*

**The problem.** A watch makes sensors report evidence that they would have kept to themselves. Three
lying sites can put anything on watch. So liars get two levers: they can flood sensors with watches, and
they can have honest sensors' faint suspicions added to their own accusations.

## A floor under traces

Both were run on 40 real processes, with 4 liars, on a busy machine (load 22 to 90), once each:

    ./repmesh bench few-sites

The loser is `d0fd764` with `SecondLook.LEAST_CONFIDENCE` set to 1. It was not committed.

| a watch brings out | benign prefixes blocked by the pool, of 200 smeared | their most support | mixed attackers blocked, at 14 / 16 / 20 sites | longest wait of a quiet one |
|---|---|---|---|---|
| nothing | 0 | 14.5% | 0 / 5 / 15% | never blocked |
| all evidence | **4** | 21.9% | 55 / 100 / 100% | 4.2 s |
| **evidence worth 0.5 or more** (`c5828b7`) | 0 | 16.0% | 20 / 50 / 75% | 2.2 s |

Without a floor, three logins at each of 16 sites are worth 6% of support, and the liars' 10% and one
false alarm do the rest. The floor costs half of the mixed attackers at 16 sites. We pay that, since a
false block is a wrong answer and a missed one is still a watch. No other floor was tried. The benign
traffic is our own guess (a geometric count with a mean of 3), so the margin on real traffic is unknown.

## Never storing a watch

These were compared by reasoning, and only the last was built.

| option | what liars can do |
|---|---|
| search recent flows at each watch, so many searches a second | use up the searches with decoys |
| keep the set of watched prefixes, for traces that come later | overflow the set |
| **keep traces by prefix; a watch is one lookup; a new trace asks the node** | cost a lookup each |

So memory, questions and the budget all grow with what the sensor saw itself. An attacker can still make
traces by sending forged packets, so those have their own room and wait behind traces with a handshake.
In the study the liars put 20,000 decoys on watch during each round, and every quiet attack on 12 sites or
more was blocked. `DetectorsTest` has the cases with 100,000 decoys and 21,000 forged traces.

The price is that the sensor's own node learns the prefix of a trace that may never be reported.

**What we missed.** A sensor whose log has ended waits for the answers to its questions. With 40,000
traces it sat for its full 30 s of patience. It now asks for 5 s at most.
