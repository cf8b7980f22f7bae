# Receipts through the relay

**The problem.** At 3,000 seats an author sent each page to 677 holders, and took its receipts over a link to nearly every seat. To bear that, pages were 1.3 s apart. Yet every seat heard every page anyway.

[The rules](../docs/protocol/route.md) are what was built.
