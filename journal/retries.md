# Retries: nothing is restated, and a new key asks the old log's holders

*Status: stands. Subject: logs.*

**The problem.** Five wrong answers had two causes.

- The node decided for its client whether an old request should count anew. That took a saved record of what each client had been told, which no node can keep exactly: an answer just before a crash passed for none, and the retry then made a block ([wipe-restates-acknowledged](bugs/wipe-restates-acknowledged.md)). With the record lost, an unanswered one never counted.
- A new key knew its seat's requests only from files on the same machine. On another, a retry was logged again with a new time, so old clears lifted a newer block ([new-key-revives-retry](bugs/new-key-revives-retry.md)).

Each had been patched twice, and the patches had their own bugs.

## Whether a late retry counts

| option | result |
|---|---|
| Restate the verdicts of requests that were never answered | What there was: 172 lines, two saved values, a sync beside the key after keyed posts, and four bugs |
| Sync "answered" before each 200 | Not built. The 200 can still be lost on its way, so the node guesses all the same |
| **Say `expired` in the 200** | Chosen. It is a function of the page's stamp, so no crash or wipe changes it |

The price is that a client must post again. The bundled sensor needs nothing new for that: it gives a batch up after 10 minutes, and renews an attack that goes on every five. Pages with restated verdicts are still read, and count as they did.

## A retry at a new key

| option | result |
|---|---|
| The old key's files | What there was. Wrong on a new machine, which is the usual reason for a new key |
| A header that names the log, and 409 from any other key | Not built. A client that follows the manual sends no such header, and would still be logged twice |
| Answer 503 to every keyed post for an hour | Not built. The seat would be silent for that hour |
| **Read the last hour of the old log from its holders** | Chosen. They keep the request keys anyway, and it is one path on any machine |

The search runs once, and its result is saved beside the key. Posts with a key wait for it; those without do not, unless they are queued behind one.
It needs the old log's end, so it waits until the old key no longer counts. At first it waited for that end for good, unless the log had forked. But a log whose holders are gone has no known end either, and the seat would never take a keyed post again. (Five failures of `TakeoverTest` were taken for that case, wrongly: they had another cause.) So once the node has been fresh for 20 s, it reads up to where a client could. A request in a page beyond that is logged anew, and would show twice if that page were proved later. Pages that no holder has with their keys are skipped, by the rule of a repair. A retry of such a request is logged anew.

That was the bug retry-logged-twice. A retry of an unread page looks like a new request, so one of the two must suffer, and a wrong answer ranks above availability.

| what is unread | what is refused |
|---|---|
| A page without its request keys | A request whose entries are all in such pages |
| What follows the proved head of a closed log, which is the usual state after a fork | The same. Any page that was acknowledged or can be proved leads to a mark of one of any W seats, so the branches of those marks are fetched |
| A page that nobody has, or an end that nobody knows | Every request that is not known |

The refusal ends after an hour of being fresh, since no key is promised for longer. The first plan was a header by which a client says that a request is new. A key that begins with the node's id says the same with no new field, and stays true when the client retries it at the next key.

At first each search replaced the result of the last. Seed 34 among 6 nodes showed the cost at `b9312e56`. One page had no keys at any holder, so the search was repeated. A repeat fell into a cut and found no end, and after the heal the node refused every keyed request until the next one, which can be a quarter of an hour away. The old logs no longer grow, so one search that has left no page now stands until a restart (`aSearchThatIsRepeatedInACutTakesNothingBack`).

A thief with the old key can put request keys in its log. It could then make a retry get a 422, or a 200 marked `expired`. On the captured machine it could drop that request anyway.

## Local blocks across a new key

The first guess was to fetch the old key's verdicts too. That cannot be made safe: without the old machine's tail, the holders have the same signed pages whether the sensor or a thief made them, and one forged verdict of 0.95 is a `local` block. So new-key-and-wipe-drop-local has no fix at the node.

The sensor has one. It learns the node's key from its call every 5 s, and under a new one each attack that goes on is news. That is better than before, on the same machine too: a retired key's verdicts count nowhere, so until the next renewal, up to five minutes later, the mesh had lacked that sensor's support. An attack that has stopped loses its `local` block up to a life early.

## Tests that changed

`WaitingPagesTest` asserted that a retry counts. It now asserts the same numbers, the mark, no block, and a block from a new request. `OwnBlocksAfterNewKeyTest` asserts that only what is posted anew blocks, and the simulator's `LocalBlockCheck` no longer excuses a block from an earlier key. `lab/cases/record/check.py` no longer excuses a verdict at the time of a retry.
