# X6: a node that was out of touch never warned that its log had too few copies

Who found it was not recorded.

**How it showed.** `DiskStateTest.aNodeSaysThatItIsNotRepaired*` failed on busy cores: in 10 of 24 runs of its steps, eight at a time. A node that was left with one peer never named its log in `short_of_copies`.

**Cause.** The warning takes two inventories, and a node takes none once it has lost the majority. So the warning came only if both fell into the few seconds before that.

**Fix.** A node that is out of touch, and has links to fewer than two others, warns of its own log (`Repair.reachesTooFewDisks`). All 24 runs then passed. The test is unchanged.

**Test.** `TooFewDisksTest`.

**Cost.** None. With more links such a node still cannot tell, and says only that it is not repaired.
