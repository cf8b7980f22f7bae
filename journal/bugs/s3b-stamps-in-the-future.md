# S3b: a seat with stamps in the future could not write

Who found it was not recorded.

**How it showed.** Twelve of 16 simulated seats ran a year ahead. Nine lost their disks and started first, on right clocks. The other three answered 503 for a year, or until they had new keys.

**Cause.** A log's stamps never went back, and nobody follows a page from the future. To step the mesh forward would end every block.

**Fix.** A seat whose last page is over a minute ahead writes a page with a `SetBack`, which passes over the pages that are ahead. They stay in the chain, so their entries keep their
numbers, can be read, and answer retries. Their news counts nowhere, and searches by time and recounts leave them out.

A liar can do the same, and no node can tell its pages from those of an honest seat whose time has come at last. So:

- The set-back is a paper, which every node holds for good, a wiped one too. Otherwise a liar could keep one log for the nodes that had seen it, and another for those that start later, with no proof.
- A key has only one, and a second is a fork. Otherwise it could take back each page that it had shown to some.

**Tests.** `TimeServiceTest#aSeatWhoseStamps*`, `SetBackTest`.

**Cost.** Headers and papers have an optional field (`repmesh/15`). All that was signed before is valid as it is, but an earlier version cannot read a log that has been set back.
Once for each key, a liar can have pages counted by some nodes and not by others without losing its weight. Nodes then agree on the block as they do on any vote that only some have counted.

**Left.** A seat that is under a minute ahead waits that long. One that is ahead for a second time waits, or needs a new key, as before. If no node has its first page that is ahead, it waits too.
