# One age for the console

*Status: stands. Subject: operating.*

**The problem.** Seven loops each polled the node and drew their own part of the page. The word FRESH came from one of them, and spoke for all.
In Chromium, on 7 real nodes:

| steps | what the page showed under FRESH |
|---|---|
| Pause the node twice for 8 s, and lift a block meanwhile | The block was live for 29 s, in 3 tries of 4. The list took two slow reads for a long list, and slept ten times as long |
| Drop all traffic for 8 s, or delay each request by 1.2 s | Live for 19 s; new blocks took 12 to 14 s |
| Look up a block that the policy allows, and lift it | "The mesh blocks it", for good. The lookup watched only the states around the address, and `allowed` stayed `allowed` |
| Keep the pointer moving over the list | No lift at all |
| Restart the node while its peers are paused | BLOCKED for 9 s beside the banner for syncing, and "Blocked 0" for 1 s |

## Options

These were weighed by reasoning. Only the last was built.

| | why not |
|---|---|
| Mend each loop | Each would need its own mark, and the next panel would lack one. The list had been mended once already, to forgive one slow read |
| One route that returns the whole page | A second copy of six answers in the API, and 3,000 reporters each second |
| A stream of events | It tells nothing of pieces, and holds one of the six connections that a browser's tabs share |
| **One loop of rounds** | Chosen. A slow answer delays the rest of its round, and the page says so |

## The rule

A panel only says what to ask and how to draw it. `rounds.js` asks for all that is due, and draws it together or not at all.
An answer is as old as its question, since it may have waited anywhere. It is overdue 4 s after the next was due, or once the node has failed to answer or changed its state.
While any answer in view is overdue, the page is marked. A hidden tab and a return to the fleet's view need no rule of their own.

- **The pause follows the number of blocks, and not the time that a read took.** Time cannot tell a long list from an outage.
- **The lookup's search is too costly for a round.** A round reads what the node's memory holds around the address. The explanation is marked while that differs from what it was when the search began. A changed state searches again at once, and changed numbers after 20 ms for each seat.
- **The pointer holds only the order of rows.** Each row still takes its new state.
- **"Own log" compares the seats heard with W.** The core learns that it cannot write only from a page that goes unstored, and an idle node has none.

## The result

The first row above again, on 7 processes with `SIGSTOP`, at a load average of over 50. Each try was run once.

| two pauses of | marked, after the first began | the lifted block was live under FRESH | struck out, after the last ended |
|---|---|---|---|
| 8 s | 4.7 s | never | 1.3 s |
| 8 s | 4.6 s | never | 1.3 s |
| 4 s | 6.2 s, in the second | 0.5 s, and 0.2 s on an answer that was not yet 5 s old | 1.4 s |

## What it costs

- The list is read every second, not twice a second, so a block shows up to half a second later.
- With 400,000 blocks it is read every 4 s. At the 0.6 to 0.8 s a read of [crowded cores](crowded-cores.md), the old rule gave 7 to 9 s. That is arithmetic, and was not timed again. An open lookup of a network that is not blocked walks the list once more.

The tests are `ConsoleAgeTest` and `ConsoleUseTest`. They hold answers back and move the page's clocks, so none waits out a pause.
