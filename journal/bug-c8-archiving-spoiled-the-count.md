# C8: archiving spoiled the count of copies

**How it showed.** A volume with gaps was marked archived whole, so the node claimed pages that neither it nor its archive had. And a disk that was replaced
after archiving could never be gap-free from page 1, so it never counted again and `short_of_copies` stayed on.

**Fix.** A volume leaves the disk only when the archive has all its pages. A node that lacks a log's first pages takes them as archived if most of the log's witnesses,
and more than can be liars, have archived them. It notes that on its disk, and takes no forgery in their place.

**Tests.** `ArchiveKeepsTheRecordTest.aPageThatNeverReachedTheArchiveDoesNotCountAsACopy`; `OldPagesTest.aDiskThatIsReplacedAfterArchivingCountsAsACopyAgain`.

**Cost.** A volume with a gap is never archived. That includes what a node holds as a keeper or a passing stand-in. One new named value, `archived-REPORTER`.

**What is left.** Above 80 seats the witnesses never outnumber the liars, so the warning still stays on (`OldPagesTest.soDoesOneWhereTheWitnessesAreTooFew...`, expected to fail).
Taking the word of most witnesses there would let liars have an honest node give up a log's history without a warning. A volume that an earlier version archived with gaps stays marked.
