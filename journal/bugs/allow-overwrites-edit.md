# allow-overwrites-edit

**Found by** a model that wrote none of the code, testing under stress.

**How it showed.** Of 40 lines that were appended while the API added networks, 8 to 10 were lost.

**Cause.** Each change renamed a new file over the old.

**Fix.** An addition is appended. A removal starts again if the file has been rewritten meanwhile, and carries over what was appended.

**Test.** `LiveAllowlistTest.aLineFromSomebodyWhoHadTheFileOpenDuringAnAdditionCounts`. `LiveAllowlistTest.linesThatAreAppendedDuringARemovalStay`.

**Cost.** None. A writer that keeps the file open until after a removal still writes to the old file.
