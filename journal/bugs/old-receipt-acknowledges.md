# old-receipt-acknowledges: a 200 counted a disk that was long gone

**Found by** a model that wrote none of the code, testing logs and disks on real processes.

**How it showed.** Of 3 seats, one was down while a page waited. A second gave its receipt, and lost its disk. When the first returned, the retry got a 200 with two copies.

**Cause.** A page that waited kept its receipts without limit.

**Fix.** When a link goes down, that seat's receipts for waiting pages are dropped, and it is asked again.

**Test.** `LogAnswersTest.theReceiptOfASeatThatHasSinceGoneIsNoThirdCopy`.

**Cost.** A page is no longer stored by holders that are never in reach together.
