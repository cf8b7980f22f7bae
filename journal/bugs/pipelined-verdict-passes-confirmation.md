# pipelined-verdict-passes-confirmation

**Found by** a model that wrote none of the code, trying to break the wait of confirmations for W seats. It was never released.

**How it showed.** A sensor pipelined a confirmation `benign` and then an accusation. The accusation was logged first, so the older word counted as the newer, and `fresh` nodes did not block.

**Cause.** Verdicts pass a waiting confirmation in the core, which knows no connections.

**Fix.** A connection runs a post only once its earlier posts of another route are answered. To hold all verdicts behind a confirmation would make every block later.

**Cost.** A client that pipelines both kinds in turn waits for an answer at each change.

**Test.** `ServerTest.aPipelinedPostWaitsForThoseBeforeItThatTookAnotherRoute`, and the case of that name.

**What is left,** by another model's reading: a held confirmation gets its 503 after 4.5 s, and waits on until 10 s. The verdict behind it then runs, and may be logged first.
