# check-passes-a-node-that-cannot-start

**Found by** a model that wrote none of the code, following the manual as an operator.

**How it showed.** With 300 seats and 4 GiB, `node --check` exited 0, and the node then refused to start. The 5.1 GiB that `sizing` printed were too little too.

**Cause.** `StartCheck` never looked at the heap. `sizing` had a sum of its own, rounded it down, and left nothing for the kernel. It also advised two to three times the calm cores and bandwidth, where real nodes had taken four and six.

**Fix.** A start, the check and `sizing` all go by `HeapBudget.leastHeapBytes`. `sizing` adds 7% for the kernel, rounds up, and prints what an outage takes.

**Test.** `StartCheckTest.aHeapThatIsTooSmallForTheRoster`, `SizingCommandTest.aNodeStartsOnTheMachineThatIsPrintedThoughItsKernelTakesSome`.

**Cost.** None.
