# heard-page-bars-merge: the upgrade refused an honest node's heads

**Found by** a model that wrote none of the code, upgrading a `44783acd` mesh of nine nodes, two of them new seats that did not count yet.

**How it showed.** `migrate merge` said that a new seat's file `is not what repmesh migrate heads writes: the page lacks its requests`. Nothing was lost, but the manual gave no way on.

**Cause.** Disk version 9 keeps a page that the node only heard without its idempotency keys. `heads` wrote such pages, and `merge` read only whole ones.

**Fix.** Both files take such a page. The merge uses a whole copy where any file has one.

**Test.** `HeardPagesTest`. The nine files that were refused now merge.

**Cost.** None.
