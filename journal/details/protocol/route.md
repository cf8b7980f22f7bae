# The route to every seat, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/route.md), [as they stood](README.md) at `eb5c5eb4`.

Receipts and polls need a word from most seats, but a node has links only to its cell, its relays, and the authors that it relays for: about 180 of 3,000.
This page says how a question reaches every seat, and how the answers return. [The rules of a log](logs.md) say what they count for. The classes are in `repmesh.core.route` unless another package is named.

| word | meaning |
|---|---|
| relay | The member of a cell through which a node reaches that cell: its log's witness there, or a stand-in |
| run key | [The key](keys.md) that a node makes at each start, and signs its heartbeats with. It has an X25519 part |
| tag | 64 bits of SipHash under the secret of two nodes' run keys, over sender, addressee, stamp and frame |

    author            relay             seat of the relay's cell
      | -- STORE ------> | -- RELAY ------> |  syncs its mark, and as a holder the page
      | <- FORWARD ----- | <- FORWARD ----- |  a receipt, tagged for the author
          a cell's tags      one for each sync, with all that relay's logs

Between a node and its own cell, its relays and witnesses, and the authors that it witnesses, frames go over the link, with no tag. Up to 16 seats that is everyone.

## Frames

**A relay can only drop a frame.** *Threat:* it makes up receipts, repeats a question at its asker's expense, or shows a rebooted author the answers to its last run.
*Rule:* each frame that it carries has a tag, and a stamp that rises and is under 10 s old. No tag outlives either end's run.
*Exception:* a bad tag costs the relay no penalty, since it cannot check one. A node agrees on a secret with another once in 2 s at most, after a first two.
*Code:* `TaggedLinks`, `RunKeys`. *Test:* `DetoursTest`, `ForwardTest`.

**No sender spends a relay's budget.** *Threat:* a liar sends junk through an honest relay, until its addressee no longer hears that relay.
*Rule:* a relay passes on to a node no more than it is sure of there. Half is for its cell's receipts, a quarter for other writes and a quarter for polls. Those who send at one time share each part evenly.
*Code:* `Forwarder`, `ForwardBudget`. *Test:* `ForwardBudgetTest`.

**An answer returns the way that the last question came.** *Threat:* a liar hands a seat a page, to draw its receipts to itself.
*Rule:* only the asker's own link or tag sets the way, for 10 s. Otherwise it is the log's witness in the seat's cell.
*Code:* `Router`. *Test:* `RelayedReceiptsTest`.

## Relays

**A relay that brings too few answers loses its role.** *Threat:* liars are a log's witnesses, and drop its pages or its receipts.
*Rule:* once a page has W marks, its author waits as long again and 400 ms. In each cell in which most heard seats are then silent, it repeats its question to those through a second seat too. That seat is drawn in private, so liars cannot wait in line. It becomes the relay with the first answer that it passes on, for heartbeats and claims too. The witness then only gets its copy: for a minute, or for 15 if it gave its own receipt, or lags again once it is back.
*Exception:* a node that is behind blames nobody, and a seat is excused for 30 s after a restart. An author turns among four seats of a cell, which bounds its links, and ever more seldom, down to once in 23 s.
*Code:* `CellRelays`, `replication.Rounds`. *Test:* `RelayedReceiptsTest`.

**A timeout puts relays on trial too.** *Threat:* liars relay for so many cells that no W seats answer.
*Rule:* the same trial follows a timeout, and its winner serves for a minute. From the second timeout of a question that lacks W answers, one silent seat is enough.
*Exception:* a seat whose earlier answers still come in counts as silent only from the third. A node that is behind lets the first pass. A relay with no link at the timeout gets no more heartbeats.
*Code:* `CellRelays`, `Router`. *Test:* `RelayedReceiptsTest`.

**A cell out of reach is asked through a neighbour.** *Threat:* a partial cut leaves a node that hears everyone with few links.
*Rule:* once a cell's relay has had no link for 750 ms, its heard seats are asked through the linked seat that last brought an answer. That is a **detour**. After each timeout it takes the next linked seat.
*Exception:* a detour has one stop. A page of up to 8 kB takes it whole, and of a larger one at first only the head.
*Code:* `Router`. *Test:* `DetoursTest`, `SparseLinksTest`.

## Receipts

**A relayed page is its own question.** *Threat:* a question and a copy for each seat would double the cost of a page.
*Rule:* a seat gives a receipt for each new page that a seat of its cell relays, and a holder keeps that page. The author asks by name only its stand-in keepers, and every 5 s the cells whose relay is not the witness, to show them the way. It has a stand-in keeper for each holder that lagged with the last page that it judged.
*Code:* `replication.PageQuestions`, `replication.Rounds`. *Test:* `MarkReceiptsTest`.

**Receipts share packets.** *Threat:* each seat syncs at a time of its own, so one page's receipts would take five packets from every cell.
*Rule:* a relay holds them until all its linked cellmates have answered, or for a little over one gap between syncs. A seat sends its waiting bundle with each round of its receipts, and other tagged frames for its cell wait for that bundle.
*Exception:* it holds them once for each page that the author has sent it, and never holds another frame.
*Code:* `Gathering`, `gossip.Relayer`. *Test:* `GatheringTest`.

**Only the oldest page is repeated, by its head.** *Threat:* under overload, repeats add to it.
*Rule:* after a timeout the author asks the silent seats for the page by its head. Of a later page that has W marks, it asks the silent keepers once. A keeper that has a recent page answers without reading it. A seat that still lacks it 250 ms later says so, and is sent the page, at any age and beyond a gap.
*Code:* `replication.PageQuestions`, `replication.Rounds`. *Test:* `MarkReceiptsTest`.

**A page does not time out while its marks come in.** *Threat:* a step in latency, or a cold start, makes every author ask every seat.
*Rule:* each tenth of the seats that answers puts the timeout off to 400 ms from then. Until the first tenth has, the first timeout comes 800 ms later.
*Exception:* a node that is behind has a longer wait of its own.
*Code:* `replication.Rounds`. *Test:* `RelayedReceiptsTest`.

**A receipt lapses.** *Threat:* a page that waits counts a disk that is long gone.
*Rule:* a seat's receipts for such a page no longer count once it names another run key, drops its link, or has none and falls silent.
*Code:* `replication.Rounds`. *Test:* `RelayedReceiptsTest`, `LogAnswersTest`.

## Links

A link that carries no message for 30 s is closed. Beyond a budget of the cell, two for each cell and 16 more, that takes only 10 s, which is more than a late mesh leaves between its heartbeats or sweeps. While a stand-in relays, the witness is dialled only for its copy of a page. A link in use is never closed, so liars who dial a node, or a partial cut, can give it more.
*Code:* `LinkBudget`, in `node`. *Test:* `LinkBudgetTest`.

## The time

A node without the time takes no heartbeat, so it can check no tag. So any node asks a seat to which it has no link through a linked seat of that one's cell, and the answer is signed. It asks all seats cell by cell, 64 in a tick, and stops once it has the time. Only 128 to 512 questions may await their answers, for 2 s each: one more for each answer that comes within 0.5 s, and one fewer for any other. An answer counts until the next round ends. It also dials up to eight of a cell to which it has no link: one for each 4 ms a seat that it has been asking. Only a node that has lacked the time for 20 s, or 40 ms for each seat, dials every seat.
*Code:* `time.TimePoll`, `time.TimeRelay`. *Test:* `MeshClockTest`, `RelayedReceiptsTest`.
