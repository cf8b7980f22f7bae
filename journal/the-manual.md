# Rewriting the manual

*Status: stands. Subject: documents.*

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

## The protocol's pages

**The problem.** The protocol had grown to 16,850 words in eight pages. `protocol-details.md` alone had 6,540, mostly timeouts and exceptions with no threat or test beside them. Gossip, certificates, time and the policy had no page.

**The choice.** There is now an overview with one worked example, and eleven pages, in under 7,000 words. Each rule has its threat, class and test. A number stays only if a promise or a safety argument rests on it.
The former text is in [`details/protocol/`](details/protocol/README.md), sorted by the same parts, and what the rules of rosters do not cover is in the limits.

**What it costs.** The manual no longer has a line for every timer. A script showed that each class and test which it names exists, but no test was broken on purpose to show that it guards its rule.
[A newcomer](a-newcomer-reads-the-manual.md) then tried two rules, and found half of one unguarded.

## The journal's index

**The problem.** The index was written by hand. It listed replaced designs as standing, put congestion control among the deleted cores, lacked a dozen pages, and was two thirds a list of bugs.

**The choice.** Each page states its own status and subject, and `scripts/journal-index` lists them. The statuses are model-labelled, from each page's opening and, for about 45 doubtful ones, its options. So a page that stands may still have a part that was replaced.
Moving pages into folders by status would have broken their links at each change of status.
