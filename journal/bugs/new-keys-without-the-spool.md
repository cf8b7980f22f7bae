# new-keys-without-the-spool: a fault of the simulator

**Found by** `SimulationTest`, seed 19 among 5, once other changes had moved its timing.

**How it showed.** Every honest seat got a new key. All then stayed `stale`, and said that they lacked page 14 of a liar's log. That was true, and no answer was wrong.

**Cause.** The simulator had made the honest seats archive that page while it still counted. It then gave each new key "the same data folder", but without the spool. So only the liar could serve the page, and [such a page is awaited](../../docs/protocol/freshness.md#pages-that-do-not-come). A real data folder has its spool.

**Fix.** The new key gets the spooled pages that are archived. It still has to refill all others, which is harsher than a real change of key. No limit, seed or check changed.

**Left.** A real mesh can get there: `max_vault_gib` archives a page within minutes at every honest seat, and all lose their spools. It then says `stale` until the page expires, or an operator gives it up.
