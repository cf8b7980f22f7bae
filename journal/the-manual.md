# Rewriting the manual

**The problem.** At `95dbc3a7`, `docs/` was 47,068 words in 32 pages, by `wc -w`. Each feature had added a page, and each fix a sentence about its edge case.
There was no index, the glossary was on a page for maintainers, and exceptions often came before the rule.

**The choice.** The pages were written anew around a reader's tasks, and not shortened sentence by sentence, since earlier shortening had made them hard to read.
That gave about 25,500 words in 22 pages, of which the protocol has 4,500. Pages that code, units and messages name kept their file names.

| what was cut | where it is |
|---|---|
| Options, routes and alerts that were listed one by one | `--help`, `openapi.json` and `alerts.yml`, which had them already |
| Edge cases, bounds, the lab's inner workings, and the full tables of some runs | `details/`: [sensor](details/sensor.md), [enforcers](details/enforcers.md), [credibility](details/credibility.md), [node](details/node.md), [formats](details/formats.md), [lab](details/lab.md). These are copies, and are not kept current |
| The promise list's amendments | Folded into their items, and [listed apart](promise-changes.md) |

## What was wrong in the old pages

- The runbook allowed a rolling upgrade of 20% of the seats at once, and the page on versions a tenth. The manual now says a tenth, the safer of the two.
- The threat model said that the kindest opinions of a reporter are dropped as well as the harshest. The code drops only the harshest.
- The page on enforcers said that a large mesh keeps most evidence on disk, which only an earlier core did.
- The page on commands said that a block that has ended is not explained, though `why --at` does that, and that `verify` must be told the verdict life, which it takes from the roster.
- The arena was said to have 17 attacks, and has 16.
- The list of files lacked `ID.policy` and `history/`.
- Item 66 of the promise list said that four features "are not to be built", all of which exist.

## What it costs

A rare case now takes a second look, in `details/` or at that commit. Nobody has measured whether a newcomer gets on faster.
