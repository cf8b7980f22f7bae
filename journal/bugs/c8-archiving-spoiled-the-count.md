# C8: archiving spoiled the count of copies

**Found by** the outside checks of `237feff`.

**How it showed.** A volume with gaps was marked archived whole, so the node claimed pages that neither it nor its archive had. And a disk that was replaced
after archiving could never be gap-free from page 1, so it never counted again and `short_of_copies` stayed on.

**Fix.** A volume leaves the disk only when the archive has all its pages. A node that lacks a log's first pages takes them as archived if most of the log's witnesses,
and more than can be liars, have archived them. It notes that on its disk, and takes no forgery in their place.

**Tests.** `ArchiveKeepsTheRecordTest.aPageThatNeverReachedTheArchiveDoesNotCountAsACopy`; `OldPagesTest.aDiskThatIsReplacedAfterArchivingCountsAsACopyAgain`.

**Cost.** A volume with a gap is never archived. That includes what a node holds as a keeper or a passing stand-in. One new named value, `archived-REPORTER`.

## Above 80 seats

There the witnesses never outnumber the liars, so no replaced disk counted again, and the warning came on for good once most were replaced.

A witness now counts as a copy again if most witnesses say that they have archived, and it has asked every seat and fetched all that any gives. That changes only what it claims in an inventory.
It still looks for those pages, and tells no reader that they are archived: one honest voice would turn the liars' word into a proof. For the same reason, claims never lift the budget for history in such a mesh.
`OldPagesTest.soDoesOneWhereTheWitnessesAreTooFew...` and `butItTakesTheirWordForNoPageThatASeatStillGives` show it.

**Cost.** Liars who are most of the witnesses can have an honest one counted as a copy of pages that it lacks. They count as more than three themselves, so no warning is lost.
The budget for history now holds from 76 seats. One more named value, `said-archived-REPORTER`.

**What is left.** A volume that an earlier version archived with gaps stays marked.
