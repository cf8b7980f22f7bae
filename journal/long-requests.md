# Requests that take long

*Status: stands. Subject: operating.*

The core has one thread, and so has the API. Testers stopped the first for 146 s with one listing, kept a sensor out for 100 s with readers who had left, and stopped the second for 20 s with TAXII filters.

## The rule

- The core only visits prefixes, 16,000 in a step, and all walks share one step at a time (`DecisionWalks`).
- Cutting, sorting, TAXII's table and bouncers' lists run on a worker (`Offload`), behind a gate.
- A gate drops a request whose client has left. Read tokens have gates and budgets apart from the others (`ByToken`).

## Options

These were weighed by reading. Only the chosen ones were built, and no step was timed by itself.

| option | why not |
|---|---|
| A cursor over each list in turn | A prefix that moves from `local` to `block` between two lists is in neither. Watches have no order to resume in |
| Cutting within the core's steps | One block can leave 5 million pieces. The allowlist is immutable, so any thread can cut |
| A step for each walk at once | The core's queue would seldom be empty, and its sockets wait for that |
| Dropping every client that sent a FIN | TCP does not tell a hang-up from a half close, and half-closed clients are answered today |
| Resending events as the walk finds them | The stream would repeat changes. `StateResend` undoes them from the ring, so the state is of one moment |
| 20 s for a command's whole answer | It would refuse a long list on a slow link. Bytes earn time back instead |

## What still grows with the tables

- A walk begins by copying the arrays of the hash tables that it visits, and the list of repeat holds.
- A change of the allowlist or of the policy's allows passes once over all known prefixes, in one task of the core.
- One list is let past the budget of memory, however many pieces it has.
- A bouncer's look-up can wait for the lock while one other bouncer's list is copied.
