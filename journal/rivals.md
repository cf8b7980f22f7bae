# Measuring the rivals

*Status: a measurement. Subject: speed.*

The problem: CrowdSec and NATS do not do the mesh's job, so a comparison has to choose what to ask of
them. `docs/comparison.md` has the result.

## Choices

- **Who scores for CrowdSec.** A ban for every alert fails the judge and multiplies the fan-out. A scorer
  that polls the alerts adds a second poll to the second allowed. Scoring in the driver is free to the
  server, so it is the kindest. Only that was built.
- **Skipped decisions.** CrowdSec's cursor is a time, and gaps show in the numbers of the decisions that
  a bouncer gets. A missing block counts as infinite, so 13 of them in 1,250 would fail any rate. They
  are forgiven and counted.
- **A stream for NATS**, though plain publishing is cheaper, because the others acknowledge a stored verdict.
- **A low rate needs a long run.** The generator packs in 1,000 blocks, so `--rate 10` for 60 s is
  1,140 verdicts/s. CrowdSec is timed for 60 s, the others for 20.

## Every run

Real processes, on 32-core virtual machines, with `--nodes 100 --sybils 0`.

`bench steady --rate 300 --seconds 20`, each alone on the machine:

| commit | verdicts/s | p50 | p99 | max, ms | missing | cores |
|---|---|---|---|---|---|---|
| `c20ecb2` | 30,013 | 1,012 | 1,975 | 2,608 | 0 | 29.6 |
| `a9f2c44`, the baseline | 30,013 | 16,221 | 29,400 | infinite | 7 | 28.1 |

Three runs of `9ba37bf` at `--rate 200` were ended by a limit of 190 s, before they reported.
The limit was tight, and the driver may have hung (see `baseline.md`). They count for nothing either way.

`bench central nats --rate 4800 --warmup 10 --seconds 20`, on `9ba37bf`, beside two runs of CrowdSec:

| seed | verdicts/s | p50 | p99 | max, ms | missing | cores |
|---|---|---|---|---|---|---|
| 2 | 480,065 | 8 | 32 | 71 | 0 | 7.34 |
| 3 | 480,141 | 8 | 30 | 59 | 0 | 7.09 |

The output of seed 1 was lost, and so was that of one run at `--rate 9600`. Both ran beside five of
CrowdSec. From the rates that the script chose next, the first passed and the second failed.

`bench central crowdsec --warmup 10`:

| rate, seconds | connections | batch, poll, ms | verdicts/s | p50 | p99, ms | missing | forgiven | cores |
|---|---|---|---|---|---|---|---|---|
| 10, 60 (seed 2) | 12 | 150, 550 | 1,137 | 637 | 703 | 0 | 94 | 1.17 |
| 10, 60 (seed 3) | 12 | 150, 550 | 1,143 | 638 | 701 | 0 | 103 | 1.14 |
| 5, 100 * | 3 | 300, 500 | 698 | 731 | 1,412 | 1 | 1,540 | 0.79 |
| 10, 60 * | 3 | 200, 650 | 1,142 | 1,169 | 3,168 | 3 | 3,991 | 0.89 |
| 10, 60 * | 3 | 400, 400 | 1,142 | 1,877 | infinite | 15 | 8,125 | 0.89 |
| 10, 60 * | 1 | 200, 650 | 1,142 | 14,548 | 29,647 | 7 | 7,400 | 0.50 |
| 10, 60 * | 1 | 600, 250 | 850 | 15,229 | infinite | 20 | 10,437 | 0.51 |
| 20, 60 * | 1 | 300, 500 | 1,038 | 16,604 | infinite | 12 | 7,116 | 0.51 |

The starred runs, on `c20ecb2`, shared the machine with six that hung and kept all its cores busy, so
they understate CrowdSec. The settings of the first two rows were the best of a second screening, of
five, whose output was lost. At least three of those five gave no report within 145 s.

On `0c2cc21`, in turn, each alone on one machine. The mesh ran `steady` for 20 s and CrowdSec for 60.

    scripts/compare results --only mesh crowdsec --rates mesh=100,200,300,450 --rates crowdsec=10,15,20,30

| in order | seed | verdicts/s | p50 | p99 | max, ms | forgiven | cores | µs a verdict | CPU time withheld by the host, s |
|---|---|---|---|---|---|---|---|---|---|
| CrowdSec | 1 | 1,505 | 639 | 702 | 773 | 149 | 1.38 | 915 | 0.2 |
| mesh | 1 | 20,022 | 1,426 | 3,312 | 4,373 | | 24.6 | 1,229 | 53 |
| CrowdSec | 1 | 2,003 | 636 | 758 | 1,002 | 275 | 1.63 | 814 | 0.2 |
| mesh | 1 | 9,997 | 625 | 3,242 | 3,662 | | 28.8 | 2,881 | 128 |
| CrowdSec | 1 | 3,003 | 693 | 1,131 | 1,986 | 2,623 | 3.44 | 1,146 | 1.1 |
| mesh | 2 | 10,034 | 586 | 1,697 | 2,071 | | 27.8 | 2,771 | 219 |
| CrowdSec | 2 | 1,993 | 641 | 727 | 775 | 409 | 1.78 | 893 | 0.2 |
| CrowdSec | 3 | 2,006 | 650 | 860 | 1,072 | 712 | 2.43 | 1,210 | 0.3 |

No block was missing or false. The mesh's search was stopped unfinished, and needs a quiet host:
neither the baseline nor NATS was run again, and `0c2cc21` was never tried at 30,000.

## What went wrong

- The first runs of NATS, and half of CrowdSec's, spun on all cores until they were ended. A hundred
  virtual threads shared one packed concurrent histogram. Each now has its own. A small test
  later showed that histogram deadlocking. CrowdSec's later runs with no report are unexplained.
- One connection to SQLite was expected to be best, as there is one writer anyway. It was the worst.
  With four and no immediate transactions, writes failed with "database is locked".
